package io.evenkeel.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.opensearch.client.opensearch._types.Conflicts;
import org.opensearch.client.opensearch._types.OpType;

/**
 * Several indexes, their aliases, and copying between them. Requests take turns between two
 * routers.
 */
class SeveralIndexesIT {
  private static final int LISTINGS = 60;

  private static TestCluster cluster;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(3, 2);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void load() {
    cluster.deleteIndex();
    send(
        "PUT",
        "/old",
        "{'aliases': {'jobs': {}}, 'mappings': {'properties': {'n': {'type': 'long'}, 'city': {'type': 'keyword'}}}}");
    String bulk =
        IntStream.range(0, LISTINGS)
            .mapToObj(
                i ->
                    "{'index': {'_id': '%d', 'version': 7, 'version_type': 'external'}}\n{'n': %d, 'city': 'c%d', 'title': 'night nurse'}\n"
                        .formatted(i, i, i % 3))
            .collect(Collectors.joining());
    cluster.client().send(Request.ndjson("/jobs/_bulk?refresh", bulk.replace('\'', '"'))).orThrow();
  }

  @Test
  void theSameIdInTwoIndexesIsTwoListingsAndDeletingOneIndexLeavesTheOther() {
    JsonNode written = send("PUT", "/new/_doc/1?refresh", "{'title': 'night porter'}");
    assertThat(written.toString()).contains("\"_version\":1", "\"_seq_no\":0", "created");
    assertThat(count("new", "night")).isEqualTo(1);
    assertThat(served("new", "night")).isEqualTo(1);
    assertThat(served("old", "night")).isEqualTo(LISTINGS);

    send("DELETE", "/old/_doc/1", "");
    assertThat(send("GET", "/new/_source/1", "").get("title").asText()).isEqualTo("night porter");
    send("DELETE", "/new", "");
    assertThat(cluster.send("GET", "/new/_doc/1", "").text()).contains("index_not_found_exception");
    assertThat(count("*", "night")).isEqualTo(LISTINGS - 1);
  }

  @Test
  void everyKindOfRequestFollowsAnAliasAtOnceWhicheverRouterSwitchedIt() {
    send("PUT", "/new/_doc/0?refresh", "{'n': 0}");
    for (int round = 0; round < 10; round++) {
      String index = round % 2 == 0 ? "new" : "old";
      send(
          "POST",
          "/_aliases",
          "{'actions': [{'remove': {'index': '*', 'alias': 'jobs'}}, {'add': {'index': '%s', 'alias': 'jobs'}}]}"
              .formatted(index));
      JsonNode reply =
          switch (round / 2) {
            case 0 -> send("GET", "/jobs/_doc/0", "");
            case 1 -> send("GET", "/jobs/_search?q=n:0", "");
            case 2 -> send("POST", "/jobs/_update/0", "{'doc': {'n': 0}}");
            case 3 -> send("PUT", "/jobs/_doc/0", "{'n': 0}");
            default -> send("DELETE", "/jobs/_doc/0", "");
          };
      assertThat(reply.findValuesAsText("_index")).as("round " + round).containsExactly(index);
    }
  }

  @Test
  void searchesOfAnAliasStayWholeWhileItsIndexIsReplacedAgainAndAgain() {
    var replacing =
        CompletableFuture.runAsync(
            () -> {
              String old = "old";
              for (int round = 0; round < 60; round++) {
                String next = "new" + round;
                send("PUT", "/" + next, "");
                send("GET", "/" + next + "/_count?allow_partial_search_results=false", "");
                send(
                    "POST",
                    "/_aliases",
                    "{'actions': [{'remove_index': {'index': '%s'}}, {'add': {'index': '%s', 'alias': 'jobs'}}]}"
                        .formatted(old, next));
                old = next;
              }
            });

    var statuses = new TreeSet<Integer>();
    while (!replacing.isDone()) {
      IntStream.range(0, 8)
          .mapToObj(
              _ ->
                  cluster
                      .client()
                      .sendAsync(Request.get("/jobs/_count?allow_partial_search_results=false")))
          .toList()
          .forEach(reply -> statuses.add(reply.join().status()));
    }
    replacing.join();
    assertThat(statuses).containsExactly(200);
  }

  @Test
  void anAliasOfTwoIndexesIsWrittenOnlyThroughItsWriteIndex() {
    send("PUT", "/new", "{'aliases': {'jobs': {}}}");
    assertThat(cluster.send("PUT", "/jobs/_doc/x", "{}").reason()).contains("no write index");
    assertThat(cluster.send("GET", "/jobs/_doc/1", "").reason()).contains("more than one index");

    send("PUT", "/new/_alias/jobs", "{'is_write_index': true}");
    assertThat(send("PUT", "/jobs/_doc/x", "{}").get("_index").asText()).isEqualTo("new");
    assertThat(cluster.send("PUT", "/old/_alias/jobs", "{\"is_write_index\": true}").reason())
        .contains("more than one write index");
  }

  @Test
  void removingAliasesHeedsAMinusAndEveryNameThatMustExist() {
    cluster.send("PUT", "/fairs", "{\"aliases\": {\"live\": {}, \"live-old\": {}}}").orThrow();
    String both =
        """
        {"actions": [{"remove": {"index": "fairs", "aliases": ["live", "nope"], "must_exist": true}}]}""";

    assertThat(cluster.send("POST", "/_aliases", both).status()).isEqualTo(404);
    String inBoth =
        """
        {"actions": [{"remove": {"indices": ["fairs", "old"], "alias": "live", "must_exist": true}}]}""";
    assertThat(cluster.send("POST", "/_aliases", inBoth).status()).isEqualTo(404);
    cluster.send("DELETE", "/fairs/_alias/live*,-live", "").orThrow();

    assertThat(cluster.send("GET", "/fairs/_alias", "").json().at("/fairs/aliases").toString())
        .isEqualTo("{\"live\":{}}");
    cluster.send("DELETE", "/fairs", "").orThrow();
  }

  @Test
  void anAliasCanTakeTheNameOfTheIndexThatItReplaces() {
    send("POST", "/_reindex?refresh", "{'source': {'index': 'old'}, 'dest': {'index': 'new'}}");
    assertThat(cluster.send("PUT", "/new/_alias/old", "").text()).contains("invalid_alias_name");

    send(
        "POST",
        "/_aliases",
        "{'actions': [{'add': {'index': 'new', 'alias': 'old'}}, {'remove_index': {'index': 'old'}}]}");

    assertThat(send("GET", "/old/_search?size=100", "").findValuesAsText("_index"))
        .hasSize(LISTINGS)
        .containsOnly("new");
  }

  @Test
  void aReindexCopiesItsMatchesUnderTheNewMappingAndCanKeepTheirVersions() throws IOException {
    send("PUT", "/new", "{'mappings': {'properties': {'title': {'type': 'keyword'}}}}");
    send("PUT", "/new/_doc/0?version=9&version_type=external", "{'title': 'newer'}");
    send("PUT", "/new/_doc/3?version=2&version_type=external", "{'title': 'older'}");

    JsonNode some =
        send(
            "POST",
            "/_reindex?refresh",
            "{'conflicts': 'proceed', 'source': {'index': 'jobs', 'size': 7, '_source': ['title'], 'query': {'term': {'city': 'c0'}}}, 'dest': {'index': 'new', 'version_type': 'external'}}");

    assertThat(some.toString())
        .contains(
            "\"total\":20,\"updated\":1,\"created\":18,\"deleted\":0,\"batches\":3,\"version_conflicts\":1");
    assertThat(count("new", "title:night")).isZero();
    assertThat(count("new", "title:night*")).isEqualTo(19);
    assertThat(send("GET", "/new/_doc/6", "").toString())
        .contains("\"_version\":7", "{\"title\":\"night nurse\"}");
    try (var client = OfficialClient.of(cluster.url())) {
      var rest =
          client
              .api()
              .reindex(
                  r ->
                      r.conflicts(Conflicts.Proceed)
                          .source(s -> s.index("old"))
                          .dest(d -> d.index("new").opType(OpType.Create)));
      assertThat(rest.created()).isEqualTo(LISTINGS - 20);
    }
    assertThat(
            cluster
                .send(
                    "POST",
                    "/_reindex",
                    "{\"source\": {\"index\": \"old\"}, \"dest\": {\"index\": \"jobs\"}}")
                .reason())
        .contains("cannot write into an index its reading from");
  }

  @Test
  void aWriteByQueryRefusesTwoDifferentLimits() {
    String path = "/jobs/_delete_by_query?q=*&refresh&max_docs=";

    assertThat(cluster.send("POST", path + 50, "{\"max_docs\": 1}").status()).isEqualTo(400);
    assertThat(send("POST", path + 1, "{'max_docs': 1}").get("deleted").asInt()).isOne();
    assertThat(count("jobs", "*")).isEqualTo(LISTINGS - 1);
  }

  @Test
  void aReindexShowsItsProgressAndEndsWhenItsDestinationIsDeleted() {
    String task =
        "/_tasks/"
            + send(
                    "POST",
                    "/_reindex?wait_for_completion=false&requests_per_second=5",
                    "{'source': {'index': 'old', 'size': 5}, 'dest': {'index': 'new'}}")
                .get("task")
                .asText();
    assertThat(
            Wait.until(
                Duration.ofSeconds(30),
                () -> send("GET", task, "").at("/task/status/created").asInt() > 0))
        .isTrue();

    send("DELETE", "/new", "");

    assertThat(send("GET", task + "?wait_for_completion", "").toString())
        .contains(
            "indices:data/write/reindex",
            "reindex from [old] to [new]",
            "index_not_found_exception");
    assertThat(cluster.send("GET", "/new", "").status()).isEqualTo(404);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'sort': {'n': 'desc'}, 'from': 25, 'size': 12",
        "'sort': ['city', 'n'], 'search_after': ['c1', 20]",
        "'size': 0, 'query': {'range': {'n': {'lt': 9}}}, 'aggs': {'n': {'max': {'field': 'n'}}}",
        "'size': 0, 'aggs': {'c': {'terms': {'field': 'city'}, 'aggs': {'n': {'stats': {'field': 'n'}}, 'r': {'range': {'field': 'n', 'ranges': [{'to': 9}, {'from': 9}]}}}}, 'h': {'histogram': {'field': 'n', 'interval': 25}}, 'd': {'cardinality': {'field': 'city'}}}"
      })
  void aSearchOfTwoHalvesAnswersAsOneOfTheWhole(String search) {
    for (String half : List.of("lt", "gte")) {
      send("PUT", "/half-" + half, send("GET", "/old/_mapping", "").get("old").toString());
      send(
          "POST",
          "/_reindex?refresh",
          "{'source': {'index': 'old', 'query': {'range': {'n': {'%s': 30}}}}, 'dest': {'index': 'half-%s'}}"
              .formatted(half, half));
    }
    String shown = "/_search?filter_path=aggregations,hits.total,hits.hits._id,hits.hits.sort";

    assertThat(send("POST", "/half-*" + shown, "{" + search + "}"))
        .isEqualTo(send("POST", "/old" + shown, "{" + search + "}"));
  }

  @Test
  void indexesThatDisagreeOnAFieldCanBeSearchedTogetherButNotSortedByIt() {
    send("PUT", "/new/_doc/x?refresh", "{'n': 0.5, 'title': 'porter'}");

    assertThat(send("GET", "/old,new/_search?q=title:porter+OR+n:7", "").findValuesAsText("_index"))
        .containsExactlyInAnyOrder("old", "new");
    assertThat(cluster.send("GET", "/old,new/_search?sort=n", "").reason())
        .contains("mapped differently");
  }

  @ParameterizedTest
  @ValueSource(strings = {"old,shifts", "all-shifts,old"})
  void aNestedFacetOrSortMayNameAPathThatOneIndexLacks(String names) {
    String nested = names.replaceAll(",?old,?", "");
    String facets =
        "{'size': 0, 'aggs': {'s': {'nested': {'path': 'shifts'}, 'aggs': {'h': {'terms': {'field': 'shifts.hours', 'min_doc_count': 0}, 'aggs': {'jobs': {'reverse_nested': {}}}}}}}}";
    String sort =
        "{'size': 1, 'sort': {'shifts.hours': {'unmapped_type': 'long', 'nested': {'path': 'shifts'}}}}";
    send("PUT", "/" + nested, "{'mappings': {'properties': {'shifts': {'type': 'nested'}}}}");
    try {
      send("PUT", "/" + nested + "/_doc/x?refresh", "{'shifts': [{'hours': 8}, {'hours': 8}]}");

      assertThat(send("POST", "/" + names + "/_search", facets).get("aggregations"))
          .isEqualTo(send("POST", "/" + nested + "/_search", facets).get("aggregations"))
          .asString()
          .contains("\"key\":8,\"doc_count\":2,\"jobs\":{\"doc_count\":1}");
      assertThat(send("POST", "/" + names + "/_search", sort).findValuesAsText("_id"))
          .containsExactly("x");
    } finally {
      send("DELETE", "/" + nested, "");
    }
  }

  /** The servers' counts of a word, which follow the log a moment behind. */
  private static int served(String index, String word) {
    int searched = count(index, word);
    int[] sum = {0};
    Wait.until(
        Duration.ofSeconds(10),
        () -> {
          sum[0] =
              send("GET", "/_evenkeel/balance?index=" + index + "&word=" + word, "")
                  .get("counts")
                  .valueStream()
                  .mapToInt(JsonNode::asInt)
                  .sum();
          return sum[0] == searched;
        });
    return sum[0];
  }

  private static int count(String index, String query) {
    return send("GET", "/" + index + "/_count?q=" + query, "").get("count").asInt();
  }

  private static JsonNode send(String method, String path, String body) {
    return cluster.send(method, path, body.replace('\'', '"')).orThrow().json();
  }
}
