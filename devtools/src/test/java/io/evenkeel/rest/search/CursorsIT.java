package io.evenkeel.rest.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.TestCluster;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cursors, when the pages' requests, the time or the set of matches differ. */
class CursorsIT {
  private static final int LISTINGS = 60;

  private final Jobs jobs = new Jobs(TestCluster.shared());

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'aggs': {'remote': {'filter': {'term': {'remote': true}}}}",
        "'aggs': {'kinds': {'filters': {'filters': [{'match': {'title': 'night'}}]}}}",
        "'suggest': {'spelling': {'text': 'nihgt', 'term': {'field': 'title'}}}"
      })
  void onlyOnePageNeedHaveAFacetOrASuggester(String extra) {
    jobs.load("jobs", "", 10, _ -> "{'title': 'night nurse', 'remote': true}");
    String plain = "{'size': 3, 'sort': ['_score', '_id'], 'query': {'match_all': {}}%s}";

    JsonNode first = jobs.search("jobs", plain.formatted(", " + extra));
    JsonNode second = jobs.search("jobs", plain.formatted(after(first)));
    JsonNode third = jobs.search("jobs", plain.formatted(after(second) + ", " + extra));

    assertThat(ids(second)).containsExactly("3", "4", "5");
    assertThat(ids(third)).containsExactly("6", "7", "8");
  }

  @Test
  void aClockThatDecidesMatchesIsNotRoundedUp() {
    jobs.load(
        "east",
        "",
        1,
        _ -> "{'title': 'nurse', 'posted': '%s'}".formatted(Instant.now().plusSeconds(30)));
    String search =
        """
        {'sort': ['_score', '_id'], %s 'query': {'bool': {'must': {'match_all': {}},
          'should': {'range': {'posted': {'gt': 'now'%s}}}}}}""";

    assertThat(ids(jobs.search("east", search.formatted("'min_score': 1.5,", "")))).hasSize(1);
    assertThat(jobs.search("east", search.formatted("", ", '_name': 'open'")).toString())
        .contains("[\"open\"]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'exp': {'posted': {'origin': 'now', 'scale': '1h'}}",
        "'linear': {'posted': {'scale': '1h'}}",
        "'random_score': {}"
      })
  void scoresThatReadTheClockStayAsOnTheFirstPage(String function) {
    Instant now = Instant.now();
    for (String index : List.of("east", "west")) {
      jobs.load(
          index,
          index,
          LISTINGS,
          i -> "{'title': 'nurse', 'posted': '%s'}".formatted(now.minusSeconds(3000L * (i / 15))));
    }
    String search =
        "{'size': 7, 'sort': ['_score', '_id'], 'query': {'function_score': {'query': %s, %s}}%s}";

    for (String query : List.of("{'match_all': {}}", "{'match': {'title': 'nurse'}}")) {
      for (String target : List.of("east", "east,west")) {
        int matches = LISTINGS * target.split(",", -1).length;
        var ids = new ArrayList<String>();
        JsonNode page = jobs.search(target, search.formatted(query, function, ""));
        while (ids.addAll(ids(page)) && ids.size() <= matches) {
          page = jobs.search(target, search.formatted(query, function, after(page)));
        }
        assertThat(ids).doesNotHaveDuplicates().hasSize(matches);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'function_score': {'random_score': {}}}, 'min_score': 0.5",
        "{'function_score': {'random_score': {}, 'min_score': 0.5}}",
        """
        {'function_score': {'min_score': 0.5, 'functions': [
          {'filter': {'range': {'posted': {'lt': 'now'}}}, 'random_score': {}}]}}"""
      })
  void aMinScoreCutsTheRandomScoresThatTheHitsShow(String query) {
    jobs.load("east", "", 200, _ -> "{'posted': '2020-01-01T00:00:00Z'}");

    JsonNode page =
        jobs.search(
            "east", "{'size': 200, 'sort': ['_score', '_id'], 'query': %s}".formatted(query));

    assertThat(page.findValues("_score")).isNotEmpty().allMatch(score -> score.asDouble() >= 0.5);
  }

  @Test
  void anyNumberOfScrollIdsCanBeCleared() {
    String ids = String.join(",", Collections.nCopies(1000, "'" + "x".repeat(15_000) + "'"));

    JsonNode reply = jobs.send("DELETE", "/_search/scroll", "{'scroll_id': [" + ids + "]}");

    assertThat(reply.get("succeeded").asBoolean()).isTrue();
  }

  private static List<String> ids(JsonNode page) {
    return page.at("/hits/hits").findValuesAsText("_id");
  }

  private static String after(JsonNode page) {
    return ", 'search_after': " + page.findValues("sort").getLast();
  }
}
