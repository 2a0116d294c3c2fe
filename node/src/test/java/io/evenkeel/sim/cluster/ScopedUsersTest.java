package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.http.Caller;
import io.evenkeel.http.Json;
import io.evenkeel.http.Role;
import io.evenkeel.http.Scope;
import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.http.SimHttp.Endpoint;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The index {@code mixed} has two employers' listings, with secrets. The index {@code alone} has
 * only acme's, and has never heard of the secrets. Acme must be unable to tell the two apart.
 */
class ScopedUsersTest {
  private static final String OPEN_FIELDS =
      """
      'employer': {'type': 'keyword'}, 'city': {'type': 'keyword'}, 'bid': {'type': 'long'},
      'title': {'type': 'text', 'fields': {'typed': {'type': 'completion'}}},
      'near': {'type': 'knn_vector', 'dimension': 2},
      'pay': {'properties': {'shown': {'type': 'long'}%s}},
      'shifts': {'type': 'nested', 'properties': {'day': {'type': 'keyword'}%s}}""";

  private static final String SECRET_FIELDS =
      """
      , 'notes': {'type': 'text', 'copy_to': 'all', 'fields': {'raw': {'type': 'keyword'}}},
      'all': {'type': 'text'}, 'tier': {'type': 'keyword'},
      'hint': {'type': 'completion', 'contexts': [{'name': 't', 'type': 'category', 'path': 'tier'}]}""";

  private static final List<String> HIDDEN = List.of("notes", "tier", "*.secret");
  private static final Caller ACME =
      user("{'term': {'employer': 'acme'}}", HIDDEN, "mixed", "alone", "copy");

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

  private static final String MOVE_SITE =
      "POST /_aliases {'actions': [{'remove': {'index': '*', 'alias': 'site'}},"
          + " {'add': {'index': '%s', 'alias': 'site'}}]}";

  private BackupScript run;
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
  void otherIndexesAreRefusedWhetherOrNotTheyExist() {
    play(
        () -> {
          for (String name : List.of("jobs", "none", "others")) {
            List.of(
                    "GET /@/_search",
                    "GET /mixed,@/_count",
                    "GET /@/_doc/1",
                    "GET /@",
                    "GET /@/_export",
                    "PUT /@/_doc/1 {}",
                    "DELETE /@/_doc/1",
                    "POST /@/_delete_by_query {'query': {'match_all': {}}}",
                    "POST /_reindex {'source': {'index': '@'}, 'dest': {'index': 'alone'}}",
                    "POST /_reindex {'source': {'index': 'alone'}, 'dest': {'index': '@'}}")
                .forEach(request -> refused(ACME, request.replace("@", name)));
          }
          Caller partner = user(null, List.of(), "own-*");
          ok(partner, "PUT /own-1/_doc/1 {'new': 1}");
          assertThat(ok(partner, "GET /_mapping").fieldNames())
              .toIterable()
              .containsExactly("own-1");
          assertThat(ok(Caller.LOCAL, "GET /_mapping")).hasSize(4);
          assertThat(ok(partner, "GET /own-1/_export").path("listings")).hasSize(1);
          refused(ACME, "PUT /copy/_doc/1 {'employer': 'acme'}");
        });
  }

  @Test
  void everyRouteIsClosedButForThese() {
    play(
        () -> {
          Set<String> open = new TreeSet<>();
          for (Endpoint each : run.cluster.routers.getFirst().http.endpoints()) {
            String path = each.pattern().replace("{index}", "mixed").replaceAll("\\{\\w+}", "x");
            Answer answer = send(0, ACME, each.method() + " " + path).get();
            String reason = answer.json().at("/error/reason").asText();
            if (!reason.contains("has a scope") && !reason.contains("needs admin")) {
              open.add(each.name());
            }
          }
          assertThat(String.join(" ", open))
              .isEqualTo(
                  "alias_exists analyze bulk cancel_task clear_scroll count create create_pit delete"
                      + " delete_by_query delete_pit exists explain export field_caps get get_alias get_index get_mapping"
                      + " get_settings get_source get_task index index_exists info list_tasks mget"
                      + " msearch refresh reindex resolve_index scroll search update update_by_query");
        });
  }

  @Test
  void aWriteMustFindItsOwnListingAndLeaveItsOwn() {
    play(
        () -> {
          String before = all();
          List.of(
                  "PUT /mixed/_doc/b1 {'employer': 'acme'}",
                  "PUT /mixed/_doc/b1?version=99&version_type=external {'employer': 'acme'}",
                  "PUT /mixed/_create/b1 {'employer': 'acme'}",
                  "POST /mixed/_update/b1 {'doc': {'employer': 'acme'}, 'doc_as_upsert': true}",
                  "DELETE /mixed/_doc/b1",
                  "POST /mixed/_update/a1 {'doc': {'employer': 'birch'}}",
                  "POST /mixed/_update/new {'doc': {}, 'upsert': {'employer': 'birch'}}",
                  "POST /mixed/_doc {'title': 'of nobody'}",
                  "POST /mixed/_doc {'employer': 'acme', 'brand_new': 1}",
                  "POST /mixed/_update/a1 {'doc': {'notes': 'secret1'}}",
                  "POST /mixed/_update/a1 {'doc': {'notes.': null}}",
                  "POST /mixed/_update/a1 {'script': 'ctx._source.notes = 1'}",
                  "POST /mixed/_update/a1 {'script': 'ctx._source.employer += 1'}",
                  "POST /mixed/_update/b1 {'script': 'ctx._source.bid++'}",
                  "POST /mixed/_update/a1 {'doc': {'pay.secret': 1}}",
                  "POST /mixed/_update/a1 {'doc': {'pay': [{'secret': 1}]}}",
                  "POST /mixed/_update/a1 {'doc': {'shifts': []}}",
                  "POST /mixed/_update/b1 {'script': 'ctx.op = `delete`'}",
                  "POST /mixed/_update_by_query {'script': 'ctx._source.employer = `birch`'}",
                  "GET /mixed/_export")
              .forEach(request -> refused(ACME, request));
          assertThat(all()).isEqualTo(before);

          JsonNode bulk =
              ok(
                  ACME,
                  """
                  POST /mixed/_bulk {'index': {'_id': 'n', 'version': 5, 'version_type': 'external'}}
                  {'employer': 'acme'}
                  {'index': {'_id': 'n', 'version': 4, 'version_type': 'external'}}
                  {'employer': 'acme'}
                  {'delete': {'_id': 'b1'}}
                  {'create': {'_id': 'n'}}
                  {'employer': 'acme'}
                  {'delete': {'_id': 'n'}}
                  {'delete': {'_id': 'n'}}
                  {'index': {'_index': 'jobs'}}
                  {'employer': 'acme'}
                  """);
          assertThat(bulk.findValuesAsText("status"))
              .containsExactly("201", "409", "403", "409", "200", "404", "403");
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'prefix': {'_id': 'a'}}",
        "{'bool': {'should': [{'ids': {'values': ['a1', 'a9']}}, {'wildcard': {'_id': 'x*'}}]}}",
        "{'bool': {'must_not': [{'regexp': {'_id': '[bg].*'}}, {'term': {'city': 'c9'}}]}}"
      })
  void anIdThatTheFilterRulesOutIsRefusedWhetherOrNotItIsTaken(String ofIds) {
    String filter = "{'bool': {'filter': [{'term': {'employer': 'acme'}}, %s]}}".formatted(ofIds);
    Caller acme = user(filter, List.of(), "mixed");
    String delete = "DELETE /mixed/_doc/%s?version=99&version_type=external";
    play(
        () -> {
          String before = all();
          for (String id : List.of("b1", "b99", "gone")) {
            refused(acme, delete.formatted(id));
            refused(acme, "POST /mixed/_update/" + id + " {'doc': {}}");
          }
          assertThat(all()).isEqualTo(before);

          assertThat(send(0, acme, delete.formatted("a9")).get().status()).isEqualTo(404);
          assertThat(ok(acme, "PUT /mixed/_doc/a9 {'employer': 'acme'}").path("_version").asInt())
              .isEqualTo(100);
        });
  }

  @Test
  void whatHoldsAHiddenFieldsValuesIsInNoSourceAndCannotBeWritten() {
    String derived = "'all': 'x', 'hint': {'input': 'n', 'contexts': {'t': ['gold']}}";
    play(
        () -> {
          ok(Caller.LOCAL, "PUT /mixed/_doc/d {'employer': 'acme', %s}".formatted(derived));
          assertThat(ok(ACME, "GET /mixed/_source/d")).isEqualTo(json("{'employer': 'acme'}"));
          refused(ACME, "POST /mixed/_update/d {'doc': {'all': 'y'}}");
          ok(ACME, "PUT /mixed/_doc/d {'employer': 'acme', 'bid': 1}");
          assertThat(ok(Caller.LOCAL, "GET /mixed/_source/d"))
              .isEqualTo(json("{'employer': 'acme', 'bid': 1, %s}".formatted(derived)));
        });
  }

  @Test
  void aHiddenPartOfAValueHidesItsField() {
    Caller partner = user(null, List.of("band.lte", "*.lat", "hint.weight"), "parts");
    play(
        () -> {
          ok(
              Caller.LOCAL,
              "PUT /parts {'mappings': {'properties': {'band': {'type': 'long_range'}, 'years': {'type': 'long_range'},"
                  + " 'place': {'type': 'geo_point'}, 'hint': {'type': 'completion'}}}}");
          ok(
              Caller.LOCAL,
              "PUT /parts/_doc/1?refresh=true {'band': {'gte': 1, 'lte': 9}, 'years': {'lte': 3},"
                  + " 'place': [2, 1], 'hint': {'input': 'nurse', 'weight': 7}}");
          assertThat(ok(partner, "GET /parts/_count?q=band:9").path("count").asInt()).isZero();
          assertThat(
                  ok(partner, "GET /parts/_mapping").at("/parts/mappings/properties").fieldNames())
              .toIterable()
              .containsExactly("years");
          assertThat(ok(partner, "GET /parts/_source/1")).isEqualTo(json("{'years': {'lte': 3}}"));
        });
  }

  @Test
  void hiddenFieldsOutliveEveryWriteAndAreNeverCopied() {
    play(
        () -> {
          String shifts = "'shifts': [{'day': 'd1'}]";
          ok(ACME, "PUT /mixed/_doc/a1 {'employer': 'acme', %s}".formatted(shifts));
          assertThat(
                  ok(ACME, "POST /mixed/_update/a1?_source=true {'doc': {'bid': 7}}")
                      .at("/get/_source"))
              .isEqualTo(json("{'employer': 'acme', 'bid': 7, 'pay': {}, %s}".formatted(shifts)));
          assertThat(ok(ACME, "POST /mixed/_update_by_query?refresh=true").path("updated").asInt())
              .isEqualTo(4);
          assertThat(ok(Caller.LOCAL, "GET /mixed/_source/a1"))
              .isEqualTo(
                  json(
                      "{'employer': 'acme', 'bid': 7, 'notes': 'secret1', 'tier': 'gold', 'pay': {'secret': 1},"
                          + " 'shifts': [{'day': 'd1', 'secret': 's1'}]}"));

          ok(
              ACME,
              "POST /_reindex?refresh=true {'source': {'index': 'mixed'}, 'dest': {'index': 'alone'}}");
          assertThat(ok(ACME, "GET /mixed/_search").toString()).doesNotContain("secret");
          ok(
              ACME,
              "POST /mixed/_update/a2?refresh=true {'script': 'ctx._source.city = ctx._source.notes'}");
          ok(
              ACME,
              "POST /mixed/_update_by_query?refresh=true {'script': 'ctx._source.title = ctx._source.notes'}");
          assertThat(ok(ACME, "GET /mixed/_search").toString()).doesNotContain("secret", "nurse");
          assertThat(ok(Caller.LOCAL, "GET /alone/_search").toString())
              .doesNotContain("secret", "birch");
          assertThat(ok(user(null, HIDDEN, "mixed"), "GET /mixed/_export").toString())
              .contains("birch")
              .doesNotContain("secret");
        });
  }

  @Test
  void aFilterMayReadAHiddenFieldAndIsNeverShown() {
    Caller gold = user("{'term': {'tier': 'gold'}}", HIDDEN, "mixed");
    play(
        () -> {
          assertThat(ok(gold, "GET /mixed/_search?explain=true&q=nurse").toString())
              .contains("a1")
              .doesNotContain("gold", "b1");
          ok(gold, "POST /mixed/_update/a1 {'doc': {'bid': 9}}");
          assertThat(
                  ok(gold, "POST /mixed/_delete_by_query?refresh=true {'query': {'match_all': {}}}")
                      .path("deleted")
                      .asInt())
              .isEqualTo(4);
          assertThat(ok(Caller.LOCAL, "GET /mixed/_count").path("count").asInt()).isEqualTo(12);
          refused(user("{'nonsense': {}}", List.of(), "mixed"), "GET /mixed/_count");
          refused(
              user("{'script': {'script': 'doc.bid.value > 0'}}", List.of(), "mixed"),
              "GET /mixed/_count");
        });
  }

  @Test
  void anAliasIsABoundaryForAUserWhoHasOnlyThat() {
    Caller birch = user(null, List.of(), "others");
    play(
        () -> {
          ok(birch, "GET /others/_doc/b1");
          assertThat(send(0, birch, "GET /others/_doc/a1").get().status()).isEqualTo(404);
          refused(birch, "DELETE /others/_doc/a1");
          refused(birch, "GET /mixed/_doc/b1");
          assertThat(ok(birch, "GET /*/_count").path("count").asInt()).isEqualTo(12);
          ok(
              Caller.LOCAL,
              "PUT /mixed/_alias/cheap {'filter': {'bool': {'must_not': {'term': {'tier': 'gold'}}}}}");
          refused(user(null, HIDDEN, "cheap"), "GET /cheap/_count");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET /site/_doc/b1", "GET /site/_export?cursor=@", "GET /site/_search"})
  void aRouterWithAnOldMapKeepsToAnAliasesFirstFilter(String read) {
    Caller site = user(null, List.of(), "site");
    play(
        () -> {
          ok(Caller.LOCAL, "PUT /mixed/_alias/site {}");
          String cursor = ok(site, "GET /site/_export?size=1").path("next").asText();
          var stale = run.cluster.routers.getFirst().address;
          run.world.isolate(stale);
          String narrow = "PUT /mixed/_alias/site {'filter': {'term': {'employer': 'acme'}}}";
          assertThat(send(1, Caller.LOCAL, narrow).get().status()).isEqualTo(200);
          Supplier<Answer> answer = send(0, site, read.replace("@", cursor));
          run.world.runFor(Duration.ofMillis(5));
          run.world.heal();
          assertThat(answer.get().toString()).doesNotContain("birch");
        });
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
  void aMappingNamesNoHiddenFieldEvenIfNoneIsMappedYet() {
    play(
        () -> {
          ok(
              Caller.LOCAL,
              """
              PUT /copy {'mappings': {'_meta': {'private': 'notes'}, '_source': {'excludes': ['notes']},
              'dynamic_templates': [{'t': {'match': 'notes', 'mapping': {'type': 'keyword'}}}],
              'properties': {'title': {'type': 'text'}}}}""");
          for (String listing : List.of("{}", "{'notes': 'n'}")) {
            ok(Caller.LOCAL, "PUT /copy/_doc/1 " + listing);

            assertThat(List.of(ok(ACME, "GET /copy/_mapping"), ok(ACME, "GET /copy")).toString())
                .contains("title")
                .doesNotContain("notes");
          }
          assertThat(ok(user(null, List.of(), "copy"), "GET /copy/_mapping").toString())
              .contains("_meta", "excludes", "dynamic_templates");
        });
  }

  @Test
  void aUserMakesNoIndexInPlaceOfItsAlias() {
    Caller birch = user(null, List.of(), "others", "birch-*");
    play(
        () -> {
          ok(Caller.LOCAL, "DELETE /mixed/_alias/others");
          ok(birch, "PUT /birch-1/_doc/1 {}");

          refused(birch, "PUT /others/_doc/1 {}");
          refused(
              birch,
              "POST /_reindex {'source': {'index': 'birch-1'}, 'dest': {'index': 'others'}}");
          ok(Caller.LOCAL, "PUT /mixed/_alias/others {}");
        });
  }

  @Test
  void anAliasThatMovesEndsAScrollAndSaysWhy() {
    Caller site = user(null, List.of(), "site");
    play(
        () -> {
          ok(Caller.LOCAL, "PUT /mixed/_alias/site {}");
          String scroll =
              ok(site, "GET /site/_search?scroll=1m&size=1").path("_scroll_id").asText();
          String cursor = ok(site, "GET /site/_export?size=1").path("next").asText();
          ok(Caller.LOCAL, MOVE_SITE.formatted("alone"));

          for (String request :
              List.of(
                  "POST /_search/scroll {'scroll_id': '%s'}".formatted(scroll),
                  "GET /site/_export?cursor=" + cursor)) {
            Answer answer = send(0, site, request).get();
            assertThat(answer.status()).isEqualTo(404);
            assertThat(answer.toString()).contains("alias has moved");
          }
        });
  }

  @Test
  void aReadThatMeetsMovesOfItsAliasFindsItsListing() {
    Caller site = user(null, List.of(), "site");
    List<String> reads =
        List.of(
            "GET /site/_doc/a1", "POST /site/_mget {'ids': ['a1']}", "GET /site/_search?q=_id:a1");
    play(
        () -> {
          ok(Caller.LOCAL, "PUT /mixed/_alias/site {}");
          run.world.queue(run.cluster.routers.getFirst().address, Duration.ofMillis(40));
          var answers = new ArrayList<Supplier<Answer>>();
          for (int i = 0; i < 400; i++) {
            if (i % 5 == 0) {
              var _ = send(1, Caller.LOCAL, MOVE_SITE.formatted(i % 2 == 0 ? "alone" : "mixed"));
            }
            reads.forEach(read -> answers.add(send(0, site, read)));
            run.world.runFor(Duration.ofMillis(2));
          }
          for (Supplier<Answer> each : answers) {
            assertThat(each.get().toString()).contains("acme");
          }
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

  /** The admin's write is last in any order, since the id is not acme's after it. */
  @Test
  void noRaceOrFailoverLetsAWriteReachAListingThatHasChangedHands() {
    List<String> writes =
        List.of(
            "PUT /mixed/_doc/@ {'employer': 'acme'}",
            "PUT /mixed/_doc/@?version=50&version_type=external {'employer': 'acme'}",
            "DELETE /mixed/_doc/@",
            "POST /mixed/_update/@?retry_on_conflict=3 {'doc': {'employer': 'acme'}, 'doc_as_upsert': true}");
    play(
        () -> {
          var random = new Random(1);
          for (int i = 0; i < 160; i++) {
            String id = "r" + i;
            if (random.nextBoolean()) {
              ok(ACME, "PUT /mixed/_doc/" + id + " {'employer': 'acme', 'bid': 1}");
            }
            Supplier<Answer> taking =
                send(1, Caller.LOCAL, "PUT /mixed/_doc/" + id + " {'employer': 'birch'}");
            run.world.runFor(Duration.ofNanos(random.nextInt(3_000_000)));
            Supplier<Answer> racing = send(0, ACME, writes.get(i % 4).replace("@", id));
            if (i == 80) {
              run.cluster.servers.getFirst().kill();
            }
            assertThat(racing.get().status()).isIn(200, 201, 403, 404, 409, 429, 500, 503);
            if (taking.get().status() < 300) {
              assertThat(ok(Caller.LOCAL, "GET /mixed/_source/" + id))
                  .as(id)
                  .isEqualTo(json("{'employer': 'birch'}"));
            }
          }
          run.cluster.servers.getFirst().startIfDown();
        });
  }

  @Test
  void aBusyCounterTakesNoTurnForEachConflict() {
    String click = "POST /mixed/_update/a1 {'script': 'ctx._source.bid++'}";
    play(
        () -> {
          long start = run.world.nowNanos();
          ok(ACME, click);
          long alone = run.world.nowNanos() - start;
          start = run.world.nowNanos();
          var clicks = IntStream.range(0, 100).mapToObj(i -> send(i % 2, ACME, click)).toList();

          assertThat(clicks).extracting(each -> each.get().status()).containsOnly(200);
          assertThat(run.world.nowNanos() - start).as("simulated time").isLessThan(20 * alone);
          JsonNode stored = ok(Caller.LOCAL, "GET /mixed/_source/a1");
          assertThat(stored.path("bid").asInt()).isEqualTo(102);
          assertThat(stored.toString()).contains("secret1", "gold", "s1");
        });
  }

  /** The admin's write is last in any order, or else the script fails on it. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'term': {'employer': 'acme'}} | birch | ctx._source.bid++
          {'term': {'employer': 'acme'}} | birch | ctx._source.employer = `acme`; ctx._source.bid++
          {'range': {'bid': {'lt': 50}}} | acme | ctx._source.bid++
          {'term': {'employer': 'acme'}} | acme | ctx._source.bid += ctx._source.bid > 50 ? ctx._source.pay.secret : 1
          {'term': {'employer': 'acme'}} | acme | ctx._source.bid += ctx._source.pay.secret ?: 1 / (70 - ctx._source.bid)
          """)
  void aLeaderRunsNoScriptAgainOnAnothersListingOrOnHiddenFields(
      String filter, String laterEmployer, String script) {
    Caller scoped = user(filter, HIDDEN, "mixed");
    String listing = "{'employer': '%s', 'bid': %d, 'pay': {'shown': 1, 'secret': 5}}";
    String later = listing.formatted(laterEmployer, 70);
    play(
        () -> {
          var random = new Random(2);
          for (int i = 0; i < 40; i++) {
            String put = "PUT /mixed/_doc/r" + i + " ";
            ok(Caller.LOCAL, put + listing.formatted("acme", 1));
            Supplier<Answer> taking = send(1, Caller.LOCAL, put + later);
            run.world.runFor(Duration.ofNanos(random.nextInt(3_000_000)));
            String update = "POST /mixed/_update/r%d {'script': '%s'}".formatted(i, script);

            assertThat(send(0, scoped, update).get().status()).isIn(200, 400, 403, 429);
            if (taking.get().status() < 300) {
              assertThat(ok(Caller.LOCAL, "GET /mixed/_source/r" + i)).isEqualTo(json(later));
            }
          }
        });
  }

  private void play(Runnable events) {
    Consumer<BackupScript> script =
        started -> {
          run = started;
          String index = "PUT /%s {'mappings': {'properties': {%s}}}";
          ok(Caller.LOCAL, index.formatted("alone", OPEN_FIELDS.formatted("", "")));
          ok(
              Caller.LOCAL,
              index.formatted(
                  "mixed",
                  OPEN_FIELDS.formatted(
                          ", 'secret': {'type': 'long'}", ", 'secret': {'type': 'keyword'}")
                      + SECRET_FIELDS));
          ok(Caller.LOCAL, "PUT /mixed/_alias/others {'filter': {'term': {'employer': 'birch'}}}");
          load();
          events.run();
        };
    new BackupScript(_ -> new SimCluster.Shape(3, 3, 1, 3, 3, 2), script).run();
  }

  private void load() {
    for (int n = 1; n <= 4; n++) {
      String own =
          "{'employer': 'acme', 'title': 'night nurse%s', 'city': 'c%d', 'bid': %d, 'near': [%d, 1],"
                  .formatted(" lead".repeat(n), n % 2, n, n)
              + " 'pay': {'shown': 1%s}, 'shifts': [{'day': 'd#'%s}]%s}";
      own = own.replace("#", "" + n);
      ok(Caller.LOCAL, "PUT /alone/_doc/a" + n + " " + own.formatted("", "", ""));
      ok(
          Caller.LOCAL,
          "PUT /mixed/_doc/a"
              + n
              + " "
              + own.formatted(
                  ", 'secret': " + n,
                  ", 'secret': 's" + n + "'",
                  ", 'notes': 'secret" + n + "', 'tier': 'gold'"));
    }
    for (int n = 1; n <= 12; n++) { // They would come first, or fail a search, if they counted.
      ok(
          Caller.LOCAL,
          ("PUT /mixed/_doc/b%d {'employer': 'birch', 'title': 'nursa nurse', 'city': 'c%d', 'bid': -%d,"
                  + " 'near': [0, 0], 'shifts': [{'day': 'b'}], 'notes': 'secret1'}")
              .formatted(n, n, n));
    }
    ok(Caller.LOCAL, "PUT /mixed/_doc/gone {'employer': 'birch'}");
    ok(Caller.LOCAL, "DELETE /mixed/_doc/gone");
    ok(Caller.LOCAL, "POST /_refresh");
  }

  private String all() {
    return ok(Caller.LOCAL, "GET /mixed/_export?deleted=true").toString();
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

  private void refused(Caller caller, String request) {
    Answer answer = send(0, caller, request).get();
    assertThat(answer.status()).as("%s: %s", request, answer).isEqualTo(403);
  }

  private JsonNode ok(Caller caller, String request) {
    return run.ok(caller, request);
  }

  /** A backtick stands for a script's quote. */
  private Supplier<Answer> send(int router, Caller caller, String request) {
    return run.send(router, caller, request.replace("`", "\\u0027"));
  }

  private static Caller user(@Nullable String filter, List<String> hidden, String... indexes) {
    return new Caller(
        "acme",
        Role.WRITE,
        new Scope("acme", List.of(indexes), filter == null ? null : json(filter), hidden, false));
  }

  private static JsonNode json(String text) {
    return Json.parseObject(text.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
  }
}
