package io.evenkeel.replication.client;

import static io.evenkeel.replication.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.replication.ClientMessage.Obstacle;
import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.ClientMessage.Stage;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.runtime.Permit;
import io.evenkeel.store.RequestId;
import java.util.List;
import org.junit.jupiter.api.Test;

class PendingPartTest {
  private final PendingPart pending =
      new PendingPart(
          new Part(
              new RequestId(1, 1),
              0,
              0,
              1,
              new long[0],
              List.of(),
              List.of(),
              null,
              true,
              Stage.FRESH,
              new RequestId(1, 1),
              null,
              null,
              null),
          0,
          Permit.ALWAYS,
          new PendingPart.History(true, 0, Timing.BALANCE_DEADLINE, 0),
          0);

  @Test
  void aPartThatWaitedForBalanceStillOutlastsAFailover() {
    pending.start(0);
    decline(Obstacle.OVERLOADED, 8);
    decline(Obstacle.NOT_LEADER, 9);

    assertThat(pending.failure(12 * SECOND)).isNull();
    assertThat(pending.failure(13 * SECOND)).extracting(WriteResult.Failed::status).isEqualTo(503);
  }

  @Test
  void aLeaderThatStaysBusyEndsInA429() {
    pending.start(0);
    decline(Obstacle.OVERLOADED, 19);

    assertThat(pending.failure(20 * SECOND)).isNull();
    assertThat(pending.failure(21 * SECOND)).extracting(WriteResult.Failed::status).isEqualTo(429);
  }

  @Test
  void aBulkThatIsCrowdedOutWaitsUntilItsDeadline() {
    pending.start(0);
    decline(Obstacle.BUSY, 1);
    pending.crowdedOut(false, SECOND);
    decline(Obstacle.BUSY, 9);
    assertThat(pending.failure(9 * SECOND)).isNull();

    decline(Obstacle.BUSY, 10);
    assertThat(pending.failure(10 * SECOND)).extracting(WriteResult.Failed::status).isEqualTo(429);
  }

  @Test
  void itIsRefusedAtOnceIfOthersHaveWaitedInVain() {
    pending.start(0);
    decline(Obstacle.BUSY, 1);
    pending.crowdedOut(true, SECOND);

    assertThat(pending.failure(SECOND)).extracting(WriteResult.Failed::status).isEqualTo(429);
  }

  @Test
  void aBulkWaitsForRoomWhileOthersAreGettingSome() {
    pending.start(0);
    decline(Obstacle.QUEUED, 25);
    decline(Obstacle.UNEVEN, 34);
    assertThat(pending.failure(34 * SECOND)).isNull();

    decline(Obstacle.UNEVEN, 36);
    assertThat(pending.failure(36 * SECOND)).extracting(WriteResult.Failed::status).isEqualTo(429);
  }

  @Test
  void itDoesSoUntilItsRequestsDeadline() {
    pending.start(0);
    for (int second = 5; second < 120; second += 5) {
      decline(Obstacle.QUEUED, second);
      assertThat(pending.failure(second * SECOND)).isNull();
    }

    decline(Obstacle.QUEUED, 121);
    assertThat(pending.failure(121 * SECOND)).extracting(WriteResult.Failed::status).isEqualTo(429);
  }

  private void decline(Obstacle obstacle, int second) {
    pending.sent(second, 1, second * SECOND);
    pending.declined(second, obstacle, second * SECOND);
  }
}
