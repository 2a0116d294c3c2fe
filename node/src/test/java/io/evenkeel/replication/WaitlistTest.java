package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.replication.ClientMessage.WriteReply;
import io.evenkeel.runtime.Permit;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Far more new listings wait at one leader than it has turns for. */
class WaitlistTest {
  private static final int MANY = 1_000;

  private final Rig rig = new Rig();

  @Test
  void thoseFarBackAreNotTriedAgainAndOutlastAMinute() {
    var writes = send("queued", MANY, Permit.ALWAYS);
    ReluctantPlacer placer = rig.server(rig.leader()).placer();
    int before = placer.turnsLacked;
    giveTurns(120, 15);
    assertThat(placer.turnsLacked - before).as("tries in 8 s").isLessThan(2 * MANY);

    giveTurns(MANY, 15);
    assertWritten(writes);
  }

  @Test
  void aLeaderWithFewTurnsHasFewRenewed() {
    send("queued", 300, Permit.ALWAYS);
    giveTurns(25, 5);
    ReluctantPlacer placer = rig.server(rig.leader()).placer();
    int before = placer.turnsLacked;
    giveTurns(50, 5);

    assertThat(placer.turnsLacked - before).as("tries in 10 s").isLessThan(400);
  }

  @Test
  void thoseThatFindNoRoomLetTheOthersPass() {
    send("roomless", 400, Permit.ALWAYS);
    var writes = send("queued", 10, Permit.ALWAYS);
    giveTurns(500, 100);

    assertWritten(writes);
  }

  @Test
  void ifTheLineStandsStillAllAreRefused() {
    var writes = send("queued", MANY, Permit.ALWAYS);
    rig.run(12);

    assertThat(writes).allMatch(write -> Rig.status(write.getNow(null)) == 429);
  }

  @Test
  void thoseThatWereGivenUpAreNotAppliedAndHoldUpOthersOnlyBriefly() {
    var state = new AtomicReference<>(Permit.State.HOLDS);
    send("queued-unwanted", MANY, state::get);
    var wanted = send("queued", 10, Permit.ALWAYS);
    state.set(Permit.State.ENDED);
    rig.run(2.5);
    giveTurns(200, 100);

    assertWritten(wanted);
    assertThat(rig.get("queued-unwanted" + (MANY - 1))).isEqualTo("absent");
  }

  @Test
  void callsThatAreLostOnlyDelayThem() {
    var writes = send("queued", 300, Permit.ALWAYS);
    rig.world.filter((_, _, message) -> message instanceof WriteReply);
    giveTurns(200, 100);
    rig.heal();
    giveTurns(1_000, 100);

    assertWritten(writes);
  }

  @Test
  void theyGoToANewLeader() {
    var writes = send("queued", 300, Permit.ALWAYS);
    int old = rig.leader();
    rig.kill(old);
    rig.until(() -> rig.leader() != old);
    giveTurns(600, 100);

    assertWritten(writes);
  }

  private List<CompletableFuture<WriteResult>> send(String prefix, int count, Permit permit) {
    return IntStream.range(0, count)
        .mapToObj(
            number -> {
              var write = rig.router.write(List.of(rig.op(prefix + number, "text")), permit);
              rig.world.runFor(Duration.ofMillis(1));
              return write.thenApply(List::getFirst);
            })
        .toList();
  }

  private void giveTurns(int turns, int perSecond) {
    for (int turn = 0; turn < turns; turn++) {
      rig.server(rig.leader()).placer().giveTurn();
      rig.run(1.0 / perSecond);
    }
  }

  private static void assertWritten(List<CompletableFuture<WriteResult>> writes) {
    assertThat(writes.stream().map(write -> write.getNow(null)))
        .allMatch(WriteResult.Written.class::isInstance);
  }
}
