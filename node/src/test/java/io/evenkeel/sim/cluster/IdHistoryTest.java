package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.replication.Condition;
import io.evenkeel.replication.Versions;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.replication.WriteResult.Effect;
import org.junit.jupiter.api.Test;

/** The simulator's ledger catches a write that is said to be superseded, and was lost. */
class IdHistoryTest {
  private static final WriteResult SUPERSEDED =
      new WriteResult.Written(Effect.NOOP, 1, Versions.NO_SEQ_NO, 1, 3);
  private static final WriteResult STORED = new WriteResult.Written(Effect.NOT_FOUND, 1, 0, 1, 3);

  private final IdHistory id = new IdHistory("a", false);

  @Test
  void aLateWriteIsSupersededOnlyByOneThatWasSentAfterItCame() {
    int before = id.next();
    delete(STORED);
    int after = id.next();

    id.answeredLate(SUPERSEDED, before);
    assertThatThrownBy(() -> id.answeredLate(SUPERSEDED, after))
        .hasMessageContaining("no concurrent one replaced it");
    assertThatThrownBy(() -> id.answeredLate(STORED, before)).hasMessageContaining("undid");
  }

  @Test
  void theLastWriteIsNeverSuperseded() {
    delete(STORED);

    assertThatThrownBy(() -> delete(SUPERSEDED)).hasMessageContaining("none was sent after it");
  }

  private void delete(WriteResult result) {
    id.sent(WriteOp.delete(1, 1, "a", Condition.NONE));
    id.answered(result, 0);
  }
}
