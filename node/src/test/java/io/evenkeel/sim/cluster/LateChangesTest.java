package io.evenkeel.sim.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.http.SimHttp.Call;
import io.evenkeel.map.Seal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A change waits at one router, whose client's close is hidden, while later ones pass through the
 * other. Requests are written as "METHOD url body".
 */
class LateChangesTest {
  private static final String MOVE =
      "POST /_aliases {'actions': [{'remove': {'index': '%s', 'alias': 'live'}},"
          + " {'add': {'index': '%s', 'alias': 'live'}}]}";
  private static final String TEMPLATE = "PUT /_index_template/t {'index_patterns': ['%s']}";
  private static final String WIPE = "/_delete_by_query {'query': {'match_all': {}}}";
  private static final String FIELDS = "PUT /a/_mapping {'properties': {%s}}";

  enum Holdup {
    /** The request lies in the socket of a router that is frozen for half a second. */
    UNREAD,
    /** It has begun when its router freezes for a second. */
    BEGUN,
    /** Its router cannot reach the coordinators. */
    CUT_OFF,
    /** The same, and they have a new leader by the time that it can. */
    ELECTION
  }

  private BackupScript run;

  @ParameterizedTest
  @EnumSource
  void aChangeUndoesNoLaterOne(Holdup holdup) {
    play(
        () -> {
          refused(holdup, "DELETE /a", "DELETE /a", "PUT /a");
          refused(holdup, "DELETE /c*", "PUT /c/_doc/1 {}");
          refused(holdup, "PUT /d", "PUT /d", "DELETE /d");
          refused(holdup, MOVE.formatted("b", "a"), MOVE.formatted("b", "c"));
          refused(
              holdup,
              "PUT /a/_settings {'index': {'refresh_interval': '-1'}}",
              "PUT /a/_settings {'refresh_interval': '5s'}");
          refused(
              holdup, "PUT /a/_mapping {'_meta': {'v': 1}}", "PUT /a/_mapping {'_meta': {'w': 2}}");
          refused(holdup, TEMPLATE.formatted("old*"), TEMPLATE.formatted("new*"));
          refused(holdup, "DELETE /_index_template/t", TEMPLATE.formatted("newer*"));
          refused(
              holdup,
              "DELETE /_evenkeel/pinned {'words': ['nurse']}",
              "PUT /_evenkeel/pinned {'words': ['nurse']}");
        });
  }

  @ParameterizedTest
  @EnumSource
  void norOneThatFoundNothingToChange(Holdup holdup) {
    play(
        () -> {
          refused(holdup, "PUT /c", "DELETE /c");
          refused(holdup, "DELETE /a", "PUT /a");
          refused(holdup, "PUT /d/_doc/1 {}", "DELETE /d?ignore_unavailable");
          refused(holdup, "PUT /a/_alias/other", "DELETE /*/_alias/other");
          refused(holdup, MOVE.formatted("b", "a"), MOVE.formatted("*", "b"));
          refused(
              holdup,
              "PUT /a/_settings {'refresh_interval': '-1'}",
              "PUT /a/_settings {'refresh_interval': null}");
          refused(holdup, TEMPLATE.formatted("old*"), "DELETE /_index_template/t");
        });
  }

  @ParameterizedTest
  @EnumSource
  void changesThatAgreeAreAllMade(Holdup holdup) {
    play(
        () -> {
          assertThat(race(holdup, "PUT /c", "PUT /c").json().at("/error/type").asText())
              .isEqualTo("resource_already_exists_exception");
          made(holdup, "PUT /d/_doc/1 {'x': 1}", "PUT /d/_doc/2 {'y': 1}");
          made(holdup, "PUT /e", MOVE.formatted("*", "a"), "DELETE /c");
          made(holdup, MOVE.formatted("*", "b"), MOVE.formatted("*", "b"));
          made(holdup, "PUT /a/_alias/both", "PUT /b/_alias/both");
          made(
              holdup,
              FIELDS.formatted(
                  "'o': {'properties': {'p': {'type': 'long'}, 'q': {'type': 'long'}}}"),
              FIELDS.formatted(
                  "'o': {'properties': {'p': {'type': 'long'}, 'r': {'type': 'long'}}}"));
          made(
              holdup,
              "PUT /a/_settings {'refresh_interval': '5s'}",
              "PUT /a/_settings {'max_result_window': 50}",
              "PUT /a/_settings {'index.refresh_interval': '5s'}");
          made(holdup, TEMPLATE.formatted("x*"), TEMPLATE.formatted("x*"));
          made(holdup, "DELETE /d", "PUT /e/_doc/3 {'z': 1}");
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"DELETE /c/_doc/1", "POST /c" + WIPE, "POST /c*" + WIPE, "POST /_all" + WIPE})
  void aFirstWriteUndoesNoDeleteThatFoundNoIndex(String delete) {
    play(
        () -> {
          assertThat(race(Holdup.CUT_OFF, "PUT /c/_doc/1 {}", delete).status()).isEqualTo(429);
          assertThat(send(1, "GET /c/_doc/1").get().status()).isEqualTo(404);

          assertThat(send(1, delete.replace("/c", "/d")).get().status()).isIn(200, 404);
          assertThat(send(0, "PUT /d/_doc/1 {}").get().status()).isEqualTo(201);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE /c/_doc/1", "POST /c" + WIPE, "POST /c*" + WIPE})
  void norDoesAReindexThatMakesTheIndex(String delete) {
    String reindex = "POST /_reindex {'source': {'index': 'jobs'}, 'dest': {'index': 'c'}}";
    play(
        () -> {
          assertThat(race(Holdup.CUT_OFF, reindex, delete).status()).isEqualTo(429);
          assertThat(send(1, "GET /c/_doc/1").get().status()).isEqualTo(404);

          assertThat(send(1, delete.replace("/c", "/d")).get().status()).isIn(200, 404);
          made(Holdup.CUT_OFF, reindex.replace("'c'", "'d'"), delete.replace("/c", "/e"));
          assertThat(send(1, "GET /d/_doc/1").get().status()).isEqualTo(200);
        });
  }

  @Test
  void norOneThroughAnAliasThatItsIndexWouldGet() {
    play(
        () -> {
          run.ok("PUT", "/_component_template/k", "{'template': {'aliases': {'live': {}}}}");
          run.ok("PUT", "/_index_template/t", "{'index_patterns': ['c*'], 'composed_of': ['k']}");

          made(Holdup.UNREAD, "PUT /d/_doc/1 {}", "POST /live" + WIPE);
          assertThat(race(Holdup.UNREAD, "PUT /c/_doc/1 {}", "POST /live" + WIPE).status())
              .isEqualTo(429);
        });
  }

  @Test
  void butGoesOnAfterDeletesUnderOtherNames() {
    play(() -> made(Holdup.UNREAD, "PUT /c/_doc/1 {}", "POST /d,e*" + WIPE, "DELETE /*-old"));
  }

  @ParameterizedTest
  @EnumSource
  void aFirstWriteDoesNotOutliveTheDeletionOfItsName(Holdup holdup) {
    play(
        () -> {
          refused(holdup, "PUT /c/_doc/1 {}", "DELETE /c", "PUT /c");
          assertThat(send(1, "GET /c/_doc/1").get().status()).isEqualTo(404);
        });
  }

  @Test
  void aWriteCreatesNoIndexInPlaceOfAnAliasThatWasRemovedAfterIt() {
    play(() -> refused(Holdup.UNREAD, "PUT /live/_doc/1 {}", "DELETE /b/_alias/live", "DELETE /b"));
  }

  @Test
  void aDeleteByQueryEmptiesNoIndexThatALaterRequestGaveItsName() {
    play(
        () -> {
          refused(Holdup.UNREAD, "POST /live" + WIPE, MOVE.formatted("b", "jobs"));
          assertThat(send(1, "GET /jobs/_doc/1").get().status()).isEqualTo(200);

          made(Holdup.UNREAD, "POST /live" + WIPE, "PUT /c", "PUT /jobs/_alias/other");
          assertThat(send(1, "GET /jobs/_doc/1").get().status()).isEqualTo(404);
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"UNREAD", "CUT_OFF", "ELECTION"})
  void aChangeThroughAnAliasReachesNoIndexThatItHasMovedToSince(Holdup holdup) {
    String settings = "PUT /live/_settings {'refresh_interval': '7s'}";
    String fields = "{'properties': {'n': {'type': 'long'}}}";
    play(
        () -> {
          refused(holdup, settings, MOVE.formatted("b", "a"));
          refused(holdup, "PUT /li*/_mapping " + fields, MOVE.formatted("a", "b"));
          refused(
              holdup,
              "POST /live/_redefine {'mappings': %s}".formatted(fields),
              MOVE.formatted("b", "a"));
          made(holdup, settings, "PUT /a/_alias/other", "PUT /c");
          made(holdup, "PUT /*/_settings {'max_result_window': 50}", "PUT /b/_alias/other");
        });
  }

  @Test
  void aDeletionThatWaitsTakesNoLaterWrite() {
    play(
        () -> {
          race(Holdup.CUT_OFF, "DELETE /a", "PUT /a/_doc/1 {}");
          assertThat(send(1, "GET /a/_doc/1").get().status()).as("the later write").isEqualTo(200);
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"BEGUN", "CUT_OFF", "ELECTION"})
  void norDoesAnyOtherKindOfDeletion(Holdup holdup) {
    play(
        () -> {
          int id = 0;
          for (String deletion :
              List.of(
                  "DELETE /a*,b",
                  "POST /_aliases {'actions': [{'remove_index': {'index': 'b'}}]}")) {
            String listing = "/b/_doc/" + id++;
            assertThat(race(holdup, deletion, "PUT " + listing + " {}").status()).isEqualTo(503);

            assertThat(send(1, "GET " + listing).get().status()).isEqualTo(200);
            assertThat(send(1, "PUT /a/_doc/1 {}").get().status()).isIn(200, 201);
            run.pass(3); // The seal stays for a next try.
            assertThat(seals()).isEmpty();
          }
        });
  }

  @Test
  void aDeletionThatWaitsTakesEarlierWrites() {
    play(
        () -> {
          assertThat(send(1, "PUT /a/_doc/1 {}").get().status()).isEqualTo(201);

          made(Holdup.CUT_OFF, "DELETE /a", "PUT /b/_doc/1 {}");
        });
  }

  @Test
  void aPromptDeletionIsMadeUnderAFeed() {
    play(
        () -> {
          Supplier<Answer> deletion = null;
          for (int i = 0; i < 100; i++) {
            var _ = send(1, "PUT /a/_doc/%d {'f%d': 1}".formatted(i, i / 30));
            deletion = i == 50 ? send(0, "DELETE /a") : deletion;
            run.world.runFor(Duration.ofMillis(10));
          }

          assertThat(requireNonNull(deletion).get().status()).isEqualTo(200);
          assertThat(send(1, "GET /a/_doc/0").get().status()).isEqualTo(404);
          assertThat(seals()).isEmpty();
        });
  }

  @Test
  void aDeletionThatWaitsIsNotMadeWithoutAGroup() {
    play(
        () -> {
          run.cluster.servers.forEach(ServerProcess::kill);

          assertThat(race(Holdup.CUT_OFF, "DELETE /a").status()).isEqualTo(503);
          run.cluster.servers.forEach(ServerProcess::startIfDown);
          run.pass(20);
        });
  }

  @Test
  void aGroupsLastMemberAnswersForWhatTheOthersLogged() {
    play(
        () -> {
          Runnable kill = () -> run.cluster.servers.subList(0, 2).forEach(ServerProcess::kill);

          assertThat(race(Holdup.CUT_OFF, "DELETE /a", kill, "PUT /a/_doc/1 {}").status())
              .isEqualTo(503);
          run.pass(5);
          assertThat(send(0, "DELETE /b").get().status()).isEqualTo(200);
          run.cluster.servers.forEach(ServerProcess::startIfDown);
          run.pass(20);
          assertThat(send(1, "GET /a/_doc/1").get().status()).isEqualTo(200);
        });
  }

  @Test
  void aSealWhoseRouterStopsHoldsWritesForSecondsAndErasesNone() {
    play(
        () -> {
          var router = run.cluster.routers.getFirst().node;
          Supplier<Answer> deletion = send(0, "DELETE /a");
          assertThat(run.world.runUntil(() -> !seals().isEmpty(), Duration.ofSeconds(1))).isTrue();
          router.pause();
          run.pass(1);

          assertThat(send(1, "PUT /a/_doc/1 {}").get().status()).isEqualTo(201);
          assertThat(seals()).as("when the write was acknowledged").isEmpty();
          router.resume();

          assertThat(deletion.get().status()).isNotEqualTo(200);
          assertThat(send(1, "GET /a/_doc/1").get().status()).isEqualTo(200);
        });
  }

  @Test
  void aReindexThatWaitsOverwritesNoLaterWrite() {
    String reindex = "POST /_reindex {'source': {'index': 'jobs'}, 'dest': {'index': 'a'}}";
    play(
        () -> {
          race(Holdup.UNREAD, reindex, "PUT /a/_doc/1 {'later': 1}");

          assertThat(send(1, "GET /a/_doc/1").get().json().at("/_source/later").asInt())
              .as("the later write")
              .isEqualTo(1);
        });
  }

  @Test
  void aDeletionErasesNoIndexThatWasRestoredSince() {
    play(
        () -> {
          run.register("1s");
          run.snapshot();
          String restore = "POST /_snapshot/r/s/_restore?wait_for_completion {'indices': 'jobs'}";

          assertThat(race(Holdup.CUT_OFF, "DELETE /jobs", "DELETE /jobs", restore).status())
              .isEqualTo(429);
          assertThat(send(1, "GET /jobs/_doc/1").get().status()).isEqualTo(200);
        });
  }

  @Test
  void oneClientsChangesAreNeverLate() {
    play(
        () -> {
          for (int i = 0; i < 40; i++) {
            assertThat(send(i % 2, i % 2 == 0 ? "PUT /c" : "DELETE /c").get().status())
                .isEqualTo(200);
          }
        });
  }

  @Test
  void aChangeThatWaitsOutAnElectionIsMade() {
    play(
        () -> {
          run.cluster.coordinators.kill(run.cluster.coordinators.leader());

          assertThat(send(0, "DELETE /a").get().status()).isEqualTo(200);
        });
  }

  @Test
  void aRequestWithVeryManyWishesIsStillJudged() {
    String fields =
        String.join(
            ",", IntStream.range(0, 600).mapToObj("'f%d': {'type': 'long'}"::formatted).toList());
    String many = "PUT /a,b/_mapping {'properties': {%s}}".formatted(fields);
    play(() -> refused(Holdup.CUT_OFF, many, "DELETE /a", "PUT /a"));
  }

  private void play(Runnable events) {
    Consumer<BackupScript> script =
        started -> {
          run = started;
          run.ok("PUT", "/a", "");
          run.ok("PUT", "/b", "{'aliases': {'live': {}}}");
          events.run();
        };
    new BackupScript(_ -> new SimCluster.Shape(3, 3, 1, 3, 3, 2), script).run();
  }

  private void refused(Holdup holdup, String first, String... later) {
    var catalogs = new ArrayList<String>();
    Answer answer = race(holdup, first, () -> catalogs.add(catalog()), later);

    assertThat(catalog()).as("after %s", first).isEqualTo(catalogs.getFirst());
    assertThat(answer.status()).as("%s: %s", first, answer).isEqualTo(429);
  }

  private void made(Holdup holdup, String first, String... later) {
    Answer answer = race(holdup, first, later);

    assertThat(answer.status()).as("%s: %s", first, answer).isIn(200, 201);
  }

  private Answer race(Holdup holdup, String first, String... later) {
    return race(holdup, first, () -> {}, later);
  }

  private Answer race(Holdup holdup, String first, Runnable afterLater, String... later) {
    run.pass(5);
    RouterProcess slow = run.cluster.routers.getFirst();
    if (holdup == Holdup.UNREAD) {
      slow.node.pause();
    } else {
      run.cluster.config.coordinators().forEach(each -> run.world.cut(slow.address, each));
    }
    long cameNanos = run.world.nowNanos();
    Supplier<Answer> answer = send(0, first);
    run.world.runFor(Duration.ofMillis(30));
    if (holdup == Holdup.BEGUN) {
      slow.node.pause();
    }
    Stream.of(later)
        .forEach(
            each -> assertThat(send(1, each).get().status()).as(each).isIn(200, 201, 400, 404));
    afterLater.run();
    int leader = run.cluster.coordinators.leader();
    if (holdup == Holdup.ELECTION) {
      run.cluster.coordinators.kill(leader);
    }
    Duration held = Duration.ofMillis(holdup == Holdup.UNREAD ? 450 : 1_000);
    run.world.runFor(held.minusNanos(run.world.nowNanos() - cameNanos));
    run.world.heal();
    if (slow.node.isPaused()) {
      slow.node.resume();
    }
    Answer got = answer.get();
    if (holdup == Holdup.ELECTION) {
      run.cluster.coordinators.start(leader);
    }
    return got;
  }

  private List<Seal> seals() {
    return Seal.in(run.cluster.map().registry());
  }

  private String catalog() {
    var map = run.cluster.map();
    return List.of(map.indexes(), map.registry(), map.pinnedWords()).toString();
  }

  /** Returns what waits for the reply. */
  private Supplier<Answer> send(int router, String request) {
    String[] parts = (request + " ").split(" ", 3);
    var call = new Call(parts[0], parts[1], parts[2].strip().replace('\'', '"'));
    var answers = new ArrayList<Answer>();
    run.cluster.routers.get(router).http.send(call, () -> false, answers::add);
    return () -> {
      assertThat(run.world.runUntil(() -> !answers.isEmpty(), Duration.ofMinutes(1))).isTrue();
      return answers.getFirst();
    };
  }
}
