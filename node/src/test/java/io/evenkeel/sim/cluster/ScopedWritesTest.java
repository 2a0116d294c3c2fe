package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.Caller;
import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A scoped user's writes reach only its own listings, also in races. */
class ScopedWritesTest extends TwoEmployers {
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
  void noUserLeavesAnIdWithoutRoomForAnothersWrites() {
    Caller birch = user("{'term': {'employer': 'birch'}}", List.of(), "mixed");
    String version = "/mixed/_doc/gone?version_type=external&version=";
    play(
        () -> {
          refused(ACME, "DELETE " + version + Long.MAX_VALUE);
          refused(ACME, "PUT " + version + Long.MAX_VALUE + " {'employer': 'acme'}");
          assertThat(send(0, ACME, "DELETE " + version + (1L << 62)).get().status()).isEqualTo(404);

          ok(birch, "PUT /mixed/_doc/gone {'employer': 'birch'}");
          ok(birch, "POST /mixed/_update/gone {'doc': {'bid': 1}}");
        });
  }

  @Test
  @KnownBug(value = "scoped-users-share-free-ids", failsAt = "the owner's write")
  void aUsersDeleteOfAFreeIdDoesNotOutrankAnothersFeed() {
    Caller birch = user("{'term': {'employer': 'birch'}}", List.of(), "mixed");
    String version = "/mixed/_doc/gone?version_type=external&version=";
    play(
        () -> {
          var _ = send(0, ACME, "DELETE " + version + 99).get();
          assertThat(send(0, birch, "PUT " + version + "7 {'employer': 'birch'}").get().status())
              .as("the owner's write")
              .isEqualTo(201);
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

  private String all() {
    return ok(Caller.LOCAL, "GET /mixed/_export?deleted=true").toString();
  }
}
