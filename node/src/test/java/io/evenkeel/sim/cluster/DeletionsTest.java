package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.http.SimHttp.Call;
import io.evenkeel.map.Command;
import io.evenkeel.map.Seal;
import io.evenkeel.replication.ClientMessage.WriteAttempt;
import io.evenkeel.runtime.Address;
import io.evenkeel.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An index's deletion erases no write that is sent once its client has been answered or has given
 * up. {@link LateChangesTest} has the deletions that wait for the coordinators.
 */
class DeletionsTest {

  private BackupScript run;

  @Test
  void laterWritesStayWhateverFailsOrSplits() {
    int count = Integer.getInteger("sim.seeds", 6);
    Seeds seeds = Seeds.runWhole(DeletionRun::new, Integer.getInteger("sim.first", 0), count);
    System.out.println(seeds.tally);

    assertThat(seeds.failures).isEmpty();
    assertThat(List.of(DeletionRun.MADE, DeletionRun.GIVEN_UP, DeletionRun.KEPT))
        .allSatisfy(what -> assertThat(seeds.tally.of(what)).as(what).isGreaterThan(count));
  }

  @Test
  void groupsThatAreCutOffWithAnotherRouterKeepWhatTheyAcknowledge() {
    play(
        () -> {
          List<Address> side =
              Stream.concat(
                      run.cluster.servers.stream().map(server -> server.address),
                      Stream.of(run.cluster.routers.get(1).address))
                  .toList();
          run.world.filter((from, to, _) -> side.contains(from) != side.contains(to));

          Answer deletion = send(0, "DELETE", "/a", "").get();
          assertThat(put(1, "/a/_doc/later")).isEqualTo(201);
          run.world.filter((_, _, _) -> false);
          run.pass(20);

          assertThat(get("/a/_doc/later")).as("the later write").isEqualTo(200);
          assertThat(deletion.status()).isEqualTo(503);
        });
  }

  @Test
  void aRouterThatReachesNoLeaderDeletesNothingWhileOthersWrite() {
    play(
        () -> {
          Address router = run.cluster.routers.getFirst().address;
          List<Address> coordinators = run.cluster.config.coordinators();
          run.world.filter(
              (from, to, _) ->
                  !coordinators.contains(to)
                      && !to.equals(router)
                      && (from.equals(router) || coordinators.contains(from)));
          Supplier<Answer> deletion = send(0, "DELETE", "/a", "");
          run.world.runFor(Duration.ofMillis(600));

          assertThat(put(1, "/a/_doc/later")).isEqualTo(201);
          var _ = deletion.get();
          run.world.filter((_, _, _) -> false);
          run.pass(20);

          assertThat(get("/a/_doc/later")).as("the later write").isEqualTo(200);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 5, 10, 20, 40, 80})
  void aClientThatHangsUpAtOnceKeepsItsNextWrite(int millis) {
    play(
        () -> {
          var closed = new AtomicBoolean();
          Supplier<Answer> deletion = send(0, new Call("DELETE", "/a", ""), closed::get);
          run.world.runFor(Duration.ofMillis(millis));
          closed.set(true);

          int status = put(1, "/a/_doc/later");
          var _ = deletion.get();
          run.pass(15);

          assertThat(status).isIn(201, 429);
          assertThat(get("/a/_doc/later")).isEqualTo(status == 201 ? 200 : 404);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 50, 200, 400})
  void soDoesOneWhoseCloseIsHidden(int millis) {
    play(
        () -> {
          assertThat(deletePassedAfter(millis).status()).isEqualTo(503);
          assertThat(get("/a/_doc/later")).isEqualTo(200);
        });
  }

  @Test
  @KnownBug(value = "deletion-takes-a-simultaneous-write", failsAt = "the later write")
  void howeverSoonItGivesUp() {
    play(
        () -> {
          // The router reads its leader's clock now, and so sends the write at once.
          assertThat(send(1, "DELETE", "/a/_doc/later", "").get().status()).isEqualTo(404);
          var _ = deletePassedAfter(1);
          assertThat(get("/a/_doc/later")).as("the later write").isEqualTo(200);
        });
  }

  /** No leader hears of the deletion until a write through another router is acknowledged. */
  private Answer deletePassedAfter(int millis) {
    Address router = run.cluster.routers.getFirst().address;
    run.world.filter((from, _, _) -> from.equals(router));
    Supplier<Answer> deletion = send(0, "DELETE", "/a", "");
    run.world.runFor(Duration.ofMillis(millis));
    assertThat(put(1, "/a/_doc/later")).isEqualTo(201);
    run.world.filter((_, _, _) -> false);
    return deletion.get();
  }

  @Test
  void aFeedCannotPassTheNextTry() {
    play(
        () -> {
          assertThat(deletePassedAfter(50).status()).isEqualTo(503);
          feed();
          run.pass(1);

          assertThat(deleteWithoutWordTo(_ -> true).status()).isEqualTo(200);
          assertThat(get("/a/_doc/first")).isEqualTo(404);
        });
  }

  @Test
  void norTheFirstWhileItsSealIsOnItsWay() {
    play(
        () -> {
          feed();
          run.pass(1);

          assertThat(deleteWithoutWordTo(run.cluster.config.coordinators()::contains).status())
              .isEqualTo(200);
          assertThat(get("/a/_doc/first")).isEqualTo(404);
        });
  }

  @Test
  void writesGoOnIfNoNextTryComes() {
    play(
        () -> {
          assertThat(deletePassedAfter(50).status()).isEqualTo(503);
          long sentNanos = run.world.nowNanos();

          assertThat(put(1, "/a/_doc/next")).isEqualTo(201);
          assertThat(Duration.ofNanos(run.world.nowNanos() - sentNanos))
              .isBetween(Duration.ofMillis(1_900), Duration.ofSeconds(3));
        });
  }

  @Test
  void anIndexThatIsBeingRestoredNeedsNoWordFromTheLeaders() {
    play(
        () -> {
          run.begin("1s");
          run.ok("DELETE", "/a", "");
          List<Address> servers = run.cluster.servers.stream().map(each -> each.address).toList();
          run.world.filter(
              (_, to, message) -> servers.contains(to) && message instanceof WriteAttempt);
          run.ok("POST", SnapshotRun.REPOSITORY + "/s/_restore", "{'indices': 'a'}");
          run.pass(1);

          assertThat(send(0, "DELETE", "/a", "").get().status()).isEqualTo(200);
          run.world.filter((_, _, _) -> false);
          run.pass(5);
          assertThat(get("/a/_doc/first")).isEqualTo(404);
        });
  }

  /** A write every 5 ms for 2 s. */
  private void feed() {
    for (int i = 0; i < 400; i++) {
      String listing = "/a/_doc/" + i;
      run.world.after(
          Duration.ofMillis(5L * i),
          () -> {
            var _ = send(1, "PUT", listing, "{}");
          });
    }
  }

  /** For its first 100 ms, the deleting router cannot reach those nodes. */
  private Answer deleteWithoutWordTo(Predicate<Address> nodes) {
    Address router = run.cluster.routers.getFirst().address;
    List<Address> others =
        run.cluster.addresses().stream()
            .filter(nodes)
            .filter(each -> !each.equals(router))
            .toList();
    others.forEach(each -> run.world.cut(router, each));
    run.world.after(Duration.ofMillis(100), run.world::heal);
    return send(0, "DELETE", "/a", "").get();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aDeletionOutlastsServersThatFreeze(int frozen) {
    play(
        () -> {
          List<ServerProcess> servers = run.cluster.servers.subList(0, frozen);
          servers.forEach(server -> server.node.pause());

          assertThat(send(0, "DELETE", "/a", "").get().status()).isEqualTo(200);
          servers.forEach(server -> server.node.resume());
          run.pass(20);
        });
  }

  @Test
  void groupsThatAreDownStopADeletionUntilTheirServersAreDeclaredLost() {
    play(
        () -> {
          run.cluster.servers.forEach(ServerProcess::kill);
          run.pass(15);
          assertThat(send(0, "DELETE", "/a", "").get().status()).isEqualTo(503);

          run.cluster.map().servers().stream()
              .map(server -> new Command.DeclareLost(server.id()))
              .forEach(command -> run.operator.order(command, _ -> {}));
          run.pass(2);

          assertThat(send(0, "DELETE", "/a", "").get().status()).isEqualTo(200);
        });
  }

  @Test
  void aSealThatOutlastsTheCoordinatorsHoldsUpNoOtherIndex() {
    play(
        () -> {
          sealAndLoseCoordinators();
          String large = "{\"pad\": \"%s\"}".formatted("x".repeat(100_000));
          List<Supplier<Answer>> held =
              IntStream.range(0, 40).mapToObj(i -> send(1, "PUT", "/a/_doc/" + i, large)).toList();
          run.pass(1);

          Supplier<Answer> other = send(1, "PUT", "/jobs/_doc/2", "{}");
          long sentNanos = run.world.nowNanos();
          assertThat(other.get().status()).isEqualTo(201);
          assertThat(Duration.ofNanos(run.world.nowNanos() - sentNanos))
              .isLessThan(Duration.ofSeconds(1));

          assertThat(held.stream().map(Supplier::get))
              .allSatisfy(
                  answer -> {
                    assertThat(answer.status()).isEqualTo(429);
                    assertThat(answer.toString()).contains("deletion");
                  });
          IntStream.range(0, 3).forEach(run.cluster.coordinators::start);
          run.pass(20);
          assertThat(put(1, "/a/_doc/later")).isEqualTo(201);
          assertThat(get("/a/_doc/first")).isEqualTo(200);
        });
  }

  private static boolean isQuestion(Object message) {
    return message instanceof WriteAttempt attempt
        && attempt.parts().stream().anyMatch(part -> part.ops().isEmpty());
  }

  /** The deletion never reaches them, but the servers cannot know that. */
  private void sealAndLoseCoordinators() {
    run.world.filter((_, _, message) -> isQuestion(message));
    var _ = send(0, "DELETE", "/a", "");
    awaitSeal();
    run.world.runFor(Duration.ofMillis(200));
    IntStream.range(0, 3).forEach(run.cluster.coordinators::kill);
    run.cluster.routers.getFirst().kill();
    run.world.filter((_, _, _) -> false);
    run.pass(5);
  }

  private void awaitSeal() {
    assertThat(
            run.world.runUntil(
                () -> !Seal.in(run.cluster.map().registry()).isEmpty(), Duration.ofSeconds(1)))
        .isTrue();
  }

  private void play(Runnable events) {
    new BackupScript(
            _ -> new SimCluster.Shape(3, 3, 1, 3, 3, 2),
            started -> {
              run = started;
              run.ok(
                  "PUT",
                  "/a",
                  "{'mappings': {'properties': {'pad': {'type': 'keyword', 'ignore_above': 9}}}}");
              assertThat(put(1, "/a/_doc/first")).isEqualTo(201);
              run.pass(5);
              events.run();
            })
        .run();
  }

  private int put(int router, String listing) {
    return send(router, "PUT", listing, "{}").get().status();
  }

  private int get(String listing) {
    return send(1, "GET", listing, "").get().status();
  }

  private Supplier<Answer> send(int router, String method, String url, String body) {
    return send(router, new Call(method, url, body), () -> false);
  }

  /** Returns what waits for the reply. */
  private Supplier<Answer> send(int router, Call call, BooleanSupplier closed) {
    var answers = new ArrayList<Answer>();
    run.cluster.routers.get(router).http.send(call, closed, answers::add);
    return () -> {
      assertThat(run.world.runUntil(() -> !answers.isEmpty(), Duration.ofMinutes(1))).isTrue();
      return answers.getFirst();
    };
  }
}
