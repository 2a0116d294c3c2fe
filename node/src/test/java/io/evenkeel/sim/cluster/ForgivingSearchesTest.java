package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.Caller;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Patterns, lookups, sets of terms and suggestions for typing errors, on a simulated cluster. */
class ForgivingSearchesTest {
  private static final String DEFINITION =
      """
      {'settings': {'analysis': {'analyzer': {'pairs': {'tokenizer': 'standard', 'filter': ['shingle']}}}},
       'mappings': {'properties': {'title': {'type': 'text', 'analyzer': 'pairs'}, 'firm': {'type': 'keyword'},
         'skills': {'type': 'keyword'}, 'needs': {'type': 'long'}, 'typed': {'type': 'completion'}}}}""";

  private BackupScript run;

  @Test
  void aRegularExpressionFitsWholeTerms() {
    play(
        () -> {
          assertThat(matches("{'regexp': {'firm': 'b.*|ced.r'}}")).containsExactly("2", "3", "4");
          assertThat(matches("{'regexp': {'firm': {'value': 'ACM.', 'case_insensitive': true}}}"))
              .containsExactly("1", "5");
          assertThat(matches("{'regexp': {'firm': {'value': '~(acme)', 'flags': 'COMPLEMENT'}}}"))
              .containsExactly("2", "3", "4");
          assertThat(matches("{'regexp': {'firm': 'acm'}}")).isEmpty();
          assertThat(status("POST /ads/_search {'query': {'regexp': {'firm': '.*a.{40}'}}}"))
              .isEqualTo(400);
        });
  }

  @Test
  void patternsThatAreDearToBuildAreRefused() {
    play(
        () -> {
          String regexp = "{'regexp': {'firm': {'value': '%s', 'flags': 'ALL|COMPLEMENT'}}}";
          Function<String, String> reply =
              query ->
                  run.send(0, Caller.LOCAL, "POST /ads/_search {'query': " + query + "}")
                      .get()
                      .toString();
          assertThat(reply.apply(regexp.formatted("<100-999>{0,400}")))
              .contains("with its repeats written out");
          String dearButSmall = regexp.formatted("~(.*a.{10})&#");
          assertThat(matches(dearButSmall)).isEmpty();
          for (String cheap : List.of("(a*){100}", "((a|()){9}b?){9}")) {
            assertThat(reply.apply(regexp.formatted(cheap))).contains("status=200");
          }
          for (String query :
              List.of(
                  regexp.formatted("(a*){900}"),
                  regexp.formatted("((a?){40}){40}"),
                  regexp.formatted("~(.*a.{9})".repeat(41)),
                  regexp.formatted("([acegikmoqsuwy02468]?){20}".repeat(9)),
                  "{'bool': {'should': %s}}".formatted(Collections.nCopies(30, dearButSmall)))) {
            assertThat(reply.apply(query)).contains("status=400", "too much work");
          }
          assertThat(matches("{'regexp': {'firm': '([a-e]?){20}r(a?b){0,500}'}}"))
              .containsExactly("4");
        });
  }

  @Test
  void eachUseOfALookupCountsAsClausesByItsValues() {
    play(
        () -> {
          ok("PUT /users {'mappings': {'dynamic': false}}");
          ok("PUT /users/_doc/7 {'n': [%s2]}".formatted("10000000,".repeat(65_000)));
          String lookup = "{'terms': {'needs': {'index': 'users', 'id': '7', 'path': 'n'}}},";
          String uses = "{'bool': {'should': [%s{'match_none': {}}]}}";

          assertThat(matches(uses.formatted(lookup.repeat(15)))).containsExactly("1");
          assertThat(
                  status(
                      "POST /ads/_search {'query': %s}"
                          .formatted(uses.formatted(lookup.repeat(20)))))
              .isEqualTo(400);
        });
  }

  @Test
  void aSetOfTermsMustMeetEachListingsOwnNumber() {
    play(
        () -> {
          String set = "{'terms_set': {'skills': {'terms': ['a', 'b'], %s}}}";

          assertThat(matches(set.formatted("'minimum_should_match_field': 'needs'")))
              .containsExactly("1", "2");
          assertThat(
                  matches(
                      set.formatted(
                          "'minimum_should_match_script': {'source': 'params.num_terms'}")))
              .containsExactly("1", "3");
        });
  }

  @Test
  void aLookupSeesTheLastAcknowledgedWrite() {
    play(
        () -> {
          String lookup =
              "{'terms': {'firm': {'index': 'users', 'id': '%s', 'path': 'hidden.firm'}}}";
          ok("PUT /users/_doc/7 {'hidden': [{'firm': 'acme'}, {'firm': ['cedar']}]}");
          for (int repeat = 0; repeat < 4; repeat++) {
            assertThat(matches(lookup.formatted(7))).containsExactly("1", "4", "5");
          }
          ok("PUT /users/_doc/7 {'hidden.firm': 'birch'}");

          assertThat(matches(lookup.formatted(7))).containsExactly("2", "3");
          assertThat(matches(lookup.formatted(8))).isEmpty();
          assertThat(
                  ok("POST /ads/_msearch {}\n{'query': %s}\n".formatted(lookup.formatted(7)))
                      .findValuesAsText("_id"))
              .hasSize(2);
          assertThat(
                  status("POST /ads/_delete_by_query {'query': %s}".formatted(lookup.formatted(7))))
              .isEqualTo(400);
        });
  }

  @Test
  void aFuzzyCompletionPrefersWhatSharesMoreOfThePrefix() {
    play(
        () -> {
          JsonNode options =
              suggest("'prefix': 'truck', 'completion': {'field': 'typed', 'fuzzy': {}}");

          assertThat(options.findValuesAsText("text"))
              .containsExactly("truck driver", "track layer");
          assertThat(options.findValuesAsText("_score")).containsExactly("12.0", "8.0");
          assertThat(
                  suggest("'prefix': 'truck drover', 'completion': {'field': 'typed', 'fuzzy': {}}")
                      .findValuesAsText("_score"))
              .containsExactly("24.0");
          assertThat(
                  suggest(
                          "'prefix': 'nihgt', 'completion': {'field': 'typed', 'fuzzy': true, 'skip_duplicates': true}")
                      .findValuesAsText("text"))
              .containsExactly("night nurse");
          assertThat(
                  suggest("'prefix': 'light', 'completion': {'field': 'typed', 'fuzzy': true}")
                      .findValuesAsText("text"))
              .containsExactly("light purse");
        });
  }

  @Test
  void aPhraseIsCorrectedByItsNeighbours() {
    play(
        () -> {
          String phrase =
              "'text': '%s', 'phrase': {'field': 'title', 'size': 1, 'highlight': {'pre_tag': '<', 'post_tag': '>'}}";

          assertThat(suggest(phrase.formatted("treck driver")).findValuesAsText("highlighted"))
              .containsExactly("<truck> driver");
          assertThat(suggest(phrase.formatted("treck layer")).findValuesAsText("highlighted"))
              .containsExactly("<track> layer");
          assertThat(suggest(phrase.formatted("night nurse"))).isEmpty();
        });
  }

  private JsonNode suggest(String suggester) {
    return ok("POST /ads/_search {'_source': false, 'suggest': {'s': {%s}}}".formatted(suggester))
        .at("/suggest/s/0/options");
  }

  private List<String> matches(String query) {
    return ok("POST /ads/_search {'sort': '_id', 'query': %s}".formatted(query))
        .findValuesAsText("_id");
  }

  private int status(String request) {
    return run.send(0, Caller.LOCAL, request).get().status();
  }

  private void put(int id, String title, String rest) {
    ok(
        "PUT /ads/_doc/%d?refresh=true {'title': '%s', 'typed': {'input': '%2$s', 'weight': %1$d}, %s}"
            .formatted(id, title, rest));
  }

  private void play(Runnable events) {
    new BackupScript(
            _ -> new SimCluster.Shape(3, 3, 1, 3, 3, 2),
            started -> {
              run = started;
              ok("PUT /ads " + DEFINITION);
              put(1, "night nurse", "'firm': 'acme', 'skills': ['a', 'b'], 'needs': 2");
              put(2, "night nurse", "'firm': 'birch', 'skills': ['a', 'c'], 'needs': 0");
              put(3, "truck driver", "'firm': 'birch', 'skills': ['a', 'b', 'c'], 'needs': 3");
              put(4, "track layer", "'firm': 'cedar', 'skills': ['a']");
              put(5, "light purse", "'firm': 'acme', 'skills': ['c'], 'needs': 0");
              run.world.runFor(Duration.ofSeconds(5));
              events.run();
            })
        .run();
  }

  private JsonNode ok(String request) {
    return run.ok(Caller.LOCAL, request);
  }
}
