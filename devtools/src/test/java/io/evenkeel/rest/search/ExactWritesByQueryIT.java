package io.evenkeel.rest.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write by query takes exactly the listings that match, or is refused. */
class ExactWritesByQueryIT {
  private final Jobs jobs = new Jobs(TestCluster.shared());

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'more_like_this': {'fields': ['title'], 'like': 'nurse'}}",
        "{'function_score': {'query': {'match': {'title': 'nurse'}}, 'min_score': 9}}",
        "{'function_score': {'query': {'match_phrase_prefix': {'title': 'n'}}, 'min_score': 9}}",
        "{'fuzzy': {'title': 'LONG'}}",
        "{'range': {'pay': {'gt': 1, 'include_lower': true}}}"
      })
  void everyWriteRefusesAQueryThatIsNotExact(String inexact) {
    jobs.load("jobs", "", 3, _ -> "{'title': 'nurse', 'pay': 1}");
    String query =
        "'query': {'bool': {'must_not': %s}}".formatted(inexact.replace("LONG", "n".repeat(101)));
    String copy = "{'source': {'index': 'jobs', %s}, 'dest': {'index': 'copy'}}".formatted(query);

    assertThat(jobs.reply("POST", "/jobs/_delete_by_query", "{" + query + "}").status())
        .isEqualTo(400);
    assertThat(jobs.reply("POST", "/jobs/_update_by_query", "{" + query + "}").status())
        .isEqualTo(400);
    assertThat(jobs.reply("POST", "/_reindex", copy).status()).isEqualTo(400);
    assertThat(jobs.reply("POST", "/jobs/_search?scroll=1m", "{" + query + "}").status())
        .isEqualTo(200);
    assertThat(left()).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          /jobs/_delete_by_query | {'query': {'match_all': {}}, 'size': 0}
          /jobs/_delete_by_query?scroll_size=5 | {'query': {'match_all': {}}, 'size': 0}
          /jobs/_delete_by_query?scroll_size=0 | {'query': {'match_all': {}}}
          /jobs/_delete_by_query?q=* | {'query': {'term': {'pay': 1}}}
          /_reindex | {'source': {'index': 'jobs', 'size': 0}, 'dest': {'index': 'copy'}}
          /_reindex | {'source': {'index': ['jobs', null]}, 'dest': {'index': 'copy'}}
          /_aliases | {'actions': [{'add': {'index': 'jobs', 'alias': 'board', 'filter': null}}]}
          """)
  void aSlipIsRefused(String path, String body) {
    jobs.load("jobs", "", 3, i -> "{'pay': %d}".formatted(i));

    assertThat(jobs.reply("POST", path, body).status()).isEqualTo(400);
    assertThat(left()).hasSize(3);
  }

  @Test
  void aMinScoreOnAListingsOwnValuesIsTaken() {
    jobs.load("jobs", "", 4, i -> "{'title': 'nurse', 'pay': %d}".formatted(i));

    assertThat(
            keepOnly(
                "{'function_score': {'query': {'match': {'title': 'nurse'}}, 'field_value_factor': {'field': 'pay'}, 'boost_mode': 'replace', 'min_score': 2}}"))
        .containsExactly("2", "3");
  }

  @Test
  void similarListingsAreFoundByWordsThatTheStatisticsLack() {
    jobs.load("jobs", "", 12_000, _ -> "{'title': 'welder'}");
    assertThat(ids("{'match': {'title': 'nurse'}}")).isEmpty();
    jobs.load("jobs", "", 9, i -> i < 5 ? "{'title': 'nurse'}" : "{'title': 'cook'}");

    // Four cooks are one too few for the default min_doc_freq.
    assertThat(
            ids(
                "{'more_like_this': {'fields': ['title'], 'like': 'nurse cook', 'min_term_freq': 1}}"))
        .containsExactly("0", "1", "2", "3", "4");
  }

  @Test
  void similarNestedObjectsAreCounted() {
    map("{'type': 'nested'}");
    jobs.load("jobs", "", 3, _ -> "{'f': [{'title': 'nurse'}, {'title': 'nurse'}]}");

    assertThat(
            ids(
                "{'nested': {'path': 'f', 'query': {'more_like_this': {'fields': ['f.title'], 'like': 'nurse nurse'}}}}"))
        .hasSize(3);
  }

  @Test
  void aCompletionWithoutLettersExists() {
    map("{'type': 'completion'}");
    jobs.load("jobs", "", 4, List.of("{'f': 'Nurse'}", "{'f': '78701'}", "{'f': ''}", "{}")::get);

    assertThat(keepOnly("{'exists': {'field': 'f'}}")).containsExactly("0", "1", "2");
    assertThat(ids("{'exists': {'field': 'f'}}")).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'top_left': 'gc', 'bottom_right': 'gc'",
        "'top_right': {'geohash': 'gc'}, 'bottom_left': 'gc'"
      })
  void aBoxOfGeohashesHoldsTheirWholeCells(String corners) {
    map("{'type': 'geo_point'}");
    jobs.load(
        "jobs", "", 3, List.of("{'f': '51.5,-0.1'}", "{'f': '51.5,0.1'}", "{'f': '56.3,-3'}")::get);

    assertThat(keepOnly("{'geo_bounding_box': {'f': {%s}}}".formatted(corners)))
        .containsExactly("0");
  }

  @ParameterizedTest
  @CsvSource({
    "l2, 1, 0, 6.25e-12",
    "cosinesimil, 1, 0, 3.1e-12",
    "innerproduct, 0, -1e-6, 2.5e-12"
  })
  void vectorsThatScoreTheSameAreToldApart(String space, String x, String y, String radius) {
    map("{'type': 'knn_vector', 'dimension': 2, 'space_type': '%s'}".formatted(space));
    jobs.load("jobs", "", 50, i -> "{'f': [1, %de-6]}".formatted(i));
    String knn = "{'knn': {'f': {'vector': [%s, %s], ".formatted(x, y);

    assertThat(ids(knn + "'k': 5}}}")).containsExactly("0", "1", "2", "3", "4");
    assertThat(keepOnly(knn + "'max_distance': " + radius + "}}}")).containsExactly("0", "1", "2");
  }

  private void map(String field) {
    jobs.send("PUT", "/jobs", "{'mappings': {'properties': {'f': %s}}}".formatted(field));
  }

  private List<String> keepOnly(String query) {
    jobs.send(
        "POST", "/jobs/_delete_by_query", "{'query': {'bool': {'must_not': %s}}}".formatted(query));
    return left();
  }

  private List<String> left() {
    jobs.send("POST", "/jobs/_refresh", "");
    return ids("{'match_all': {}}");
  }

  private List<String> ids(String query) {
    return jobs.search("jobs", "{'size': 100, 'query': %s}".formatted(query))
        .at("/hits/hits")
        .valueStream()
        .map(hit -> hit.get("_id").asText())
        .sorted()
        .toList();
  }
}
