package io.evenkeel.rest.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.TestCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clauses that must change only the scores or only the matches, and fields that an index lacks. */
class ScoresAndMatchesIT {
  private final Jobs jobs = new Jobs(TestCluster.shared());

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          6 | {'bool': {'filter': {'function_score': {%s, 'min_score': 5}}}}
          6 | {'constant_score': {'boost': 0, 'filter': {'function_score': {%s, 'min_score': 5}}}}
          6 | {'bool': {'filter': {'constant_score': {'filter': {'function_score': {%s, 'min_score': 5}}}}}}
          6 | {'function_score': {%s, 'min_score': 5, 'boost': 0}}
          6 | {'bool': {'boost': 0, 'must': {'function_score': {%s, 'min_score': 5}}}}
          10 | {'function_score': {%s, 'boost_mode': 'replace', 'boost': 0}}
          """)
  void aFunctionInAFilterOrWithABoostOfZeroKeepsItsMatchesAndScoresNothing(
      int total, String query) {
    jobs.load("jobs", "", 10, i -> "{'pay': %d}".formatted(i + 1));

    JsonNode hits =
        jobs.search(
                "jobs",
                "{'query': %s}"
                    .formatted(query.formatted("'field_value_factor': {'field': 'pay'}")))
            .at("/hits/hits");

    assertThat(hits).hasSize(total).allMatch(hit -> hit.get("_score").asDouble(-1) == 0);
  }

  @ParameterizedTest
  @CsvSource({"-agency, 3", "-agen*, 3", "agency, 0", "cook -agency, 3"})
  void noListingHasAWordInAFieldThatIsUnmapped(String text, int total) {
    jobs.load("jobs", "", 3, _ -> "{'title': 'agency nurse'}");
    String body =
        "{'query': {'simple_query_string': {'query': '%s', 'fields': ['tags']}}}".formatted(text);

    assertThat(jobs.search("jobs", body).at("/hits/hits")).hasSize(total);
  }

  @ParameterizedTest
  @ValueSource(strings = {"asc", "desc"})
  void pagesOfTwoIndexesHaveEachListingOnceWhateverTheUnmappedType(String order) {
    jobs.load("east", "e", 8, i -> "{'rating': 0.%d}".formatted(i + 1));
    jobs.load("west", "a", 8, _ -> "{'title': 'nurse'}");
    String sort =
        "[{'rating': {'order': '%s', 'missing': 0, 'unmapped_type': 'long'}}, '_id']"
            .formatted(order);

    List<String> ids = new ArrayList<>();
    String after = "";
    for (int page = 0; page < 7; page++) {
      for (JsonNode hit :
          jobs.search("east,west", "{'size': 3, 'sort': %s%s}".formatted(sort, after))
              .at("/hits/hits")) {
        ids.add(hit.get("_id").asText());
        after = ", 'search_after': " + hit.get("sort");
      }
    }

    assertThat(ids).hasSize(16).doesNotHaveDuplicates();
  }
}
