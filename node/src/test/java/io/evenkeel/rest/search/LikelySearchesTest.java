package io.evenkeel.rest.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.SearchParser;
import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LikelySearchesTest {
  private static final Schema SCHEMA =
      Schema.parse(
          Schema.define(
              """
              {"mappings": {"properties": {
                "title": {"type": "text"}, "about": {"properties": {"text": {"type": "text"}}},
                "city": {"type": "keyword"}, "url": {"type": "keyword"}, "pay": {"type": "integer"},
                "posted": {"type": "date"}, "place": {"type": "geo_point"},
                "shifts": {"type": "nested", "properties": {"day": {"type": "keyword"}}}}}}"""
                  .getBytes(UTF_8)));

  @Test
  void everySearchIsValidAndTheUsualShapesAllCome() throws IOException {
    String listing =
        """
        {"title": "Night \\"nurse\\"", "about": {"text": "Care for the sick at night"},
         "city": "Waco", "url": "job-%d", "pay": 9, "posted": "2026-01-31",
         "place": {"lat": 1, "lon": 2}, "shifts": {"day": "Monday"}}""";

    assertThat(String.join("\n", searches(listing)))
        .contains("multi_match", "match_phrase", "about.text", "geo_distance", "range", "ids")
        .contains("sort", "search_after", "\"field\":\"city\"", "must_not", "should")
        .doesNotContain("\"field\":\"url\"", "shifts");
  }

  @Test
  void listingsWithNoPlainValuesStillGiveValidSearches() throws IOException {
    assertThat(searches("{\"title\": null, \"pay\": [%d], \"city\": []}"))
        .anyMatch(search -> search.contains("match_all"));
  }

  /** Parses each, which throws if it is not valid. */
  private static List<String> searches(String listing) throws IOException {
    Map<String, JsonNode> listings = new HashMap<>();
    for (int i = 0; i < 20; i++) {
      listings.put("id" + i, StrictJson.MAPPER.readTree(listing.formatted(i)));
    }
    List<String> bodies =
        Stream.generate(new LikelySearches(SCHEMA, listings)::next).limit(1_000).toList();
    for (String body : bodies) {
      var _ =
          new SearchParser("jobs", SCHEMA, new NoStatistics(), 0)
              .search(body.getBytes(UTF_8), Map.of());
    }
    return bodies;
  }
}
