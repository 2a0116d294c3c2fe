package io.evenkeel.replication;

import static io.evenkeel.replication.Rig.written;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.replication.WriteOp.Arrival;
import io.evenkeel.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Slow writes that a leader refuses, though it could take them and undo nothing. */
class NeedlessRefusalsTest {
  private static final String BUG = "new-leader-refuses-late-writes";
  private static final String SLOW = "{\"title\":\"slow\"}";
  private static final String REPLY = "the slow write's reply";

  private final Rig rig = new Rig();
  private Arrival slow;

  @BeforeEach
  void letAWriteArrive() {
    written(other(rig.op("a", "first").arrived(now(rig.otherRouter))));
    rig.put("b", "for a reading of the leader's clock");
    rig.run(0.1);
    slow = now(rig.router);
    rig.run(0.03);
  }

  @Test
  @KnownBug(value = BUG, failsAt = REPLY)
  void oneThatNoRequestHasPassedOutlastsARestartOfAllMembers() {
    rig.restartAll(5);

    assertItIsAcknowledged("first", SLOW);
  }

  @Test
  @KnownBug(value = BUG, failsAt = REPLY)
  void anIndexGoesBeforeALaterUpdate() {
    written(other(rig.update("a", "{\"pay\":1}", "{'pay': 1}", now(rig.otherRouter))));

    assertItIsAcknowledged("{\"pay\":1}", "{\"title\":\"slow\",\"pay\":1}");
  }

  @Test
  @KnownBug(value = "racing-updates-are-refused", failsAt = REPLY)
  void anUpdateGoesBeforeALaterOneOfItsField() {
    written(other(rig.update("a", "{\"pay\":2}", "{'pay': 2}", now(rig.otherRouter))));
    WriteResult reply = rig.write(rig.update("a", "{\"pay\":1}", "{'pay': 1}", slow));

    assertThat(rig.get("a")).isEqualTo("{\"pay\":2}");
    assertThat(Rig.status(reply)).isIn(200, 429);
    assertThat(reply).as(REPLY).isInstanceOf(WriteResult.Written.class);
  }

  @Test
  void oneThatWasPassedJustBeforeAFailoverIsSuperseded() {
    written(other(rig.op("a", "later").arrived(now(rig.otherRouter))));
    rig.losePower(rig.leader());

    assertItIsAcknowledged("later", "later");
  }

  /** Takes the listing that a refusal must leave, and the one that an acknowledgement must. */
  private void assertItIsAcknowledged(String ifRefused, String ifAcknowledged) {
    WriteResult reply = rig.write(rig.op("a", SLOW).arrived(slow));

    assertThat(rig.get("a")).isEqualTo(reply.equals(WriteErrors.LATE) ? ifRefused : ifAcknowledged);
    assertThat(Rig.status(reply)).isIn(200, 429);
    assertThat(reply).as(REPLY).isInstanceOf(WriteResult.Written.class);
  }

  private WriteResult other(WriteOp op) {
    return rig.await(rig.otherRouter.write(List.of(op))).getFirst();
  }

  private Arrival now(DocumentClient router) {
    return new Arrival(rig.nowNanos(router), true);
  }
}
