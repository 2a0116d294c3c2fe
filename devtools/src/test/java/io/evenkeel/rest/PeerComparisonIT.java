package io.evenkeel.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.Json;
import java.io.IOException;
import java.io.StringReader;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.opensearch.client.json.jackson.JacksonJsonpMapper;
import org.opensearch.client.opensearch.core.SearchRequest;
import org.opensearch.client.opensearch.core.SearchResponse;
import org.opensearch.client.opensearch.core.search.Hit;

/**
 * Replays the searches that {@code clients/javascript/compare.js} saved, through the official Java
 * client. It needs a loaded Evenkeel and OpenSearch: see {@code docs/compatibility.md}.
 */
@EnabledIfSystemProperty(named = "compare.searches", matches = ".+")
class PeerComparisonIT {
  private static final int ALL = 10_000;

  @Test
  void matchesTotalsAndFacetsAreOpenSearchsAndTopTensOverlap() throws IOException {
    var overlap = new DoubleSummaryStatistics();
    JsonNode bodies =
        Json.MAPPER.readTree(Files.readAllBytes(Path.of(System.getProperty("compare.searches"))));
    try (var ours = OfficialClient.of(URI.create(System.getProperty("compare.evenkeel")));
        var peer = OfficialClient.of(URI.create(System.getProperty("compare.opensearch")))) {
      for (JsonNode body : bodies) {
        SearchResponse<Void> found = ours.api().search(request(body, 10), Void.class);
        SearchResponse<Void> expected = peer.api().search(request(body, 10), Void.class);

        assertThat(found.hits().total()).as("%s", body).isEqualTo(expected.hits().total());
        assertThat(facets(found)).as("%s", body).isEqualTo(facets(expected));
        assertThat(ids(ours.api().search(request(body, ALL), Void.class)))
            .as("%s", body)
            .containsExactlyInAnyOrderElementsOf(
                ids(peer.api().search(request(body, ALL), Void.class)));
        if (body.has("sort")) {
          assertThat(ids(found)).as("%s", body).isEqualTo(ids(expected));
        } else if (!ids(expected).isEmpty()) {
          overlap.accept(
              ids(expected).stream().filter(ids(found)::contains).count()
                  / (double) ids(expected).size());
        }
      }
    }
    System.out.printf(
        "%d searches, mean top-ten overlap %.3f%n", bodies.size(), overlap.getAverage());
    assertThat(overlap.getAverage()).isGreaterThanOrEqualTo(0.9);
  }

  private static SearchRequest request(JsonNode body, int size) {
    var mapper = new JacksonJsonpMapper();
    try (var parser = mapper.jsonProvider().createParser(new StringReader(body.toString()))) {
      return SearchRequest._DESERIALIZER.deserialize(parser, mapper).toBuilder()
          .index(System.getProperty("compare.index"))
          .size(size)
          .build();
    }
  }

  private static List<String> facets(SearchResponse<Void> response) {
    return response.aggregations().entrySet().stream()
        .map(facet -> facet.getKey() + facet.getValue().toJsonString())
        .sorted()
        .toList();
  }

  private static List<String> ids(SearchResponse<Void> response) {
    return response.hits().hits().stream().map(Hit::id).toList();
  }
}
