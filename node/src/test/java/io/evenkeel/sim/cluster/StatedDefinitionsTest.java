package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Templates and aliases mean what they say. */
class StatedDefinitionsTest {
  /** It holds {@code {"ids":{"values":null}}}. */
  private static final String WRAPPED_NULL =
      "{'wrapper': {'query': 'eyJpZHMiOnsidmFsdWVzIjpudWxsfX0='}}";

  @Test
  void aSearchStillParsesWhatAnEarlierReleaseTookAsAFilter() {
    play(
        run -> {
          run.ok("PUT", "/new", "");
          for (String filter :
              List.of(WRAPPED_NULL, "{'dis_max': {'queries': []}}", "{'term': {'': 1}}")) {
            run.ok("POST", "/new/_count", "{'query': " + filter + "}");
          }
        });
  }

  @Test
  void aLaterLayerReplacesAFieldOrASettingInAnySpelling() {
    play(
        run -> {
          run.ok(
              "PUT",
              "/_component_template/base",
              """
              {'template': {'settings': {'max_result_window': 20, 'refresh_interval': '9s'},
                'mappings': {'_meta': {'a': 1}, 'properties': {'pay': {'properties': {'min': {'type': 'long'}, 'max': {'type': 'long'}}},
                  'place': {'type': 'keyword'}}}}}""");
          run.ok(
              "PUT",
              "/_index_template/t",
              "{'index_patterns': 'new-*', 'composed_of': 'base', 'template': {'settings': {'refresh_interval': null}}}");

          run.ok(
              "PUT",
              "/new-1",
              """
              {'settings': {'index.max_result_window': null}, 'mappings': {'_meta': {'b': 2},
                'properties': {'pay.min': {'type': 'double'}, 'place': {'properties': {'zip': {'type': 'long'}}}}}}""");

          assertThat(run.get("/new-1/_settings"))
              .doesNotContain("max_result_window", "refresh_interval");
          assertThat(run.get("/new-1/_mapping").replace('"', '\''))
              .contains(
                  "'_meta':{'a':1,'b':2}",
                  "'min':{'type':'double'}",
                  "'max':{'type':'long'}",
                  "'place':{'properties':{'zip'");
        });
  }

  @Test
  void noAliasTakesANullFilter() {
    play(
        run -> {
          String aliases = "'aliases': {'board': {'filter': null}}";
          for (var answer :
              List.of(
                  run.send("PUT", "/new", "{" + aliases + "}"),
                  run.send("PUT", "/_template/t", "{'index_patterns': 'n*', " + aliases + "}"),
                  run.send("PUT", "/_component_template/t", "{'template': {" + aliases + "}}"))) {
            assertThat(answer.status()).isEqualTo(400);
          }
        });
  }

  @Test
  void aTemplatesAliasMayShowTheListingsLikeAText() {
    play(
        run -> {
          run.ok(
              "PUT",
              "/_template/t",
              "{'index_patterns': 'new', 'aliases': {'care': {'filter': {'more_like_this': {'fields': ['title'], 'like': 'nurse', 'min_term_freq': 1, 'min_doc_freq': 1}}}}}");
          run.ok("PUT", "/new", "{'mappings': {'properties': {'title': {'type': 'text'}}}}");
          assertThat(run.send("PUT", "/new/_doc/1?refresh", "{'title': 'nurse'}").status())
              .isEqualTo(201);
          assertThat(run.send("PUT", "/new/_doc/2?refresh", "{'title': 'cook'}").status())
              .isEqualTo(201);

          assertThat(run.ok("GET", "/care/_count", "").path("count").asInt()).isOne();
        });
  }

  @Test
  void aDeleteByQueryRefusesWhatAFailedLookupLeaves() {
    play(
        run -> {
          assertThat(
                  run.send("PUT", "/new/_doc/1?refresh", "{'title': 'night nurse', 'pay': 5}")
                      .status())
              .isEqualTo(201);
          for (String query :
              List.of(
                  "{'bool': {'must_not': {'ids': {'values': null}}}}",
                  "{'match': {'title': {'query': 'day nurse', 'operator': null}}}",
                  "{'multi_match': {'query': 'nurse', 'fields': null}}",
                  "{'query_string': {'query': 'nurse', 'default_field': null}}",
                  "{'range': {'pay': {'lt': null}}}",
                  WRAPPED_NULL,
                  "{'bool': {'must_not': {'exists': {'field': ''}}}}",
                  "{'bool': {'must_not': {'term': {'': 1}}}}",
                  "{'bool': {'must_not': {'terms': {'': [1]}}}}",
                  "{'bool': {'must_not': {'dis_max': {'queries': []}}}}",
                  "{'match_all': {}}, 'max_docs': null")) {
            assertThat(
                    run.send("POST", "/new/_delete_by_query", "{'query': " + query + "}").status())
                .as(query)
                .isEqualTo(400);
          }

          assertThat(
                  run.ok(
                          "POST",
                          "/new/_delete_by_query",
                          "{'query': {'range': {'pay': {'from': null, 'to': 9}}}}")
                      .path("deleted")
                      .asInt())
              .isOne();
        });
  }
}
