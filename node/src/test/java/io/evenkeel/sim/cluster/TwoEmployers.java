package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.Caller;
import io.evenkeel.http.Json;
import io.evenkeel.http.Role;
import io.evenkeel.http.Scope;
import io.evenkeel.http.SimHttp.Answer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The index {@code mixed} has two employers' listings, with secrets. The index {@code alone} has
 * only acme's, and has never heard of the secrets. Acme must be unable to tell the two apart.
 */
abstract class TwoEmployers {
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

  static final List<String> HIDDEN = List.of("notes", "tier", "*.secret");
  static final Caller ACME =
      user("{'term': {'employer': 'acme'}}", HIDDEN, "mixed", "alone", "copy");

  BackupScript run;

  void play(Runnable events) {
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

  void refused(Caller caller, String request) {
    Answer answer = send(0, caller, request).get();
    assertThat(answer.status()).as("%s: %s", request, answer).isEqualTo(403);
  }

  JsonNode ok(Caller caller, String request) {
    return run.ok(caller, request);
  }

  /** A backtick stands for a script's quote. */
  Supplier<Answer> send(int router, Caller caller, String request) {
    return run.send(router, caller, request.replace("`", "\\u0027"));
  }

  static Caller user(@Nullable String filter, List<String> hidden, String... indexes) {
    return new Caller(
        "acme",
        Role.WRITE,
        new Scope("acme", List.of(indexes), filter == null ? null : json(filter), hidden, false));
  }

  static JsonNode json(String text) {
    return Json.parseObject(text.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
  }
}
