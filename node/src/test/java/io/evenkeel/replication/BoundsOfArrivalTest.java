package io.evenkeel.replication;

import static io.evenkeel.replication.Rig.status;
import static io.evenkeel.replication.Rig.written;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.replication.WriteOp.Arrival;
import io.evenkeel.runtime.Arrived;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A vague date may cost a refusal, but no write, and no client its own next write. */
class BoundsOfArrivalTest {
  private static final String WINDOW = "given-up-write-within-the-window";
  private static final String DELETED = "the deleted listing";

  private final Rig rig = new Rig();

  @BeforeEach
  void store() {
    written(write(rig.router, rig.op("a", "first"), now(rig.router)));
    written(write(rig.otherRouter, rig.op("b", "first"), now(rig.otherRouter)));
    rig.run(0.1);
  }

  @ParameterizedTest
  @CsvSource({"27, 0.48", "29.5, 0.85", "5, 0.35"})
  void anEditThatLayAtItsLeaderDoesNotDropALaterDelete(double idleSeconds, double pauseSeconds) {
    rig.run(idleSeconds);
    written(write(rig.otherRouter, rig.op("b", "busy"), now(rig.otherRouter)));
    SimNode leader = rig.server(rig.leader()).node();
    leader.pause();
    var edit = rig.send(rig.op("a", "given up").arrived(now(rig.router)));
    rig.run(0.3);
    Arrival delete = now(rig.otherRouter);
    rig.run(pauseSeconds - 0.3);
    leader.resume();
    rig.await(edit);

    written(write(rig.otherRouter, delete(), delete));
    assertThat(rig.get("a")).isEqualTo("absent");
  }

  @Test
  void norDoesOneWhoseRoutersClockIsSlow() {
    rig.node(rig.router).driftClock(-0.019);
    Arrival edit = now(rig.router);
    rig.run(0.4);
    Arrival delete = now(rig.otherRouter);
    rig.run(35);
    written(write(rig.router, rig.op("a", "given up"), edit));

    assertThat(write(rig.otherRouter, delete(), delete)).isEqualTo(WriteErrors.LATE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noWriteFollowsARequestThatMayHaveEndedAfterIt(boolean sameRouter) {
    DocumentClient streaming = sameRouter ? rig.router : rig.otherRouter;
    long begun = rig.nowNanos(streaming);
    rig.run(0.1);
    Arrival edit = now(rig.router);
    rig.run(0.4);
    written(write(streaming, delete(), between(begun, rig.nowNanos(streaming), 1)));

    assertThat(write(rig.router, rig.op("a", "given up"), edit)).isEqualTo(WriteErrors.LATE);
  }

  @Test
  void aPipelinesWritesFollowEachOtherHoweverVagueTheirDates() {
    long begun = rig.nowNanos(rig.router);
    for (int n = 0; n < 3; n++) {
      rig.run(0.3);
      written(write(rig.router, rig.op("a", "v" + n), between(begun, rig.nowNanos(rig.router), 7)));
    }

    Arrival ofAnother = between(begun, rig.nowNanos(rig.router), 8);
    assertThat(write(rig.router, rig.op("a", "other"), ofAnother)).isEqualTo(WriteErrors.LATE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"remembers", "has forgotten", "is replaced"})
  void noWriteFollowsALater404(String leader) {
    Arrival put = now(rig.router);
    rig.run(0.3);
    rig.findUnchanged(rig.otherRouter, List.of("new"));
    switch (leader) {
      case "has forgotten" -> rig.run(121);
      case "is replaced" -> rig.losePower(rig.leader());
      default -> {}
    }

    assertThat(write(rig.router, rig.op("new", "given up"), put)).isEqualTo(WriteErrors.LATE);
    written(write(rig.router, rig.op("new", "sent again"), now(rig.router)));
  }

  @ParameterizedTest
  @CsvSource({"false, 200", "true, 429"})
  void aBulksOwn404sAreNotInItsWayOnceTheyAreForgotten(boolean anotherHadOne, int status) {
    long begun = rig.nowNanos(rig.router);
    rig.run(0.2);
    if (anotherHadOne) {
      rig.findUnchanged(rig.otherRouter, List.of("new"));
    }
    rig.run(0.2);
    Arrival bulk = between(begun, rig.nowNanos(rig.router), 1);
    rig.await(
        rig.router.write(
            IntStream.range(0, 4_200).mapToObj(n -> rig.noop("gone" + n, bulk)).toList()));

    assertThat(status(write(rig.router, rig.op("new", "listing"), bulk))).isEqualTo(status);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20, 60})
  void aClientThatWaitsForEachReplyIsNeverRefused(int mostMillisOnALink) {
    rig.world.weather(
        new SimWorld.Weather(Duration.ofMillis(mostMillisOnALink), 0, Duration.ZERO, 0, 0));
    for (int n = 0; n < 60; n++) {
      DocumentClient router = n % 2 == 0 ? rig.router : rig.otherRouter;
      if (n == 30) {
        rig.losePower(rig.leader());
      }
      written(write(router, rig.op("a", "v" + n), now(router)));
    }
  }

  @Test
  @KnownBug(value = WINDOW, failsAt = DELETED)
  void anEditThatWasGivenUpAtOnceUndoesNoDelete() {
    assertAnEditGivesWay(0.003, 0.05);
  }

  @Test
  @KnownBug(value = WINDOW, failsAt = DELETED)
  void norDoesOneThatWaitedLongOnASlowClock() {
    rig.node(rig.router).driftClock(-0.019);

    assertAnEditGivesWay(0.1, 9);
  }

  @Test
  @KnownBug(value = "racing-puts-on-new-tls-connections", failsAt = "its reply")
  void aPlainWriteThatAnotherPassesDuringItsHandshakeIsAcknowledged() {
    long connected = rig.nowNanos(rig.router);
    rig.run(0.02);
    written(write(rig.otherRouter, rig.op("a", "other"), now(rig.otherRouter)));
    rig.run(0.02);

    WriteResult reply =
        write(rig.router, rig.op("a", "slow"), between(connected, rig.nowNanos(rig.router), 1));

    assertThat(status(reply)).as("its reply").isEqualTo(200);
    assertThat(rig.get("a")).isEqualTo("slow");
  }

  private void assertAnEditGivesWay(double gapSeconds, double waitSeconds) {
    Arrival edit = now(rig.router);
    rig.run(gapSeconds);
    written(write(rig.otherRouter, delete(), now(rig.otherRouter)));
    rig.run(waitSeconds);

    assertThat(status(write(rig.router, rig.op("a", "given up"), edit))).isIn(200, 429);
    assertThat(rig.get("a")).as(DELETED).isEqualTo("absent");
  }

  private WriteOp delete() {
    return WriteOp.delete(rig.indexId(), 1, "a", Condition.NONE);
  }

  private WriteResult write(DocumentClient router, WriteOp op, Arrival request) {
    return rig.await(router.write(List.of(op.arrived(request)))).getFirst();
  }

  private static Arrival between(long earliestNanos, long latestNanos, long connection) {
    return Arrival.of(new Arrived(earliestNanos, latestNanos, connection), true);
  }

  private Arrival now(DocumentClient router) {
    return new Arrival(rig.nowNanos(router), true);
  }
}
