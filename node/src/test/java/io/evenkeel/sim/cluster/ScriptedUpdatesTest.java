package io.evenkeel.sim.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.Caller;
import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.replication.ClientMessage.WriteAttempt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripts through two routers at once, on a simulated cluster. */
class ScriptedUpdatesTest {
  private static final String CLICK = "POST /ads/_update/1 {'script': 'ctx._source.n += 1'}";
  private static final String STAMP =
      "POST /ads/_update/1 {'script': 'ctx._source.n += 1; ctx._source.seen = ctx._now'}";
  private static final String EXPIRY =
      "POST /ads/_update/1 {'script': 'ctx._source.n += 1; ctx._source.seen = ctx._now + 86400000'}";
  private static final String AS_TEXT =
      "POST /ads/_update/1 {'script': 'ctx._source.n += 1; ctx._source.seen = Instant.ofEpochMilli(ctx._now).toString()'}";
  private static final String SECONDS =
      "POST /ads/_update/1 {'script': 'ctx._source.n += 1; ctx._source.seen = ctx._now / 1000.0'}";
  private static final String UNMAPPED =
      "POST /ads/_update/1 {'script': 'ctx._source.n += 1; ctx._source.extra.seen = ctx._now'}";

  private BackupScript run;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void eachAcknowledgedIncrementCountsOnceThroughAFailover(int victim) {
    play(
        () -> {
          var random = new Random(victim);
          var clicks = new ArrayList<Supplier<Answer>>();
          for (int i = 0; i < 200; i++) {
            clicks.add(
                send(
                    random.nextInt(2),
                    i % 9 == 0 ? CLICK.replace("/1", "/1?_source=true") : CLICK));
            run.world.runFor(Duration.ofNanos(random.nextInt(4_000_000)));
            if (i == 100) {
              run.cluster.servers.get(victim).kill();
            }
          }
          List<Answer> answers = clicks.stream().map(Supplier::get).toList();
          run.cluster.servers.get(victim).startIfDown();
          List<Answer> acknowledged =
              answers.stream().filter(each -> each.status() == 200).toList();
          long unknown = answers.stream().filter(each -> each.status() == 500).count();
          JsonNode stored = ok("GET /ads/_doc/1");

          assertThat(answers).extracting(Answer::status).isSubsetOf(200, 429, 500, 503);
          assertThat(acknowledged).hasSizeGreaterThan(90);
          assertThat(acknowledged)
              .extracting(each -> each.json().path("_version").asLong())
              .doesNotHaveDuplicates();
          assertThat(stored.at("/_source/n").asLong())
              .isBetween((long) acknowledged.size(), acknowledged.size() + unknown)
              .isEqualTo(stored.path("_version").asLong() - 1);
        });
  }

  @Test
  void anUpdateGetsItsTurnAmongItsRoutersWritesOfTheListing() {
    play(
        () -> {
          Supplier<Answer> update = null;
          for (int n = 0; n < 500; n++) {
            send(0, "PUT /ads/_doc/1 {'n': %d, 'code': 0}".formatted(n));
            run.world.runFor(Duration.ofMillis(3));
            update = n == 10 ? send(0, "POST /ads/_update/1 {'doc': {'code': 0}}") : update;
          }

          assertThat(requireNonNull(update).get().status())
              .as("the update's status")
              .isEqualTo(200);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {CLICK, STAMP, EXPIRY, AS_TEXT, SECONDS, UNMAPPED})
  void aBusyCounterTakesNoTurnForEachConflict(String click) {
    play(
        () -> {
          ok("POST /ads/_update/1 {'doc': {'extra': {}}}");
          long start = run.world.nowNanos();
          ok(click);
          long alone = run.world.nowNanos() - start;
          start = run.world.nowNanos();
          assertThat(atOnce(100, click)).containsOnly(200);

          assertThat(run.world.nowNanos() - start).as("simulated time").isLessThan(20 * alone);
          assertThat(ok("GET /ads/_source/1").path("n").asInt()).isEqualTo(101);
        });
  }

  @Test
  void aLeaderRunsNoScriptPastItsGuardOrItsFieldsType() {
    play(
        () -> {
          atOnce(
              30,
              "POST /ads/_update/1 {'script': 'if (ctx._source.n < 7) { ctx._source.n++ } else { ctx.op = null }'}");
          List<Integer> statuses =
              atOnce(30, "POST /ads/_update/1 {'script': 'ctx._source.small += 10'}");
          List<Integer> words =
              atOnce(10, "POST /ads/_update/1?refresh=true {'script': 'ctx._source.code += 1'}");

          assertThat(statuses).filteredOn(status -> status == 200).hasSize(12);
          assertThat(words).containsOnly(200);
          assertThat(ok("GET /ads/_source/1").toString())
              .isEqualTo("{\"n\":7,\"small\":120,\"code\":10}");
          assertThat(ok("GET /ads/_count?q=code:10").path("count").asInt()).isOne();
        });
  }

  @Test
  void aBulkKeepsItsOrderAroundIncrements() {
    play(
        () -> {
          String add = "{'update': {'_id': '1'}}\n{'script': 'ctx._source.n++'}\n".repeat(40);
          String times = "{'update': {'_id': '1'}}\n{'script': 'ctx._source.n *= 10'}\n";

          assertThat(ok("POST /ads/_bulk " + add + times + add).path("errors").asBoolean())
              .isFalse();
          assertThat(ok("GET /ads/_source/1").path("n").asInt()).isEqualTo(440);
        });
  }

  @Test
  void aScriptMayDeleteOrSkipOrEditAnUpsert() {
    play(
        () -> {
          String upsert =
              "POST /ads/_update/2 {'scripted_upsert': true, 'upsert': {'n': 1}, 'script': {'source': '%s', 'params': {'op': '%s'}}}";

          assertThat(result(upsert.formatted("ctx.op = params.op", "none"))).isEqualTo("noop");
          assertThat(result(upsert.formatted("ctx._source.n += 4", ""))).isEqualTo("created");
          assertThat(ok("GET /ads/_source/2").path("n").asInt()).isEqualTo(5);
          assertThat(result(upsert.formatted("ctx.op = params.op", "delete"))).isEqualTo("deleted");
          assertThat(send(0, upsert.formatted("ctx._source.a = ctx._source", "")).get().status())
              .isEqualTo(400);
          assertThat(send(0, "GET /ads/_doc/2").get().status()).isEqualTo(404);
        });
  }

  @Test
  void anUpdateByQueryRunsItsScriptOnceOnEachMatch() {
    play(
        () -> {
          IntStream.range(2, 10).forEach(n -> ok("PUT /ads/_doc/%d {'n': %1$d}".formatted(n)));
          String query =
              "POST /ads/_update_by_query?refresh=true&scroll_size=%d {'script': {'source': '%s', 'params': {'ops': ['noop', 'delete', 'index']}}}";

          assertThat(
                  send(0, query.formatted(99, "ctx._source.n = 9 / (ctx._source.n - 5)"))
                      .get()
                      .status())
              .isEqualTo(400);
          JsonNode done =
              ok(
                  query.formatted(
                      2, "ctx.op = params.ops[ctx._source.n % 3]; ctx._source.n += 100"));

          assertThat(List.of("noops", "deleted", "updated"))
              .extracting(key -> done.path(key).asInt())
              .containsExactly(4, 2, 3);
          assertThat(ok("GET /ads/_search?sort=n").findValuesAsText("n"))
              .containsExactly("0", "3", "6", "9", "102", "105", "108");
        });
  }

  @Test
  void aListingAtTheExternalVersionZeroIsNoNewOne() {
    play(
        () -> {
          IntStream.range(2, 5)
              .forEach(
                  id -> ok("PUT /ads/_doc/" + id + "?version=0&version_type=external {'n': 7}"));
          String script = "{'script': {'source': '%s', 'params': {'delete': 'delete'}}}";
          String delete = script.formatted("ctx.op = params.delete");

          ok("POST /ads/_update/2 " + script.formatted("ctx._source.code = ctx.op"));
          assertThat(ok("GET /ads/_source/2").path("code").asText()).isEqualTo("index");
          assertThat(result("POST /ads/_update/3 " + delete)).isEqualTo("deleted");
          assertThat(ok("POST /ads/_update_by_query?q=n:7 " + delete).path("deleted").asInt())
              .isEqualTo(2);
        });
  }

  @ParameterizedTest
  @CsvSource({"n, 429", "code, 200"})
  void aLateScriptGetsNoNoopFromALaterWrite(String setLater, int status) {
    play(
        () -> {
          String update = "{'update': {'_id': '1'}}\n{'script': '%s'}\n";
          String delay = update.formatted("ctx.op = null").repeat(200);
          String guarded = "if (ctx._source.n == 9) { ctx._source.n++ } else { ctx.op = null }";
          Supplier<Answer> early = send(0, "POST /ads/_bulk " + delay + update.formatted(guarded));
          run.world.runFor(Duration.ofMillis(50));
          ok("POST /ads/_update/1 {'doc': {'%s': 5}}".formatted(setLater));

          assertThat(early.get().json().at("/items/200/update/status").asInt()).isEqualTo(status);
        });
  }

  @Test
  void aScriptThatIsHeldUpDoesNotSetBackTheTimeThatAnEqualOneHasStored() {
    play(
        () -> {
          Supplier<Answer> early = send(1, STAMP);
          run.world.filter((_, _, message) -> message instanceof WriteAttempt);
          run.world.runFor(Duration.ofMillis(500));
          run.world.filter((_, _, _) -> false);
          ok(STAMP);
          long later = ok("GET /ads/_source/1").path("seen").asLong();

          assertThat(early.get().json().path("_version").asInt()).isEqualTo(3);
          assertThat(ok("GET /ads/_source/1").path("seen").asLong()).isGreaterThan(later);
        });
  }

  private String result(String request) {
    return ok(request).path("result").asText();
  }

  private List<Integer> atOnce(int count, String request) {
    return IntStream.range(0, count).mapToObj(i -> send(i % 2, request)).toList().stream()
        .map(answer -> answer.get().status())
        .toList();
  }

  private void play(Runnable events) {
    new BackupScript(
            _ -> new SimCluster.Shape(3, 3, 1, 3, 3, 2),
            started -> {
              run = started;
              ok(
                  "PUT /ads {'mappings': {'properties': {'n': {'type': 'long'}, 'small': {'type': 'byte'}, 'seen': {'type': 'date'}, 'code': {'type': 'keyword'}, 'extra': {'type': 'object', 'dynamic': false}}}}");
              ok("PUT /ads/_doc/1 {'n': 0, 'small': 0, 'code': 0}");
              events.run();
            })
        .run();
  }

  private JsonNode ok(String request) {
    return run.ok(Caller.LOCAL, request);
  }

  private Supplier<Answer> send(int router, String request) {
    return run.send(router, Caller.LOCAL, request);
  }
}
