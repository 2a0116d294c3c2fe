package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.Caller;
import io.evenkeel.http.SimHttp.Answer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Points in time and slices, on a simulated cluster with two routers. */
class PointsInTimeTest {
  private static final int LISTINGS = 60;
  private static final String FUZZY =
      "{'match': {'title': {'query': 'nurse', 'fuzziness': 1, 'max_expansions': 10}}}";

  private final Random random = new Random(61);
  private BackupScript run;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'sort': [{'n': 'desc'}, '_shard_doc']",
        "'query': {'match': {'title': 'nurse'}}",
        "'query': {'match': {'title': 'nurse'}}, 'sort': ['_score', '_id']",
        "'sort': [{'_script': {'type': 'number', 'script': 'doc.n.value % 7'}}, '_id']"
      })
  void pagesKeepTheOrderOfTheStartThroughEditsAndAFailover(String search) {
    play(
        () -> {
          String pit = open();
          var expected = new ArrayList<>(ids(page(pit, search + ", 'size': 99")));
          var seen = new ArrayList<String>();
          String cursor = "'from': 0";
          while (true) {
            JsonNode page = page(pit, search + ", 'size': 7, " + cursor);
            if (ids(page).isEmpty()) {
              break;
            }
            seen.addAll(ids(page));
            JsonNode sort = page.at("/hits/hits").get(ids(page).size() - 1).get("sort");
            cursor = sort == null ? "'from': " + seen.size() : "'search_after': " + sort;
            IntStream.range(0, 5).forEach(_ -> put(expected.get(random.nextInt(expected.size()))));
            put("new" + seen.size());
            if (seen.size() == 14) {
              ok("DELETE /jobs/_doc/" + expected.removeLast());
              run.cluster.servers.getFirst().kill();
              run.world.runFor(Duration.ofSeconds(15));
            }
            run.world.runFor(Duration.ofSeconds(3));
          }
          run.cluster.servers.getFirst().startIfDown();

          assertThat(seen).hasSize(LISTINGS - 1).isEqualTo(expected);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", 'from': 1", ", 'aggs': {'n': {'max': {'field': 'n'}}}"})
  void aScriptDoesNotFailOnAListingThatTheViewNeverHad(String rest) {
    play(
        () -> {
          String pit = open();
          String search = "'query': {'script': {'script': 'doc.n.value >= 0'}}, 'size': 99" + rest;
          List<String> atStart = ids(page(pit, search));
          ok("PUT /jobs/_doc/new?refresh {'title': 'cook'}");
          put("7");

          assertThat(ids(page(pit, search))).hasSizeGreaterThan(50).isEqualTo(atStart);
        });
  }

  /** Spring Data sends a {@code from} of 0 with every page of a cursor. */
  @Test
  void aFirstPageIsFullThoughItHasAFrom() {
    play(
        () -> {
          String pit = open();
          String search = "'sort': ['_id'], 'size': 20, 'from': 0";
          List<String> atStart = ids(page(pit, "'sort': ['_id'], 'size': 99"));
          atStart.subList(0, 20).forEach(id -> ok("DELETE /jobs/_doc/" + id));
          JsonNode first = page(pit, search);

          assertThat(ids(first)).isEqualTo(atStart.subList(20, 40));
          assertThat(first.at("/hits/total/value").asInt()).isEqualTo(LISTINGS - 20);
        });
  }

  @Test
  void aDeleteOnAnEarlierPageHidesNoListingFromPagesByFrom() {
    play(
        () -> {
          String pit = open();
          String search = "'sort': ['_id'], 'size': %d, 'from': ".formatted(LISTINGS / 2);
          var seen = new ArrayList<>(ids(page(pit, search + 0)));
          ok("DELETE /jobs/_doc/" + seen.getFirst());
          seen.addAll(ids(page(pit, search + LISTINGS / 2)));

          assertThat(seen).as("the two pages").hasSize(LISTINGS).doesNotHaveDuplicates();
        });
  }

  @Test
  void noPageByFromRepeatsWhatFilledTheFirst() {
    play(
        () -> {
          String pit = open();
          String search = "'sort': ['_id'], 'size': 20, 'from': ";
          ok("DELETE /jobs/_doc/0");
          assertThat(ids(page(pit, search + 0))).hasSize(20);
          put("0");

          for (int i = 0; i < 4; i++) { // Through either router.
            assertThat(search(pit, search + 20).toString()).contains("status=409", "search_after");
          }
          assertThat(ids(page(pit, search + LISTINGS))).as("past the end").isEmpty();
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'query': " + FUZZY + ", 'sort': ['_id']",
        "'query': " + FUZZY + ", 'sort': ['_id'], 'track_scores': true",
        "'sort': {'_id': 'asc'}, 'track_total_hits': false, 'query': " + FUZZY
      })
  void norAfterANewSpellingOrWithOtherOptions(String later) {
    play(
        () -> {
          String pit = open();
          ok("DELETE /jobs/_doc/0");
          page(pit, "'query': " + FUZZY + ", 'sort': ['_id'], 'size': 20, 'from': 0");
          ok("PUT /jobs/_doc/new?refresh {'title': 'nurses'}");

          assertThat(search(pit, later + ", 'size': 20, 'from': 20").status()).isEqualTo(409);
        });
  }

  @Test
  void norAfterANewFieldThatAPatternTakesIn() {
    play(
        () -> {
          String pit = open();
          String search =
              "'query': {'multi_match': {'query': 'nurse', 'fields': ['title*'], 'fuzziness': 1, 'max_expansions': 10}}, 'sort': ['_id'], 'size': 20, 'from': ";
          ok("DELETE /jobs/_doc/0");
          page(pit, search + 0);
          ok("PUT /jobs/_doc/new?refresh {'title2': 'cook'}");

          assertThat(search(pit, search + 20).status()).isEqualTo(409);
        });
  }

  @Test
  void norWithAScriptsParametersInAnotherOrder() {
    play(
        () -> {
          String pit = open();
          String search =
              "'query': {'script': {'script': {'source': 'doc.n.value < params.a + params.b', 'params': {%s}}}}, 'sort': ['_id'], 'size': 20, 'from': %d";
          ok("DELETE /jobs/_doc/0");
          page(pit, search.formatted("'a': 50, 'b': 60", 0));

          assertThat(search(pit, search.formatted("'b': 60, 'a': 50", 20)).status()).isEqualTo(409);
        });
  }

  @Test
  void norIsTheFirstFilledFromAPageThatHasBeenRead() {
    play(
        () -> {
          String pit = open();
          String search = "'sort': ['_id'], 'size': 20, 'from': ";
          ok("DELETE /jobs/_doc/0");
          assertThat(ids(page(pit, search + 20))).hasSize(20);

          assertThat(search(pit, search + 0).toString()).contains("status=409", "search_after");
        });
  }

  @Test
  void norOnceEveryNodeHasRestarted() {
    play(
        () -> {
          String pit = open();
          String search = "'sort': ['_id'], 'size': 20, 'from': ";
          ok("DELETE /jobs/_doc/0");
          List<String> first = ids(page(pit, search + 0));
          restartEveryNode();

          Answer second = search(pit, search + 20);

          assertThat(second.status()).isIn(200, 409);
          assertThat(ids(second.json())).as("the second page").doesNotContainAnyElementsOf(first);
        });
  }

  @Test
  void norOnceEveryKeeperHasBeenReplaced() {
    play(
        () -> {
          String pit = ok("POST /jobs/_search/point_in_time?keep_alive=1h").path("pit_id").asText();
          String search = "'sort': ['_id'], 'size': 20, 'from': ";
          ok("DELETE /jobs/_doc/0");
          List<String> first = ids(page(pit, search + 0));
          for (ServerProcess keeper : List.copyOf(run.cluster.servers)) {
            run.cluster.addServer();
            run.pass(10);
            ok("POST /_evenkeel/drain/" + keeper);
            run.cluster.await(
                () -> !run.cluster.map().serverNamed(keeper.toString()).live(),
                Duration.ofMinutes(5),
                () -> keeper + " is not drained");
          }
          run.cluster.routers.forEach(RouterProcess::kill);
          run.cluster.routers.forEach(RouterProcess::startIfDown);
          run.pass(20);

          Answer second = search(pit, search + 20);

          assertThat(second.status()).isIn(200, 404, 409);
          assertThat(ids(second.json())).as("the second page").doesNotContainAnyElementsOf(first);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSpellingThatIsGoneMovesNoListingToAnEarlierPage(boolean restart) {
    play(
        () -> {
          ok("PUT /jobs/_doc/0?refresh {'title': 'nurses'}");
          String pit = open();
          String search = "'query': " + FUZZY + ", 'sort': ['_id'], 'size': 30, 'from': ";
          var seen = new ArrayList<>(ids(page(pit, search + 0)));
          ok("DELETE /jobs/_doc/0?refresh");
          if (restart) {
            restartEveryNode();
            assertThat(search(pit, search + 30).toString()).contains("404", "max_expansions");
          } else {
            run.restartRouters(_ -> {});
            seen.addAll(ids(page(pit, search + 30)));
            assertThat(seen).hasSize(LISTINGS).doesNotHaveDuplicates();
          }
        });
  }

  @Test
  void aWindowUnderTheDefaultSizeAllowsASearchByScore() {
    play(
        () -> {
          ok("PUT /jobs/_settings {'max_result_window': 5}");

          assertThat(ids(page(open(), "'query': {'match': {'title': 'nurse'}}, 'size': 3")))
              .hasSize(3);
        });
  }

  @Test
  void theLastPageByFromOmitsAListingThatHasLeftIt() {
    play(
        () -> {
          String pit = open();
          String search = "'sort': ['_id'], 'size': 20, 'from': 40";
          var last = new ArrayList<>(ids(page(pit, search)));
          ok("DELETE /jobs/_doc/" + last.remove(3));

          assertThat(ids(page(pit, search))).hasSize(19).isEqualTo(last);
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", ", 'sort': [{'n': 'desc'}]", ", 'post_filter': {'range': {'n': {'gt': 5}}}"})
  void eachListingKeepsItsPositionAsOthersLeaveAndComeBack(String order) {
    play(
        () -> {
          String pit = open();
          String search = "'query': {'match': {'title': 'nurse'}}" + order;
          List<String> atStart = ids(page(pit, search + ", 'size': 99"));
          var gone = new HashSet<String>();
          var statuses = new HashSet<Integer>();
          for (int round = 0; round < 4; round++) {
            for (int i = 0; i < 15; i++) {
              String id = atStart.get(random.nextInt(atStart.size()));
              if (gone.remove(id)) {
                ok("PUT /jobs/_doc/%s {'n': 77, 'title': 'day nurse'}".formatted(id));
              } else if (gone.add(id) && random.nextBoolean()) {
                ok("DELETE /jobs/_doc/" + id);
              } else {
                ok("PUT /jobs/_doc/%s {'n': 77, 'title': 'cook'}".formatted(id));
              }
            }
            put("new" + round);
            ok("POST /jobs/_refresh");
            for (int from = 1; from < atStart.size(); from += 2) {
              Answer page = search(pit, search + ", 'size': 2, 'from': " + from);
              var expected =
                  new ArrayList<>(atStart.subList(from, Math.min(from + 2, atStart.size())));
              statuses.add(page.status());

              if (expected.removeAll(gone) && from + 2 < atStart.size()) {
                assertThat(page.status()).as("a page with a gap").isEqualTo(409);
              } else {
                assertThat(ids(page.json())).isEqualTo(expected);
                assertThat(page.json().at("/hits/total/value").asInt()).isEqualTo(atStart.size());
              }
            }
            assertThat(ids(page(pit, search + ", 'size': 7"))).as("without from").hasSize(7);
          }
          assertThat(statuses).containsExactlyInAnyOrder(200, 409);
        });
  }

  @Test
  void itShowsAndCountsCurrentVersions() {
    play(
        () -> {
          String pit = open();
          ok("PUT /jobs/_doc/1?refresh=true {'n': 5000, 'title': 'cook'}");
          ok("PUT /jobs/_doc/new?refresh=true {'n': 9000, 'title': 'cook'}");
          JsonNode counted = page(pit, "'size': 0, 'aggs': {'most': {'max': {'field': 'n'}}}");

          assertThat(counted.at("/hits/total/value").asInt()).isEqualTo(LISTINGS);
          assertThat(counted.at("/aggregations/most/value").asInt()).isEqualTo(5000);
          assertThat(ids(page(pit, "'query': {'match': {'title': 'cook'}}"))).isEmpty();
          assertThat(page(pit, "'query': {'ids': {'values': ['1']}}").findValuesAsText("title"))
              .containsExactly("cook");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", 'all': {'global': {}}"})
  void facetsCountItsMatchesWhateverThePostFilterSays(String global) {
    play(
        () -> {
          ok("PUT /jobs/_doc/0 {'n': 1, 'title': 'cook'}");
          String pit = open();
          ok("PUT /jobs/_doc/0 {'n': 900, 'title': 'nurse'}");
          ok("PUT /jobs/_doc/1 {'n': 500, 'title': 'nurse'}");
          ok("PUT /jobs/_doc/new {'n': 1, 'title': 'nurse'}");
          ok("PUT /jobs/_doc/other?refresh=true {'n': 1, 'title': 'cook'}");
          ok("POST /jobs/_refresh");
          JsonNode counted =
              page(
                  pit,
                  "'query': {'match': {'title': 'nurse'}}, 'post_filter': {'range': {'n': {'gt': 99}}}, 'aggs': {'n': {'stats': {'field': 'n'}}%s}"
                      .formatted(global));

          assertThat(counted.at("/aggregations/n/count").asInt()).isEqualTo(LISTINGS - 1);
          assertThat(counted.at("/aggregations/n/max").asInt()).isEqualTo(500);
          assertThat(counted.at("/aggregations/all/doc_count").asInt())
              .isEqualTo(global.isEmpty() ? 0 : LISTINGS);
        });
  }

  @Test
  void aNewFieldEndsOnlyTheSearchesWhoseMeaningItChanges() {
    play(
        () -> {
          String pit = open();
          String sorted =
              "'size': 40, 'sort': [{'boost': {'order': 'desc', 'unmapped_type': 'long'}}, '_id']";
          String lacking = "'query': {'bool': {'must_not': {'exists': {'field': 'boost'}}}}";
          JsonNode first = page(pit, sorted);
          assertThat(search(pit, lacking).status()).isEqualTo(200);
          ok("PUT /jobs/_doc/new?refresh=true {'boost': 1.5}");

          assertThat(ids(page(pit, sorted + ", 'search_after': " + first.at("/hits/hits/39/sort"))))
              .hasSize(LISTINGS - 40)
              .doesNotContainAnyElementsOf(ids(first));
          assertThat(search(pit, lacking).status()).isEqualTo(404);
          assertThat(search(pit, "'sort': ['boost']").status()).isEqualTo(404);
          assertThat(search(pit, "'query': {'match': {'title': 'nurse'}}").status()).isEqualTo(200);
        });
  }

  @Test
  void newAnalyzersEndTheSearchesOfTextWhateverTheirOrder() {
    play(
        () -> {
          String pit = open();
          String words = "'query': {'match': {'title': 'Nurse'}}, 'sort': ['n', '_id']";
          String numbers = "'query': {'range': {'n': {'gte': 0}}}, 'sort': ['n', '_id']";
          page(pit, words);
          ok(
              "PUT /jobs/_mapping {'properties': {'title': {'type': 'text', 'analyzer': 'standard', 'search_analyzer': 'whitespace'}}}");
          run.pass(1);

          assertThat(search(pit, words).status()).isEqualTo(404);
          assertThat(ids(page(pit, numbers))).hasSize(10);
        });
  }

  @Test
  void aChangeOfAliasesEndsTheSearchesThatAskForThem() {
    play(
        () -> {
          ok("PUT /jobs/_alias/board");
          String pit = open();
          String named = "'query': {'term': {'_index': 'board'}}, 'sort': ['_id']";
          assertThat(ids(page(pit, named))).hasSize(10);
          ok("DELETE /jobs/_alias/board");
          run.pass(1);

          assertThat(search(pit, named).status()).isEqualTo(404);
          assertThat(ids(page(pit, "'sort': ['_id']"))).hasSize(10);
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        FUZZY,
        "{'match_phrase_prefix': {'title': {'query': 'nurs', 'max_expansions': 10}}}",
        "{'match_bool_prefix': {'title': {'query': 'nurs', 'max_expansions': 10}}}"
      })
  void aListingStaysIfItIsRespelledWithinAWordsLimit(String query) {
    play(
        () -> {
          ok("PUT /jobs/_doc/58?refresh {'title': 'nursa'}");
          String pit = open();
          ok("PUT /jobs/_doc/58?refresh {'title': 'nurse'}");
          String search = "'query': %s, 'sort': ['_id'], 'size': ".formatted(query);
          page(pit, search + 1);
          JsonNode scroll = ok("POST /jobs/_search?scroll=1m {" + search + LISTINGS / 2 + "}");
          ok("PUT /jobs/_doc/59?refresh {'title': 'nurses'}");

          assertThat(ids(page(pit, search + 99))).hasSize(LISTINGS);
          assertThat(
                  ids(ok("POST /_search/scroll {'scroll_id': " + scroll.get("_scroll_id") + "}")))
              .hasSize(LISTINGS / 2)
              .contains("59");
        });
  }

  @Test
  void soItDoesIfOnlyASynonymOfTheWordIsAtItsLimit() {
    play(
        () -> {
          ok(
              "PUT /wide {'settings': {'analysis': {'filter': {'same': {'type': 'synonym_graph', 'synonyms': ['rn, registered nurse']}}, 'analyzer': {'wide': {'tokenizer': 'standard', 'filter': ['same']}}}}, 'mappings': {'properties': {'title': {'type': 'text', 'analyzer': 'standard', 'search_analyzer': 'wide'}}}}");
          ok("PUT /wide/_doc/other {'title': 'nursea nurseb'}");
          for (String id : List.of("1", "2", "3")) {
            ok("PUT /wide/_doc/%s?refresh {'title': 'night rn'}".formatted(id));
          }
          JsonNode first =
              ok(
                  "POST /wide/_search?scroll=1m {'query': {'match_phrase_prefix': {'title': {'query': 'night rn', 'max_expansions': 2}}}, 'sort': ['_id'], 'size': 1}");
          ok("PUT /wide/_doc/2?refresh {'title': 'night registered nursez'}");
          ok("PUT /wide/_doc/3?refresh {'title': 'night rns'}");

          assertThat(ids(ok("POST /_search/scroll {'scroll_id': " + first.get("_scroll_id") + "}")))
              .containsExactly("3");
        });
  }

  @Test
  void itEndsOnlyWhenItIsDeletedOrLeftUnused() {
    play(
        () -> {
          String named = open();
          String other = open();
          String scroll = ok("POST /jobs/_search?scroll=1m&size=1").path("_scroll_id").asText();
          ok("DELETE /_search/point_in_time {'pit_id': '%s'}".formatted(named));
          assertThat(List.of(status(named), status(other), status(scroll), status("x")))
              .containsExactly(404, 200, 400, 400);

          ok("DELETE /_search/point_in_time/_all");
          assertThat(status(other)).isEqualTo(404);
          ok("POST /_search/scroll?scroll_id=" + scroll);

          String kept = open();
          ok("DELETE /_search/scroll/_all");
          put("1");
          for (int i = 0; i < 2; i++) {
            run.world.runFor(Duration.ofMinutes(4));
            assertThat(status(kept)).isEqualTo(200);
          }
          run.world.runFor(Duration.ofMinutes(8));
          assertThat(status(kept)).isEqualTo(404);
        });
  }

  @Test
  void slicesShareOutTheListingsWhateverIsEdited() {
    play(
        () -> {
          String pit = open();
          var scrolled = new ArrayList<String>();
          for (int slice = 0; slice < 3; slice++) {
            String part = "'slice': {'id': %d, 'max': 3}".formatted(slice);
            var own = new ArrayList<String>();
            JsonNode page = ok("POST /jobs/_search?scroll=1m&size=6&sort=n {" + part + "}");
            for (;
                !ids(page).isEmpty();
                page = ok("POST /_search/scroll?scroll_id=" + page.path("_scroll_id").asText())) {
              own.addAll(ids(page));
              put(String.valueOf(random.nextInt(LISTINGS)));
            }
            assertThat(own).isNotEmpty().hasSameElementsAs(ids(page(pit, "'size': 99, " + part)));
            scrolled.addAll(own);
          }

          assertThat(scrolled).hasSize(LISTINGS).doesNotHaveDuplicates();
          assertThat(
                  run.send(0, Caller.LOCAL, "POST /jobs/_search {'slice': {'id': 0, 'max': 2}}")
                      .get()
                      .status())
              .isEqualTo(400);
        });
  }

  private void restartEveryNode() {
    run.cluster.routers.forEach(RouterProcess::kill);
    run.cluster.servers.forEach(ServerProcess::kill);
    run.cluster.servers.forEach(ServerProcess::start);
    run.cluster.routers.forEach(RouterProcess::startIfDown);
    run.pass(20);
  }

  private String open() {
    return ok("POST /jobs/_search/point_in_time?keep_alive=1m").path("pit_id").asText();
  }

  private int status(String pit) {
    return run.send(1, Caller.LOCAL, "POST /_search {'pit': {'id': '%s'}}".formatted(pit))
        .get()
        .status();
  }

  private Answer search(String pit, String rest) {
    String request = "POST /_search {'pit': {'id': '%s'}, %s}".formatted(pit, rest);
    return run.send(random.nextInt(2), Caller.LOCAL, request).get();
  }

  private JsonNode page(String pit, String rest) {
    Answer answer = search(pit, rest);
    assertThat(answer.status()).as("%s", answer).isEqualTo(200);
    return answer.json();
  }

  private static List<String> ids(JsonNode page) {
    return page.findValuesAsText("_id");
  }

  private void put(String id) {
    ok(
        "PUT /jobs/_doc/%s {'n': %d, 'title': 'nurse%s'}"
            .formatted(id, random.nextInt(40), " night".repeat(random.nextInt(9))));
  }

  private void play(Runnable events) {
    new BackupScript(
            _ -> new SimCluster.Shape(3, 3, 1, 3, 3, 2),
            started -> {
              run = started;
              IntStream.range(0, LISTINGS).forEach(id -> put(String.valueOf(id)));
              events.run();
            })
        .run();
  }

  private JsonNode ok(String request) {
    return run.ok(Caller.LOCAL, request);
  }
}
