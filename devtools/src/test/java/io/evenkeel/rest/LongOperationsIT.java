package io.evenkeel.rest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.Wait;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import io.evenkeel.tools.local.NodeFolder;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scrolls, writes by query and their tasks. They share a class so as to share a cluster. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LongOperationsIT extends SixtyListings {
  @Test
  void aTaskWritesListingsThatHaveManyWordsForTheirSize() {
    send(
        "PUT",
        "/grams",
        """
        {'settings': {'analysis': {'analyzer': {'default': {'tokenizer': 'grams'}},
          'tokenizer': {'grams': {'type': 'ngram', 'min_gram': 1, 'max_gram': 9}}}}}""");
    String copy = "{'source': {'index': 'jobs'}, 'dest': {'index': 'grams'}}";

    String task = send("POST", "/_reindex?wait_for_completion=false", copy).get("task").asText();

    assertThat(finished(task).at("/response/created").asInt()).isEqualTo(LISTINGS);
    send("DELETE", "/grams", "");
  }

  @Test
  void aDeleteByQuerySparesWhatIsWrittenWhileItRuns() {
    String task =
        send("POST", "/jobs/_delete_by_query" + SLOWLY + "4&q=*&conflicts=proceed&refresh", "")
            .get("task")
            .asText();
    awaitDeleted(task, 5);

    // Its pages go by id, and these come last.
    send("PUT", "/jobs/_doc/9", "{'n': 7}");
    send("PUT", "/jobs/_doc/new?refresh", "{'n': 7}");

    JsonNode report = finished(task).get("response");
    assertThat(count("*")).isEqualTo(count("n:7")).isEqualTo(2);
    assertThat(report.get("deleted").asInt() + report.get("version_conflicts").asInt())
        .isEqualTo(LISTINGS);
  }

  @Test
  void aDeleteByQueryTakesNoMoreWhenAFieldOfItsQueryIsMapped() {
    String query =
        "{'query': {'bool': {'should': [{'term': {'n': 0}}, {'match': {'note': {'query': '?', 'zero_terms_query': 'all'}}}]}}}";
    String task = send("POST", "/jobs/_delete_by_query" + SLOWLY + 3, query).get("task").asText();
    awaitDeleted(task, 5);

    send("PUT", "/jobs/_mapping", "{'properties': {'note': {'type': 'text'}}}");

    JsonNode ended = finished(task);
    assertEndedWholeOrSaidWhy(ended, "deleted", LISTINGS / 3);
    send("POST", "/jobs/_refresh", "");
    assertThat(count("n:0")).isEqualTo(LISTINGS / 3 - ended.at("/response/deleted").asInt());
    assertThat(count("-n:0")).isEqualTo(2 * LISTINGS / 3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'bool': {'must_not': {'match': {'note': {'query': '?', 'zero_terms_query': 'all'}}}}} | true
          {'bool': {'must_not': {'term': {'note': 'withdrawn'}}}} | true
          {'exists': {'field': 'n*'}} | true
          {'exists': {'field': 'n'}} | false""")
  void aReindexStopsAtANewFieldOnlyIfThatChangesItsQuery(String query, boolean stops) {
    String body =
        "{'source': {'index': 'jobs', 'size': 5, 'query': %s}, 'dest': {'index': 'whole'}}"
            .formatted(query);
    String task =
        send("POST", "/_reindex?wait_for_completion=false&requests_per_second=4", body)
            .get("task")
            .asText();

    send("PUT", "/jobs/_mapping", "{'properties': {'note': {'type': 'text'}}}");

    send("PUT", "/jobs/_doc/9", "{'n': 0, 'note': 'withdrawn'}");

    JsonNode ended = finished(task);
    cluster.send("POST", "/whole/_refresh", "");
    JsonNode copies = cluster.send("GET", "/whole/_search?size=100", "").json();
    cluster.send("DELETE", "/whole", "");
    assertThat(copies.at("/hits/hits")).hasSize(ended.at("/response/created").asInt());
    assertThat(copies.toString().contains("withdrawn")).isEqualTo(!stops);
    assertThat(ended.toString().contains("given a field")).as("%s", ended).isEqualTo(stops);
    assertEndedWholeOrSaidWhy(ended, "created", LISTINGS);
  }

  @Test
  void aScrollEndsAtANewFieldOnlyIfThatChangesItsSearch() {
    List<String> ids =
        Stream.of("note", "other")
            .map(
                "{'query': {'multi_match': {'query': 'nurse', 'fields': ['title', '%s']}}}"
                    ::formatted)
            .map(search -> send("POST", "/jobs/_search?scroll=1m", search))
            .map(page -> page.get("_scroll_id").asText())
            .toList();

    send("PUT", "/jobs/_mapping", "{'properties': {'note': {'type': 'text'}}}");

    Response changed = cluster.send("GET", "/_search/scroll/" + ids.getFirst(), "");
    assertThat(changed.status()).isEqualTo(404);
    assertThat(changed.text()).contains("changes what the search means");
    assertThat(restOfScroll(ids.getLast())).hasSize(LISTINGS - 10);
  }

  @Test
  void aTaskDoesNotStartOnceItsClientHasHungUp() throws IOException {
    List<NodeFolder> servers =
        IntStream.range(0, 3).mapToObj(i -> cluster.local().node("server-" + i)).toList();
    servers.forEach(NodeFolder::pause);
    try (var socket = new Socket(cluster.url().getHost(), cluster.url().getPort())) {
      String request = "POST /jobs/_delete_by_query?q=*&wait_for_completion=false HTTP/1.1\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(UTF_8));
      Wait.sleep(Duration.ofMillis(400));
    } finally {
      servers.forEach(NodeFolder::resume);
    }

    assertThat(
            Wait.until(
                Duration.ofSeconds(60),
                () -> send("GET", "/_tasks", "").findValues("action").isEmpty()))
        .isTrue();
    Wait.sleep(Duration.ofSeconds(1));
    cluster.local().awaitRecovery(Duration.ofSeconds(90));
    assertThat(count("*")).isEqualTo(LISTINGS);
  }

  @Test
  void anExportStaysWithItsIndexWhenItsAliasMoves() {
    send("PUT", "/jobs/_alias/live", "");
    JsonNode first = send("GET", "/live/_export?size=1", "");
    send("PUT", "/next", "");
    send(
        "POST",
        "/_aliases",
        "{'actions': [{'remove': {'index': 'jobs', 'alias': 'live'}}, {'add': {'index': 'next', 'alias': 'live'}}]}");
    String rest = "/_export?cursor=" + first.get("next").asText();

    assertThat(send("GET", "/live" + rest, "")).isEqualTo(send("GET", "/jobs" + rest, ""));
    assertThat(cluster.send("GET", "/next" + rest, "").status()).isEqualTo(400);
    send("DELETE", "/next", "");
  }

  @Test
  void theIdOfALargeSearchsScrollFitsInAUrl() {
    var random = new Random(1);
    String ids =
        Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()).toString())
            .limit(1000)
            .collect(Collectors.joining("','", "['", "']"));
    String search = "{'query': {'bool': {'must_not': {'ids': {'values': " + ids + "}}}}}";
    String id = send("POST", "/jobs/_search?scroll=1m", search).get("_scroll_id").asText();

    assertThat(id.length()).as("the longest request line").isLessThan(16 << 10);
    assertThat(restOfScroll(id)).hasSize(LISTINGS - 10).doesNotHaveDuplicates();
  }

  @Test
  void anAliasInAQueryKeepsItsMeaningFromPageToPage() {
    send("PUT", "/jobs/_alias/open", "");
    String search = "{'query': {'term': {'_index': 'open'}}}";
    String id = send("POST", "/jobs/_search?scroll=1m", search).get("_scroll_id").asText();
    String unaliased =
        "{'query': {'bool': {'should': [{'term': {'n': 1}}, {'bool': {'must_not': {'term': {'_index': 'open'}}}}]}}}";
    int others = LISTINGS * 2 / 3;
    String task =
        "/_tasks/"
            + send("POST", "/jobs/_delete_by_query" + SLOWLY + "10&refresh", unaliased)
                .get("task")
                .asText();

    send("DELETE", "/jobs/_alias/open", "");
    send("GET", task + "?wait_for_completion", "");

    assertThat(count("*")).isEqualTo(others);
    assertThat(restOfScroll(id)).hasSizeBetween(others - 10, others);
  }

  @Test
  void aDeleteByQueryStopsWhenARedefinitionGivesItsQueryAnotherMeaning() {
    send("PUT", "/jobs/_doc/cook?refresh", "{'title': 'cook'}");
    String nurses = "{'query': {'match': {'title': 'nurse'}}}";
    String task = send("POST", "/jobs/_delete_by_query" + SLOWLY + 1, nurses).get("task").asText();
    awaitDeleted(task, 5);

    send(
        "POST",
        "/jobs/_redefine",
        """
        {'settings': {'analysis': {'filter': {'same': {'type': 'synonym', 'synonyms': ['nurse, cook']}},
           'analyzer': {'wide': {'tokenizer': 'standard', 'filter': 'same'}}}},
         'mappings': {'properties': {'title': {'type': 'text', 'analyzer': 'standard', 'search_analyzer': 'wide'}}}}""");

    assertThat(finished(task).toString()).contains("was redefined");
    send("GET", "/jobs/_doc/cook", "");
  }

  @Test
  void aThrottledTaskEndsWhenItsClientHangsUp() throws IOException {
    try (var socket = new Socket(cluster.url().getHost(), cluster.url().getPort())) {
      String request =
          "POST /jobs/_delete_by_query?q=*&scroll_size=5&requests_per_second=1.0E-3 HTTP/1.1\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(UTF_8));
      assertThat(Wait.until(Duration.ofSeconds(60), () -> count("*") == LISTINGS - 5)).isTrue();
      assertThat(Wait.until(Duration.ofSeconds(60), LongOperationsIT::listsATask)).isTrue();
    }

    assertThat(Wait.until(Duration.ofSeconds(60), () -> !listsATask())).isTrue();
  }

  @Test
  void anUpdateByQueryIndexesItsMatchesUnderTheCurrentMapping() throws IOException {
    send("PUT", "/jobs/_mapping", "{'properties': {'city': {'type': 'keyword'}}}");
    assertThat(count("city:Oslo")).isZero();

    JsonNode some =
        send("POST", "/jobs/_update_by_query?refresh&scroll_size=7&max_docs=15&q=n:1", "");

    assertThat(some.toString()).contains("\"total\":15,\"updated\":15,\"deleted\":0,\"batches\":3");
    assertThat(count("city:Oslo AND n:1")).isEqualTo(count("city:Oslo")).isEqualTo(15);
    try (var client = OfficialClient.of(cluster.url())) {
      assertThat(client.api().updateByQuery(all -> all.index("jobs")).updated())
          .isEqualTo(LISTINGS);
    }
    assertThat(send("GET", "/jobs/_doc/0", "").get("_version").asInt()).isEqualTo(2);
  }

  @Test
  void aDeleteByQueryChecksEachKindOfQueryAgainstTheStoredSource() {
    String query =
        "{'query': {'bool': {'must': {'match': {'title': {'query': 'nurze', 'fuzziness': 1}}},"
            + " 'filter': {'prefix': {'title': 'nig'}}, 'must_not': {'term': {'n': 0}}}}}";

    assertThat(
            send("POST", "/jobs/_delete_by_query?refresh&scroll_size=7", query)
                .get("deleted")
                .asInt())
        .isEqualTo(2 * LISTINGS / 3);
    assertThat(count("*")).isEqualTo(count("n:0")).isEqualTo(LISTINGS / 3);
  }

  @Test
  void anUpdateByQueryUndoesNoEditOrDeleteMadeMeanwhile() {
    String task =
        send("POST", "/jobs/_update_by_query" + SLOWLY + "40&conflicts=proceed", "")
            .get("task")
            .asText();
    for (int id = 0; id < LISTINGS; id += 2) {
      send("PUT", "/jobs/_doc/" + id, "{'n': 7}");
      send("DELETE", "/jobs/_doc/" + (id + 1), "");
    }

    assertThat(finished(task).at("/response/failures")).isEmpty();
    send("POST", "/jobs/_refresh", "");
    assertThat(count("*")).isEqualTo(count("n:7")).isEqualTo(LISTINGS / 2);
  }

  @Test
  void anUpdateByQueryDoesNotBringADeletedIndexBack() {
    String task = send("POST", "/jobs/_update_by_query" + SLOWLY + "5", "").get("task").asText();
    // The task is a feed. If it writes before the seal, the seal holds it for the second try.
    var deletion = cluster.send("DELETE", "/jobs", "");
    if (deletion.status() == 503) {
      assertThat(deletion.reason()).contains("a later request may have written to the index");
      deletion = cluster.send("DELETE", "/jobs", "");
    }
    deletion.orThrow();

    assertThat(finished(task).toString()).contains("index_not_found_exception");
    assertThat(cluster.send("GET", "/jobs", "").status()).isEqualTo(404);
  }

  @Test
  void aTaskIsShownAndCancelledThroughTheOtherRouter() throws IOException {
    var other = cluster.local().endpoint().urls().getLast();
    String task;
    try (var first = new ClusterClient(cluster.local().endpoint().only(cluster.url()))) {
      task =
          first
              .send(Request.post("/jobs/_delete_by_query" + SLOWLY + "0.01&q=*"))
              .json()
              .get("task")
              .asText();
    }
    awaitDeleted(task, 5);

    try (var client = OfficialClient.of(other)) {
      assertThat(client.api().tasks().get(get -> get.taskId(task)).completed()).isFalse();
      assertThat(client.api().tasks().list(list -> list.actions("*byquery").detailed(true)).nodes())
          .containsOnlyKeys("router-0");
      assertThat(client.api().tasks().cancel(cancel -> cancel.taskId(task)).nodes()).hasSize(1);
      assertThat(
              client.api().tasks().get(get -> get.taskId(task).waitForCompletion(true)).completed())
          .isTrue();
    }

    assertThat(finished(task).get("response").toString())
        .contains("\"total\":60", "\"deleted\":5,", "by user request");
    send("POST", "/jobs/_refresh", "");
    assertThat(count("*")).isEqualTo(LISTINGS - 5);
    assertThat(send("GET", "/_tasks", "").get("nodes")).isEmpty();
    assertThat(send("POST", "/_tasks/" + task + "/_cancel", "").has("node_failures")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "'sort': '_doc',", "'sort': {'n': 'desc'},", "'sort': ['n', '_score'],"})
  void aScrollShowsEachListingOnceInOrderWhileOthersComeAndGo(String sort) {
    String search =
        "{"
            + sort
            + "'query': {'match': {'title': 'nurse'}}, 'aggs': {'n': {'max': {'field': 'n'}}}}";
    JsonNode whole = send("POST", "/jobs/_search?size=100", search).at("/hits/hits");
    JsonNode page = send("POST", "/jobs/_search?scroll=1m&size=7", search);
    assertThat(page.at("/aggregations/n/value").asInt()).isEqualTo(2);

    var hits = new ArrayList<JsonNode>();
    while (!page.at("/hits/hits").isEmpty()) {
      page.at("/hits/hits").forEach(hits::add);
      send("DELETE", "/jobs/_doc/" + hits.getLast().get("_id").asText(), "");
      send("PUT", "/jobs/_doc/new" + hits.size(), "{'title': 'porter'}");
      var next = Map.of("scroll", "1m", "scroll_id", page.get("_scroll_id").asText());
      page = cluster.client().send(Request.post("/_search/scroll", next)).orThrow().json();
      assertThat(page.at("/hits/total/value").asInt()).isEqualTo(LISTINGS);
      assertThat(page.has("aggregations")).isFalse();
    }

    assertThat(hits.stream().map(hit -> hit.get("_id"))).hasSize(LISTINGS).doesNotHaveDuplicates();
    assertThat(hits.stream().map(LongOperationsIT::rank))
        .isEqualTo(whole.valueStream().map(LongOperationsIT::rank).toList());
  }

  @Test
  void theOfficialClientScrollsAndClearsAndAScrollEndsWithItsIndex() throws IOException {
    try (var client = OfficialClient.of(cluster.url())) {
      var first =
          client.api().search(s -> s.index("jobs").size(50).scroll(t -> t.time("1m")), Void.class);
      var second = client.api().scroll(s -> s.scrollId(first.scrollId()), Void.class);
      assertThat(second.hits().hits()).hasSize(LISTINGS - 50);
      assertThat(client.api().clearScroll(c -> c.scrollId(second.scrollId())).succeeded()).isTrue();

      load();
      Response stale = cluster.send("GET", "/_search/scroll?scroll_id=" + first.scrollId(), "");
      assertThat(stale.status()).isEqualTo(404);
      assertThat(
              cluster.send("GET", "/_search/scroll/" + first.scrollId().substring(9), "").status())
          .isEqualTo(400);
    }
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void tasksOutliveTheServerThatListsThem() {
    String ended =
        send("POST", "/jobs/_delete_by_query?wait_for_completion=false&q=n:0", "")
            .get("task")
            .asText();
    finished(ended);
    String running =
        send("POST", "/jobs/_delete_by_query" + SLOWLY + "0.01&q=n:1", "").get("task").asText();
    awaitDeleted(running, 5);

    String root = send("GET", "/_evenkeel/status", "").at("/servers/0/name").asText();
    cluster.local().node(root).kill();

    assertThat(finished(ended).at("/response/deleted").asInt()).isEqualTo(LISTINGS / 3);
    send("POST", "/_tasks/_cancel?actions=*byquery&wait_for_completion", "");
    assertThat(finished(running).get("response").toString()).contains("by user request");
  }
}
