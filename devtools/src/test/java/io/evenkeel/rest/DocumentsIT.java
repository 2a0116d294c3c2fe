package io.evenkeel.rest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.ServerCounts;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the write endpoints promise beyond the shapes that OpenSearch's own tests check. */
class DocumentsIT {
  private TestCluster cluster;

  @BeforeEach
  void emptyCluster() {
    cluster = TestCluster.shared();
  }

  @Test
  void aFilterDoesNotHideTheErrorOfAWrite() {
    cluster.send("PUT", "/jobs/_doc/1", "{}").orThrow();

    assertThat(cluster.send("PUT", "/jobs/_create/1?filter_path=result", "{}").text())
        .contains("version_conflict_engine_exception");
  }

  @Test
  void anActionLineMayHaveNullsDefaultsAndAVersionWithAZeroFraction() {
    String lines =
        """
        {"index": {"routing": null, "require_alias": false}}
        {}
        {"index": {"_id": "1", "version_type": "external", "version": 1700000000000.0}}
        {}
        """;

    JsonNode bulk = cluster.client().send(Request.ndjson("/jobs/_bulk", lines)).orThrow().json();
    assertThat(bulk.at("/items/1/index/_version").asLong()).isEqualTo(1_700_000_000_000L);
  }

  @Test
  void aMultiGetAnswersInTheOrderAskedAndFindsNoListingForHalfAnEmoji() {
    cluster.send("PUT", "/jobs/_doc/job%3F", "{}").orThrow();

    String asked = "{\"ids\": [\"job\\ud83d\"], \"docs\": [{\"_id\": \"job?\"}]}";
    assertThat(
            cluster.send("POST", "/jobs/_mget", asked).orThrow().json().findValuesAsText("found"))
        .containsExactly("false", "true");
  }

  @Test
  void anUpsertOfADecimalWithNoFractionMapsAFloat() {
    String upsert = "{\"doc\": {\"pay\": 1.2345678E7}, \"doc_as_upsert\": true}";
    cluster.send("POST", "/jobs/_update/1", upsert).orThrow();

    assertThat(get("/jobs/_mapping").at("/jobs/mappings/properties/pay/type").asText())
        .isEqualTo("float");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"type": "keyword"} | 0.0000001 | {"term": {"f": "0.0000001"}}
          {"type": "integer", "null_value": 0} | "" | {"term": {"f": 0}}
          {"type": "keyword"} | 12.0e+2 | {"term": {"f": "12.0e+2"}}
          {"type": "keyword"} | 1e3 | {"term": {"f": "1e3"}}
          {"type": "geo_point", "ignore_malformed": true} | {"lat": 40, "lon": 286} | {"geo_distance": {"distance": "1m", "f": "40,-74"}}
          {"type": "geo_point", "ignore_malformed": true} | [-190, -100] | {"geo_distance": {"distance": "1m", "f": "-80,-10"}}
          {"type": "geo_point", "ignore_malformed": true} | "200,20" | {"geo_distance": {"distance": "1m", "f": "-20,-160"}}
          """)
  void anOddValueIsIndexedAsOpenSearchDoes(String mapping, String value, String query) {
    cluster
        .send("PUT", "/jobs", "{\"mappings\": {\"properties\": {\"f\": " + mapping + "}}}")
        .orThrow();
    cluster.send("PUT", "/jobs/_doc/1?refresh", "{\"f\": " + value + "}").orThrow();

    JsonNode found =
        cluster.send("POST", "/jobs/_count", "{\"query\": " + query + "}").orThrow().json();
    assertThat(found.get("count").asInt()).isOne();
  }

  @Test
  void anExclusionLeavesNoEmptyObjectInAnArray() {
    String listing = "{'l':[{'p':1},{'q':2},{},[{'q':3}]],'o':{'q':1},'u':[{}]}";
    cluster.send("PUT", "/jobs/_doc/1", listing.replace('\'', '"')).orThrow();

    assertThat(get("/jobs/_source/1?_source_excludes=l.q,o.q").toString().replace('"', '\''))
        .isEqualTo("{'l':[{'p':1}],'o':{},'u':[{}]}");
    assertThat(get("/jobs/_source/1?_source_excludes=*.q").get("u")).isEmpty();
  }

  @Test
  void theStateOfAnIndexIsOpen() {
    cluster.send("PUT", "/jobs", "").orThrow();

    assertThat(get("/_cluster/state/metadata/jobs").at("/metadata/indices/jobs/state").asText())
        .isEqualTo("open");
    assertThat(get("/_cluster/state/metadata/none").at("/metadata/indices").toString())
        .isEqualTo("{}");
  }

  @Test
  void aBadListingFailsOnlyItsOwnItemAndLeavesTheMappingAlone() {
    List<String> bad =
        List.of(
            "{\"pay\":\"lots\",\"stray\":1}",
            "{\"pay\":",
            "[1]",
            "",
            "{} {}",
            "{}x",
            "{\"a\":1,\"a\":2}",
            "{\"t\":\"\u00ff\"}",
            "\u00ef\u00bb\u00bf{}",
            "{\"t\":\"" + "x".repeat(Limits.LISTING_BYTES) + "\"}");
    String lines =
        "{\"index\":{}}\n{\"pay\":1}\n"
            + bad.stream()
                .map(listing -> "{\"index\":{}}\n" + listing + "\n")
                .collect(Collectors.joining())
            + "{\"index\":{\"_id\":\"\\ud800\"}}\n{}\n{\"index\":{}}\n{\"pay\":2}\n";

    JsonNode bulk =
        cluster
            .client()
            .send(Request.ndjson("/jobs/_bulk?refresh", lines.getBytes(ISO_8859_1)))
            .json();

    assertThat(bulk.get("errors").asBoolean()).isTrue();
    assertThat(statuses(bulk))
        .containsExactly(201, 400, 400, 400, 400, 400, 400, 400, 400, 400, 413, 400, 201);
    assertThat(count()).isEqualTo(2);
    assertThat(get("/jobs/_mapping").at("/jobs/mappings/properties").fieldNames())
        .toIterable()
        .containsExactly("pay");
    assertThat(
            cluster
                .client()
                .send(Request.put("/jobs/_doc/1", "{\"pay\":3}".getBytes(UTF_16LE)))
                .status())
        .isEqualTo(400);
  }

  @Test
  void aBadActionLineRefusesTheWholeBulk() {
    cluster.send("PUT", "/jobs", "").orThrow();
    for (String tail :
        List.of(
            "{\"upsert\":{}}\n{}\n",
            "{\"index\":{\"routing\":\"a\"}}\n{}\n",
            "{\"index\":{}}\n{}",
            "{\"index\":{}}\n",
            "nonsense\n")) {
      assertThat(
              cluster
                  .send("POST", "/jobs/_bulk", "{\"index\":{\"_id\":\"1\"}}\n{}\n" + tail)
                  .status())
          .as(tail)
          .isEqualTo(400);
    }
    assertThat(cluster.send("GET", "/jobs/_doc/1", "").status()).isEqualTo(404);
  }

  @Test
  void actionsOnOneIdApplyInTheBulksOrder() {
    JsonNode bulk =
        cluster
            .send(
                "POST",
                "/jobs/_bulk",
                """
        {"update":{"_id":"1"}}
        {"doc":{"lost":true}}
        {"index":{"_id":"1"}}
        {"a":1}
        {"delete":{"_id":"1"}}
        {"update":{"_id":"1"}}
        {"doc":{"lost":true},"upsert":{"pay":{"from":1.10}}}
        {"update":{"_id":"1"}}
        {"doc":{"pay":{"to":12345678901234567.25}}}
        {"create":{"_id":"1"}}
        {"lost":true}
        """)
            .json();

    assertThat(statuses(bulk)).containsExactly(404, 201, 200, 201, 200, 409);
    assertThat(cluster.send("GET", "/jobs/_source/1", "").text())
        .isEqualTo("{\"pay\":{\"from\":1.10,\"to\":12345678901234567.25}}");
  }

  @Test
  void racingUpdatesWithNewFieldsAllLand() {
    List<CompletableFuture<Response>> updates =
        IntStream.range(0, 12)
            .mapToObj(
                i ->
                    cluster
                        .client()
                        .sendAsync(
                            Request.post(
                                "/jobs/_update/1?retry_on_conflict=20&refresh",
                                "{\"doc_as_upsert\":true,\"doc\":{\"f" + i + "\":" + i + "}}")))
            .toList();
    updates.forEach(update -> update.join().orThrow());

    assertThat(get("/jobs/_source/1")).hasSize(12);
    for (int i = 0; i < 12; i++) {
      assertThat(
              cluster
                  .send("POST", "/jobs/_count", "{\"query\":{\"term\":{\"f" + i + "\":" + i + "}}}")
                  .json()
                  .get("count")
                  .asInt())
          .isEqualTo(1);
    }
  }

  @Test
  void aReplayedExternalVersionCannotUndoADelete() {
    cluster.send("PUT", "/jobs/_doc/1?version=5&version_type=external", "{}").orThrow();
    cluster.send("DELETE", "/jobs/_doc/1?version=6&version_type=external", "").orThrow();

    assertThat(cluster.send("PUT", "/jobs/_doc/1?version=5&version_type=external", "{}").status())
        .isEqualTo(409);
  }

  @Test
  void deleteByQuerySparesEveryListingThatWasRenewed() {
    int listings = 600;
    load(listings, "{\"expired\":true}");

    var deletion =
        cluster
            .client()
            .sendAsync(
                Request.post(
                    "/jobs/_delete_by_query?conflicts=proceed&scroll_size=50",
                    "{\"query\":{\"term\":{\"expired\":true}}}"));
    var renewed = new ArrayList<String>();
    for (int i = 0; i < listings; i += 7) {
      if (cluster.send("POST", "/jobs/_update/" + i, "{\"doc\":{\"expired\":false}}").ok()) {
        renewed.add(Integer.toString(i));
      }
    }

    assertThat(deletion.join().orThrow().json().get("deleted").asInt())
        .isEqualTo(listings - renewed.size());
    assertThat(exportedIds()).containsExactlyInAnyOrderElementsOf(renewed);
  }

  @Test
  void aBulkOfSeveralSlicesIsExportedWhole() {
    load(6_000, "{\"n\":1}");

    assertThat(exportedIds()).hasSize(6_000).doesNotHaveDuplicates();
    var servers = List.of("server-0", "server-1", "server-2", "server-3");
    assertThat(new ServerCounts(cluster, servers, "{}").sumAtRest()).isEqualTo(6_000);
  }

  @Test
  void anUnknownSearchTypeIsRefusedByName() {
    cluster.send("PUT", "/jobs/_doc/1", "{\"title\": \"nurse\"}").orThrow();

    var refusal = cluster.send("GET", "/jobs/_search?search_type=query_and_fetch", "");

    assertThat(refusal.status()).isEqualTo(400);
    assertThat(refusal.text()).contains("search_type", "query_and_fetch");
  }

  @Test
  void aRecreatedIndexIsEmpty() {
    cluster.send("PUT", "/jobs/_doc/1?refresh", "{}").orThrow();

    cluster.send("DELETE", "/jobs", "").orThrow();
    cluster.send("PUT", "/jobs", "").orThrow();
    assertThat(count()).isZero();
    assertThat(cluster.send("GET", "/jobs/_doc/1", "").status()).isEqualTo(404);
  }

  private void load(int listings, String source) {
    String lines =
        IntStream.range(0, listings)
            .mapToObj(i -> "{\"index\":{\"_id\":\"" + i + "\"}}\n" + source + "\n")
            .collect(Collectors.joining());
    assertThat(statuses(cluster.send("POST", "/jobs/_bulk?refresh", lines).json()))
        .hasSize(listings)
        .containsOnly(201);
  }

  private List<String> exportedIds() {
    var ids = new ArrayList<String>();
    for (JsonNode page = get("/jobs/_export");
        ;
        page = get("/jobs/_export?cursor=" + page.get("next").asText())) {
      ids.addAll(page.get("listings").findValuesAsText("_id"));
      if (page.get("next").isNull()) {
        return ids;
      }
    }
  }

  private long count() {
    return get("/jobs/_count?allow_partial_search_results=false").get("count").asLong();
  }

  private JsonNode get(String path) {
    return cluster.send("GET", path, "").orThrow().json();
  }

  private static List<Integer> statuses(JsonNode bulk) {
    return bulk.get("items")
        .valueStream()
        .map(item -> item.elements().next().get("status").asInt())
        .toList();
  }
}
