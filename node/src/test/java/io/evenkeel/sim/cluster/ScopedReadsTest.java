package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Caller;
import io.evenkeel.http.SimHttp.Answer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No search, scroll or task tells a scoped user of anything outside its scope. */
class ScopedReadsTest extends TwoEmployers {
  private static final String FAILS_ON_ANOTHERS =
      "{'bool': {'filter': [{'ids': {'values': ['b1']}}, {'script': {'script': '1 / (doc.bid.value + 1) > 0'}}]}}";

  private static final String SEARCHES =
      """
      {}
      {'query': {'match': {'title': 'night nurse'}}, 'explain': true, 'highlight': {'fields': {'*': {}}}}
      {'query': {'bool': {'must_not': {'term': {'employer': 'acme'}}}}}
      {'query': {'ids': {'values': ['a1', 'b1']}}, 'fields': ['*'], 'docvalue_fields': ['*']}
      {'query': {'match': {'notes': 'secret1'}}}
      {'query': {'match': {'all': 'secret1'}}}
      {'query': {'term': {'notes.raw': {'value': 'secret1', '_name': 'n'}}}}
      {'query': {'range': {'pay.secret': {'gte': 2}}}}
      {'query': {'exists': {'field': 'note*'}}}
      {'query': {'exists': {'field': 'pay'}}, '_source': ['notes', 'pay.*']}
      {'_source': ['pay.secret', 'shifts.sec*']}
      {'query': {'query_string': {'query': 'secret1 OR *:secret2 OR notes:secret3'}}}
      {'query': {'simple_query_string': {'query': 'secret*'}}}
      {'query': {'multi_match': {'query': 'secret1 nurse', 'fields': ['*'], 'lenient': true}}}
      {'query': {'nested': {'path': 'shifts', 'query': {'term': {'shifts.secret': 's1'}}}}}
      {'query': {'nested': {'path': 'shifts', 'query': {'match_all': {}}, 'inner_hits': {'fields': ['*']}}}}
      {'query': {'match_phrase_prefix': {'title': {'query': 'nurs', 'max_expansions': 1}}}, 'explain': true}
      {'query': {'fuzzy': {'title': {'value': 'nursa', 'max_expansions': 1}}}, 'explain': true}
      {'query': {'more_like_this': {'fields': ['title', 'notes'], 'like': [{'_id': 'b1'}], 'min_term_freq': 1, 'min_doc_freq': 1}}}
      {'query': {'more_like_this': {'fields': ['title', 'notes'], 'like': [{'_id': 'a1'}], 'min_term_freq': 1, 'min_doc_freq': 1}}, 'explain': true}
      {'query': {'more_like_this': {'fields': ['title'], 'like': 'nurse', 'min_term_freq': 1, 'min_doc_freq': 6}}}
      {'query': {'knn': {'near': {'vector': [0, 0], 'k': 2}}}}
      {'query': {'hybrid': {'queries': [{'match': {'title': 'nurse'}}, {'range': {'bid': {'gte': 2}}}]}}}
      {'query': {'match': {'title': 'nurse'}}, 'rescore': {'window_size': 2, 'query': {'rescore_query': {'term': {'city': 'c1'}}}}}
      {'query': {'function_score': {'field_value_factor': {'field': 'bid'}}}}
      {'query': {'function_score': {'field_value_factor': {'field': 'bid'}}}, 'min_score': 2}
      {'query': {'bool': {'filter': {'function_score': {'field_value_factor': {'field': 'bid'}, 'min_score': 2}}}}}
      {'query': {'bool': {'must_not': {'function_score': {'field_value_factor': {'field': 'bid'}, 'min_score': 2}}}}}
      {'query': {'function_score': {'query': {'ids': {'values': ['b1']}}, 'field_value_factor': {'field': 'bid'}, 'min_score': 2}}}
      {'aggs': {'g': {'global': {}, 'aggs': {'f': {'filter': {'function_score': {'field_value_factor': {'field': 'bid'}, 'min_score': 2}}}}}}}
      {'query': {'function_score': {'field_value_factor': {'field': 'pay.secret', 'missing': 1}}}}
      {'query': {'script': {'script': 'doc[`pay.secret`].value > 1'}}}
      {'query': {'script': {'script': 'doc[`tier`].size() > 0'}}}
      {'query': {'script': {'script': '1 / (doc[`bid`].value + 1) >= 0'}}}
      {'query': {'bool': {'must_not': {'script': {'script': '1 / (doc[`bid`].value + 1) > 0'}}}}}
      {'query': {'bool': {'filter': [{'ids': {'values': ['b1']}}, {'script': {'script': '1 / (doc[`bid`].value + 1) > 0'}}]}}}
      {'query': {'bool': {'should': [{'term': {'city': 'c0'}}, {'script': {'script': '1 / (doc[`bid`].value + 1) > 0'}}]}}}
      {'query': {'nested': {'path': 'shifts', 'query': {'script': {'script': '1 / (doc[`shifts.day`].value == `b` ? 0 : 1) > 0'}}}}}
      {'query': {'script_score': {'query': {'match_all': {}}, 'script': 'doc[`bid`].value', 'min_score': 2}}}
      {'aggs': {'g': {'global': {}, 'aggs': {'f': {'filter': {'script': {'script': '1 / (doc[`bid`].value + 1) > 0'}}}}}}}
      {'post_filter': {'script': {'script': '1 / (doc[`bid`].value + 1) >= 0'}}}
      {'sort': {'_script': {'type': 'number', 'script': '10 / (doc[`bid`].value + 1)'}}}
      {'sort': {'_script': {'type': 'number', 'script': 'doc[`pay.secret`].value'}}}
      {'query': {'bool': {'should': [FAILS, {'ids': {'values': ['a1']}}]}}}
      {'query': {'dis_max': {'queries': [FAILS, {'ids': {'values': ['a1']}}]}}}
      {'query': {'bool': {'must_not': FAILS}}}
      {'query': {'function_score': {'query': FAILS, 'weight': 2}}}
      {'query': {'function_score': {'functions': [{'filter': FAILS, 'weight': 2}], 'min_score': 2}}}
      {'query': {'bool': {'must': {'match_all': {}}, 'should': FAILS}}}
      {'query': {'boosting': {'positive': {'match_all': {}}, 'negative': FAILS, 'negative_boost': 0.5}}}
      {'query': {'knn': {'near': {'vector': [0, 0], 'k': 2, 'filter': FAILS}}}}
      {'aggs': {'g': {'global': {}, 'aggs': {'f': {'filter': FAILS}}}}}
      {'sort': ['pay.secret']}
      {'sort': [{'tier': {'unmapped_type': 'keyword'}}, 'bid']}
      {'collapse': {'field': 'city', 'inner_hits': {'name': 'i', 'sort': ['bid']}}, 'sort': ['bid']}
      {'collapse': {'field': 'tier'}}
      {'query': {'regexp': {'notes': 'secret.*'}}}
      {'query': {'terms': {'city': {'index': '@', 'id': 'b1', 'path': 'city'}}}}
      {'query': {'terms': {'bid': {'index': '@', 'id': 'a1', 'path': 'pay.secret'}}}}
      {'query': {'terms_set': {'city': {'terms': ['c1'], 'minimum_should_match_field': 'pay.secret'}}}}
      {'suggest': {'s': {'prefix': 'nur', 'completion': {'field': 'title.typed', 'fuzzy': {'fuzziness': 2}}}}}
      {'suggest': {'s': {'text': 'night nursi', 'phrase': {'field': 'title'}}}}
      {'sort': {'_script': {'type': 'string', 'script': 'doc.tier.value'}}}
      {'query': {'script': {'script': '10 / (doc.employer.value.length() - 5) < 0'}}}
      {'query': {'script_score': {'query': {'match_all': {}}, 'script': 'doc.notes.size()'}}}
      {'aggs': {'t': {'terms': {'field': 'tier'}}, 's': {'sum': {'field': 'pay.secret'}}}}
      {'aggs': {'t': {'terms': {'field': 'city', 'min_doc_count': 0}}}, 'query': {'term': {'city': 'c1'}}}
      {'aggs': {'n': {'nested': {'path': 'shifts'}, 'aggs': {'t': {'terms': {'field': 'shifts.day', 'min_doc_count': 0}}}}}, 'query': {'ids': {'values': ['a1']}}}
      {'aggs': {'g': {'global': {}, 'aggs': {'t': {'terms': {'field': 'employer'}}, 'h': {'top_hits': {'sort': ['bid']}}}}}, 'query': {'match_none': {}}}
      {'aggs': {'f': {'filter': {'match_all': {}}, 'aggs': {'g': {'global': {}}}}}}
      {'aggs': {'t': {'terms': {'field': 'city', 'order': {'m': 'desc'}}, 'aggs': {'m': {'max': {'field': 'bid'}}}}}}
      {'aggs': {'c': {'composite': {'sources': [{'e': {'terms': {'field': 'employer'}}}]}}, 'n': {'cardinality': {'field': 'city'}}}}
      {'suggest': {'s': {'text': 'nursa', 'term': {'field': 'title', 'suggest_mode': 'always'}}}}
      {'suggest': {'s': {'text': 'secret', 'term': {'field': 'notes'}}}}
      {'suggest': {'s': {'prefix': 'n', 'completion': {'field': 'title.typed'}}}}
      {'suggest': {'s': {'prefix': 'n', 'completion': {'field': 'hint', 'contexts': {'t': ['gold']}}}}}
      """
          .replace("FAILS", FAILS_ON_ANOTHERS);

  private Caller searcher = ACME;

  @Test
  void noReadTellsOfOthersListingsOrHiddenFields() {
    play(
        () -> {
          SEARCHES.lines().forEach(body -> same("POST /@/_search " + body));
          List.of(
                  "GET /@/_count",
                  "GET /@/_search?q=secret1",
                  "GET /@/_doc/a1",
                  "GET /@/_doc/b1",
                  "GET /@/_doc/b1?version=9",
                  "HEAD /@/_doc/b1",
                  "GET /@/_source/a1?_source_includes=notes,pay",
                  "GET /@/_source/b1",
                  "POST /@/_mget?deleted=true {'ids': ['a1', 'b1', 'gone']}",
                  "POST /@/_explain/a1?_source=true {'query': {'match': {'title': 'nurse'}}}",
                  "POST /@/_explain/b1 {'query': {'match_all': {}}}",
                  "POST /_msearch {'index': '@'}\n{'size': 100}\n",
                  "POST /@/_analyze {'field': 'notes.raw', 'text': 'A B'}",
                  "GET /@/_mapping",
                  "GET /@/_field_caps?fields=*",
                  "GET /_resolve/index/@,oth*",
                  "GET /@/_alias")
              .forEach(this::same);
          assertThat(ok(ACME, "GET /mixed/_count").path("count").asInt()).isEqualTo(4);
          // An id grants nothing, whoever has made it.
          String pit = "POST /_search {'pit': {'id': %s}, 'size': 99}";
          String open = "POST /%s/_search/point_in_time?keep_alive=1m";
          JsonNode fixed =
              ok(ACME, pit.formatted(ok(Caller.LOCAL, open.formatted("mixed")).get("pit_id")));
          assertThat(fixed.path("hits").toString())
              .contains("a4")
              .doesNotContain("birch", "secret");
          JsonNode foreign = ok(Caller.LOCAL, open.formatted("jobs")).get("pit_id");
          assertThat(send(0, ACME, pit.formatted(foreign)).get().status()).isEqualTo(404);
          assertThat(ok(ACME, "GET /_count").path("count").asInt()).isEqualTo(8);
        });
  }

  /** A dear filter must still come before whatever can fail on a listing's values. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'bool': {'must_not': {'term': {'employer': 'birch'}}}}",
        "{'match_phrase': {'title': {'query': 'night nurse', 'slop': 1}}}",
        "{'wildcard': {'employer': '*cm*'}}",
        "{'range': {'bid': {'gt': 0}}}",
        "{'nested': {'path': 'shifts', 'query': {'prefix': {'shifts.day': 'd'}}}}",
        "{'function_score': {'query': {'term': {'employer': 'acme'}}, 'weight': 2, 'min_score': 1}}",
        "{'bool': {'should': [{'wildcard': {'employer': '*cm*'}}, {'match_phrase': {'title': {'query': 'night nurse', 'slop': 1}}}]}}"
      })
  void norUnderAnyKindOfFilter(String filter) {
    searcher = user(filter, HIDDEN, "mixed", "alone");
    play(() -> SEARCHES.lines().forEach(body -> same("POST /@/_search " + body)));
  }

  @Test
  void whatAUserBeganShowsNothingThatItsNewScopeHides() {
    Caller wide = user(null, List.of(), "mixed");
    play(
        () -> {
          String scroll =
              ok(wide, "GET /mixed/_search?scroll=1m&size=3").path("_scroll_id").asText();
          String pit =
              ok(wide, "POST /mixed/_search/point_in_time?keep_alive=1m").path("pit_id").asText();
          String cursor = ok(wide, "GET /mixed/_export?size=1").path("next").asText();
          String task =
              ok(wide, "POST /mixed/_update_by_query?wait_for_completion=false")
                  .path("task")
                  .asText();
          assertThat(ok(wide, "GET /_tasks/" + task).at("/task/description").asText())
              .isEqualTo("[acme] update-by-query [mixed]");

          assertThat(
                  List.of(
                      ok(ACME, "POST /_search/scroll {'scroll_id': '%s'}".formatted(scroll)),
                      ok(ACME, "POST /_search {'pit': {'id': '%s'}}".formatted(pit))))
              .allSatisfy(
                  page ->
                      assertThat(page.toString())
                          .contains("acme")
                          .doesNotContain("secret", "birch"));
          refused(ACME, "GET /mixed/_export?cursor=" + cursor);
          assertThat(send(0, ACME, "GET /_tasks/" + task).get().status()).isEqualTo(404);
        });
  }

  @Test
  void anothersScrollOrTaskGivesNothingAway() {
    play(
        () -> {
          String next = "POST /_search/scroll {'scroll_id': '%s'}";
          String id =
              ok(Caller.LOCAL, "GET /mixed/_search?scroll=1m&size=1").path("_scroll_id").asText();
          ok(ACME, "DELETE /_search/scroll/_all");
          assertThat(ok(ACME, next.formatted(id)).toString())
              .contains("acme")
              .doesNotContain("secret", "birch");
          ok(Caller.LOCAL, next.formatted(id));
          id = ok(Caller.LOCAL, "GET /jobs/_search?scroll=1m&size=1").path("_scroll_id").asText();
          assertThat(send(0, ACME, next.formatted(id)).get().status()).isEqualTo(404);

          var seen = new ArrayList<String>();
          JsonNode page = ok(ACME, "GET /mixed/_search?scroll=1m&size=1&sort=bid");
          ok(Caller.LOCAL, "POST /mixed/_update/a3?refresh=true {'doc': {'employer': 'birch'}}");
          for (;
              !page.at("/hits/hits").isEmpty();
              page = ok(ACME, next.formatted(page.path("_scroll_id").asText()))) {
            seen.addAll(page.findValuesAsText("_id"));
          }
          assertThat(seen).containsExactly("a1", "a2", "a4");

          String slow =
              "POST /mixed/_update_by_query?wait_for_completion=false&scroll_size=1&requests_per_second=0.1";
          String others = ok(Caller.LOCAL, slow).path("task").asText();
          String own = ok(ACME, slow + "&conflicts=proceed").path("task").asText();
          assertThat(ok(ACME, "GET /_tasks?group_by=parents").path("tasks").fieldNames())
              .toIterable()
              .containsExactly(own);
          assertThat(send(0, ACME, "GET /_tasks/" + others).get().status()).isEqualTo(404);
          ok(ACME, "POST /_tasks/_cancel");
          assertThat(ok(Caller.LOCAL, "GET /_tasks/" + others).at("/task/cancelled").asBoolean())
              .isFalse();
          ok(Caller.LOCAL, "POST /_tasks/_cancel");
        });
  }

  private void same(String request) {
    for (int i = 0; i < 3; i++) { // So that any cache has the admin's plan and answer.
      var _ = send(0, Caller.LOCAL, request.replace("@", "mixed")).get();
    }
    assertThat(seen(request, "mixed")).as(request).isEqualTo(seen(request, "alone"));
  }

  private String seen(String request, String index) {
    Answer answer = send(0, searcher, request.replace("@", index)).get();
    for (String varying : List.of("took", "_seq_no")) {
      answer.json().findParents(varying).forEach(parent -> ((ObjectNode) parent).remove(varying));
    }
    return answer.toString().replace(index, "@");
  }
}
