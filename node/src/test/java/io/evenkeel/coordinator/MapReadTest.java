package io.evenkeel.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.CoordinatorCalls;
import io.evenkeel.map.Group;
import io.evenkeel.map.Outcome;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Futures;
import io.evenkeel.sim.SimCoordinators;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Asking the coordinators for the newest version is a linearizable read. */
class MapReadTest {
  private static final int SERVERS = 150;
  private static final Command PIN = new Command.PinWords(List.of("word"), List.of());

  private final Rig rig = new Rig(1, SimCoordinators.cluster(3, SERVERS, SERVERS, 3));
  private int leader;

  @BeforeEach
  void layOut() {
    IntStream.range(0, SERVERS).forEach(rig::server);
    rig.await("the layout", () -> rig.coordinators.map().laidOut());
    rig.world.runFor(Duration.ofSeconds(5));
    leader = rig.coordinators.leader();
  }

  @Test
  void readsWriteNothingToTheLog() {
    byte[] before = rig.coordinators.disk(leader).read();

    for (int i = 0; i < 100; i++) {
      assertThat(rig.submit(Command.NOTHING))
          .isEqualTo(new Outcome.Applied(rig.leadersMap().version()));
    }

    assertThat(rig.coordinators.disk(leader).read()).isEqualTo(before);
  }

  @Test
  void readsDoNotHurryMovesIntoMoreVersions() {
    long alone = versionsInFiveSecondsOfMoves(false);

    assertThat(alone).isPositive();
    assertThat(versionsInFiveSecondsOfMoves(true)).isLessThanOrEqualTo(alone + 1);
  }

  private long versionsInFiveSecondsOfMoves(boolean reading) {
    long before = rig.leadersMap().version();
    for (int step = 0; step < 500; step++) {
      Group group = rig.leadersMap().group(0);
      var _ = send(new Command.PublishGeneration(0, group.epoch(), group.generation() + 1));
      if (reading) {
        var _ = send(Command.NOTHING);
      }
      rig.world.runFor(Duration.ofMillis(10));
    }
    return rig.leadersMap().version() - before;
  }

  @Test
  void aFollowerConfirmsAtMostFiftyTimesASecond() {
    Address follower = rig.coordinators.address((leader + 1) % 3);
    var packets = new AtomicInteger();
    rig.world.filter(
        (_, to, message) -> {
          if (to.equals(follower) && message instanceof RaftPacket) {
            packets.incrementAndGet();
          }
          return false;
        });

    for (int step = 0; step < 5_000; step++) {
      var _ = send(Command.NOTHING);
      rig.world.runFor(Duration.ofNanos(200_000));
    }

    assertThat(packets.get()).as("with heartbeats").isBetween(40, 59);
  }

  @Test
  void aReadShowsAChangeThatWasAcceptedBeforeIt() {
    rig.pin("first"); // The next entry waits for its turn.
    long before = rig.leadersMap().version();
    var _ = send(PIN);
    rig.world.runFor(Duration.ofMillis(2));

    assertThat(rig.await(send(Command.NOTHING))).isEqualTo(done(before + 1));
  }

  @Test
  void aDeposedLeaderAnswersNoReadWithAConfirmationThatBeganBeforeIt() {
    long before = rig.leadersMap().version();
    List<Runnable> delayed = holdRepliesToTheLeader();
    var early = send(Command.NOTHING);
    rig.world.runFor(Duration.ofMillis(30));
    SimNode old = rig.coordinators.node(leader);
    // Its clock nearly stands, so that it does not give up the lead by itself.
    old.driftClock(-0.97);
    old.delayTimers(Duration.ofMinutes(1));
    SimWorld.Filter cut =
        (from, to, _) ->
            to.equals(old.self())
                || (from.equals(old.self()) && !to.equals(rig.client.node().self()));
    rig.world.filter(cut);
    rig.pin("word");

    old.delayTimers(Duration.ZERO);
    var late = new CompletableFuture<CoordinatorCalls.Reply>();
    letThrough(() -> Futures.relay(send(Command.NOTHING), late), cut);
    letThrough(() -> delayed.forEach(Runnable::run), cut);
    rig.world.filter((_, _, _) -> false);

    assertThat(rig.await(early)).isEqualTo(done(before));
    assertThat(rig.await(late)).isInstanceOf(CoordinatorCalls.NotLeader.class);
  }

  private void letThrough(Runnable sending, SimWorld.Filter cut) {
    rig.world.filter((_, _, _) -> false);
    sending.run();
    rig.world.filter(cut);
    rig.world.runFor(Duration.ofMillis(10));
  }

  private List<Runnable> holdRepliesToTheLeader() {
    List<Runnable> held = new ArrayList<>();
    rig.world.filter(
        (from, to, message) -> {
          int sender = rig.cluster.coordinators().indexOf(from);
          return sender >= 0
              && to.equals(rig.coordinators.address(leader))
              && held.add(() -> rig.coordinators.node(sender).send(to, message));
        });
    return held;
  }

  private static CoordinatorCalls.Reply done(long version) {
    return new CoordinatorCalls.Done(List.of(new Outcome.Applied(version)));
  }

  private CompletableFuture<CoordinatorCalls.Reply> send(Command command) {
    return rig.client
        .node()
        .calls()
        .call(
            rig.coordinators.address(leader),
            new CoordinatorCalls.Submit(List.of(command), null, false, null),
            Duration.ofSeconds(30));
  }
}
