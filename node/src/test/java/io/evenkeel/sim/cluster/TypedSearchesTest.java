package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.Caller;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a search box sends finds what it finds in OpenSearch. */
class TypedSearchesTest {
  @Test
  void aFieldForTypeAheadMayStateThatItHasNoDocValues() {
    play(
        run -> {
          String body =
              "{'mappings': {'properties': {'title': {'type': 'search_as_you_type', 'max_shingle_size': 3%s}}}}";
          run.ok("PUT", "/plain", body.formatted(""));

          assertThat(run.send("PUT", "/shown", body.formatted(", 'doc_values': false")).status())
              .as("the mapping as it is shown")
              .isEqualTo(200);
        });
  }

  @Test
  void aStopWordThatWasTypedFavoursTitlesWithOneThere() {
    play(
        run -> {
          fill(
              run,
              "",
              "'type': 'search_as_you_type', 'analyzer': 'english'",
              "Head of Sales",
              "Head Gardener",
              "Baker");

          JsonNode hits =
              search(
                      run,
                      """
                      'query': {'multi_match': {'query': 'head of ', 'type': 'bool_prefix',
                        'fields': ['title', 'title._2gram', 'title._3gram']}}""")
                  .at("/hits/hits");

          assertThat(hits.findValuesAsText("title"))
              .containsExactlyInAnyOrder("Head of Sales", "Head Gardener");
          assertThat(scoreOf(hits, "Head of Sales"))
              .as("the title with the typed words")
              .isGreaterThan(1.2 * scoreOf(hits, "Head Gardener"));
        });
  }

  private static double scoreOf(JsonNode hits, String title) {
    return hits.valueStream()
        .filter(hit -> hit.at("/_source/title").asText().equals(title))
        .mapToDouble(hit -> hit.path("_score").asDouble())
        .sum();
  }

  @Test
  void anUnfinishedWordIsNotTakenForAPlural() {
    play(
        run -> {
          fill(run, "", "'type': 'text', 'analyzer': 'jobs'", "Youth Mentor", "Store Manager");
          String typed = "'query': {'match_phrase_prefix': {'title': '%s'}}";
          assertThat(titles(run, typed.formatted("ment"))).containsExactly("Youth Mentor");

          assertThat(titles(run, typed.formatted("men")))
              .as("the titles that begin so")
              .contains("Youth Mentor");
        });
  }

  @Test
  void inEveryKindOfPrefixQueryItMayAlsoBeOne() {
    play(
        run -> {
          fill(
              run,
              "",
              "'type': 'search_as_you_type', 'analyzer': 'jobs'",
              "Site Mentor",
              "Site Manager",
              "Site Man");
          for (String query :
              List.of(
                  "'match_phrase_prefix': {'title': 'site men'}",
                  "'match_bool_prefix': {'title': {'query': 'site men', 'operator': 'and'}}",
                  "'multi_match': {'query': 'site men', 'type': 'bool_prefix', 'fields': 'title._2gram'}",
                  "'simple_query_string': {'query': 'men*', 'analyze_wildcard': true, 'fields': 'title'}")) {
            assertThat(titles(run, "'query': {" + query + "}"))
                .as(query)
                .containsExactlyInAnyOrder("Site Mentor", "Site Man");
          }
        });
  }

  @Test
  void aSuggestedPhraseHasEachWordOnceAndNoFiller() {
    play(
        run -> {
          fill(
              run,
              "'analysis': {'analyzer': {'paired': {'tokenizer': 'standard', 'filter': ['lowercase', 'stop', 'shingle']}}}",
              "'type': 'text', 'analyzer': 'paired'",
              "Teacher of Music",
              "Pastry Chef",
              "Teacher Trainer");
          assertThat(suggestion(run, "pastri chef")).isEqualTo("pastry chef");

          assertThat(suggestion(run, "teachr of music"))
              .as("the best suggestion")
              .isIn("teacher music", "teacher of music");
        });
  }

  private static String suggestion(BackupScript run, String typed) {
    return search(
            run, "'suggest': {'s': {'text': '%s', 'phrase': {'field': 'title'}}}".formatted(typed))
        .at("/suggest/s/0/options/0/text")
        .asText();
  }

  @Test
  void aPatternOfNamesTakesInRangeFields() {
    play(
        run -> {
          run.ok(
              "PUT",
              "/new",
              "{'mappings': {'properties': {'pay_band': {'type': 'integer_range'}}}}");
          run.ok(
              Caller.LOCAL,
              "PUT /new/_doc/1?refresh {'title': 'Vet', 'pay_band': {'gte': 40, 'lte': 55}}");
          run.ok(Caller.LOCAL, "PUT /new/_doc/2?refresh {'title': 'Cook', 'pay_flat': 35}");
          String query = "'query': {'query_string': {'query': '%s:>30'}}";
          assertThat(titles(run, query.formatted("pay_band"))).containsExactly("Vet");

          List<String> found = titles(run, query.formatted("pay_\\\\*"));

          assertThat(found).contains("Cook");
          assertThat(found).as("the hits by a pattern").containsExactlyInAnyOrder("Cook", "Vet");
          for (String type : List.of("query_string", "simple_query_string", "multi_match")) {
            for (String text : List.of("50", "vet", "vet*", "vet~1", "v?t vet", "\\\"vet\\\"")) {
              assertThat(titles(run, "'query': {'%s': {'query': '%s'}}".formatted(type, text)))
                  .as("%s in all fields by %s", text, type)
                  .containsExactly("Vet");
            }
          }
        });
  }

  @Test
  void anOpenEndOfIntsIsTheLargestIntAndARangeExistsThoughItIsNotIndexed() {
    play(
        run -> {
          run.ok(
              "PUT",
              "/new",
              "{'mappings': {'properties': {'pay': {'type': 'integer_range'}, 'age': {'type': 'long_range', 'index': false}}}}");
          run.ok(
              Caller.LOCAL,
              "PUT /new/_doc/1 {'title': 'Vet', 'pay': {'gte': 10}, 'age': {'gte': 18}}");
          run.ok(
              Caller.LOCAL,
              "PUT /new/_doc/2?refresh {'title': 'Cook', 'pay': {'gte': 10, 'lte': 2147483647}}");
          run.ok("POST", "/new/_refresh", "");

          for (String span :
              List.of(
                  "'lte': 2147483647, 'relation': 'within'", "'gte': 20, 'relation': 'contains'")) {
            assertThat(titles(run, "'query': {'range': {'pay': {" + span + "}}}"))
                .as(span)
                .containsExactlyInAnyOrder("Vet", "Cook");
          }
          assertThat(titles(run, "'query': {'exists': {'field': 'age'}}")).containsExactly("Vet");
        });
  }

  private static void fill(BackupScript run, String settings, String mapping, String... titles) {
    run.ok(
        "PUT",
        "/new",
        "{'settings': {%s}, 'mappings': {'properties': {'title': {%s}}}}"
            .formatted(settings, mapping));
    for (String title : titles) {
      run.ok(Caller.LOCAL, "POST /new/_doc {'title': '" + title + "'}");
    }
    run.ok("POST", "/new/_refresh", "");
  }

  private static List<String> titles(BackupScript run, String body) {
    return search(run, body).findValuesAsText("title");
  }

  private static JsonNode search(BackupScript run, String body) {
    return run.ok("POST", "/new/_search", "{" + body + "}");
  }
}
