package io.evenkeel.rest.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A search of several steps fits one state of the index, while a feed edits its best hits without
 * rest.
 */
class OneViewIT {
  private static final int SEARCHES = 200;
  private static final int LEAST_EDITS = 100;

  private final Jobs jobs = new Jobs(TestCluster.shared());

  @BeforeEach
  void create() {
    jobs.send(
        "PUT",
        "/jobs",
        """
        {'mappings': {'properties': {
          'title': {'type': 'text'}, 'employer': {'type': 'keyword'}, 'posted': {'type': 'long'},
          'typed': {'type': 'completion'}, 'meaning': {'type': 'knn_vector', 'dimension': 1}}}}""");
  }

  @Test
  void theNearestAreAsManyAsAskedForAndNoneIsFar() {
    jobs.load("jobs", "", 50, "{'meaning': [%d]}"::formatted);

    checkUnderEdits(
        edit ->
            List.of("{'meaning': [0.5]}", "{'meaning': [1000]}", "{'meaning': [0.5]}", "{}")
                .get(edit % 4),
        "{'query': {'knn': {'meaning': {'vector': [0], 'k': 3}}}}",
        answer ->
            assertThat(answer.findValues("meaning"))
                .hasSize(3)
                .allMatch(vector -> vector.get(0).asInt() < 3));
  }

  @Test
  void aHybridScoreIsThatOfTheVersionShown() {
    jobs.load("jobs", "", 5, i -> "{'title': 'welder%s'}".formatted(" yard".repeat(3 + i)));

    checkUnderEdits(
        edit -> "{'title': 'welder%s'}".formatted(" yard".repeat(edit % 2 * 40)),
        "{'query': {'hybrid': {'queries': [{'match': {'title': 'welder'}}]}}}",
        answer -> assertThat(answer.findValuesAsText("title")).hasSize(6).isSorted());
  }

  @Test
  void onlyTheBestHitIsRescored() {
    jobs.load("jobs", "", 5, i -> "{'title': 'welder%s'}".formatted(" yard".repeat(3 + i)));

    checkUnderEdits(
        edit -> "{'title': 'welder%s'}".formatted(" yard".repeat(edit % 2 * 40)),
        """
        {'query': {'match': {'title': 'welder'}},
         'rescore': {'window_size': 1, 'query': {'rescore_query': {'match_all': {}}}}}""",
        answer -> assertThat(answer.findValuesAsText("title")).hasSize(6).isSorted());
  }

  @Test
  void aWordStandsForATermThatSomeListingHas() {
    checkUnderEdits(
        "{'title': 'nurse%d'}"::formatted,
        "{'query': {'match_phrase_prefix': {'title': {'query': 'nur', 'max_expansions': 2}}}}",
        answer -> assertThat(answer.findValuesAsText("_id")).containsExactly("hot"));
  }

  @Test
  void noCompletionVanishes() {
    List<String> titles = List.of("Nurse", "Nursery aide", "Nutritionist");
    jobs.load(
        "jobs",
        "",
        30,
        i -> "{'typed': {'input': '%s', 'weight': %d}}".formatted(titles.get(i % 3), 9 - i % 3));

    checkUnderEdits(
        edit -> "{'typed': {'input': 'Nurse', 'weight': %d}}".formatted(10 + edit),
        "{'suggest': {'s': {'prefix': 'nu', 'completion': {'field': 'typed', 'skip_duplicates': true}}}}",
        answer ->
            assertThat(answer.at("/suggest/s/0/options").findValuesAsText("text"))
                .isEqualTo(titles));
  }

  @Test
  void aCollapsedPageHasTheNewestListingThatItsFacetCounts() {
    jobs.load("jobs", "", 50, i -> "{'employer': 'old%d', 'posted': %d}".formatted(i / 2, -1 - i));

    checkUnderEdits(
        edit -> "{'employer': 'new%d', 'posted': %d}".formatted(edit, edit),
        """
        {'sort': {'posted': 'desc'}, 'collapse': {'field': 'employer', 'inner_hits': {'name': 'more'}},
         'aggs': {'newest': {'max': {'field': 'posted'}}}}""",
        answer -> {
          String newest = String.valueOf(answer.at("/aggregations/newest/value").asLong());
          assertThat(answer.at("/hits/hits/0").findValuesAsText("posted"))
              .containsExactly(newest, newest);
        });
  }

  @Test
  void hybridPagesByFromShareOneDepthOrAreRefused() {
    jobs.load("jobs", "", 150, i -> "{'title': 'nurse%s'}".formatted(" ward".repeat(i)));
    String search =
        "{'from': %d, 'size': 20, 'query': {'hybrid': {'queries': [{'match': {'title': 'nurse'}}]%s}}}";

    assertThat(jobs.search("jobs", search.formatted(80, "")).at("/hits/hits")).hasSize(20);
    assertThat(
            jobs.search("jobs", search.formatted(100, ", 'pagination_depth': 150"))
                .at("/hits/hits"))
        .hasSize(20);
    Response deeper = jobs.reply("POST", "/jobs/_search", search.formatted(100, ""));
    assertThat(deeper.status()).isEqualTo(400);
    assertThat(deeper.json().at("/error/reason").asText()).contains("[pagination_depth]");
  }

  @Test
  void aPageIsChargedOnceHoweverManyStepsItTakes() {
    jobs.load(
        "jobs",
        "",
        3000,
        i ->
            "{'typed': {'input': 'nurse %s', 'weight': %d}}".formatted("a".repeat(1 + i / 100), i));

    JsonNode answer =
        jobs.search(
            "jobs",
            """
        {'size': 10000, 'query': {'ids': {'values': ['1']}}, 'suggest': {'s': {'prefix': 'nu',
         'completion': {'field': 'typed', 'size': 30, 'skip_duplicates': true}}}}""");

    assertThat(answer.at("/suggest/s/0/options")).hasSize(30);
  }

  @Test
  void aMultiSearchGivesBackWhatEachSearchsStepsHeld() {
    jobs.load("jobs", "", 3000, "{'meaning': [%d]}"::formatted);
    String search = "{}\n{'size': 0, 'query': {'knn': {'meaning': {'vector': [0], 'k': 3000}}}}\n";
    Request all =
        Request.ndjson(
            "/jobs/_msearch?max_concurrent_searches=2", search.replace('\'', '"').repeat(800));

    JsonNode answers = jobs.cluster().client().send(all).orThrow().json();

    assertThat(answers.findValuesAsText("status")).hasSize(800).containsOnly("200");
  }

  private void checkUnderEdits(
      IntFunction<String> source, String search, Consumer<JsonNode> check) {
    jobs.send("PUT", "/jobs/_doc/hot?refresh", source.apply(0));
    var edits = new AtomicInteger();
    var ended = new AtomicBoolean();
    var feed =
        CompletableFuture.runAsync(
            () -> {
              while (!ended.get()) {
                jobs.send("PUT", "/jobs/_doc/hot", source.apply(edits.incrementAndGet()));
              }
            },
            Thread::startVirtualThread);
    try {
      for (int i = 0; (i < SEARCHES || edits.get() < LEAST_EDITS) && !feed.isDone(); i++) {
        check.accept(jobs.search("jobs", search));
      }
    } finally {
      ended.set(true);
      feed.join();
    }
  }
}
