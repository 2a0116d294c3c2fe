package io.evenkeel.tools.verify.history;

import static io.evenkeel.tools.verify.history.WriteIntent.Condition.CREATE;
import static io.evenkeel.tools.verify.history.WriteIntent.Condition.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.tools.verify.history.Event.Call;
import io.evenkeel.tools.verify.history.Event.Get;
import io.evenkeel.tools.verify.history.Event.Receipt;
import io.evenkeel.tools.verify.history.Event.Shown;
import io.evenkeel.tools.verify.history.Event.Write;
import io.evenkeel.tools.verify.history.WriteIntent.Verb;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Superseded writes, true and false. */
class RaceCheckTest extends MadeUpHistories {
  private static final String RACED = WriteIntent.id(BlockKind.RACED.block("r"), 0);
  private static final Write STORED = write(100, WriteIntent.put(RACED, 1, NONE), 201, 1);
  private static final WriteIntent SLOW = WriteIntent.put(RACED, 2, NONE);

  @Test
  void aWriteMayBeSupersededByOneThatOverlapsIt() {
    assertThat(broken(STORED, superseded(95, SLOW, 1), get(200, 1, 1))).isEmpty();
    assertThat(broken(write(100, STORED.change(), 500, 0), superseded(95, SLOW, 1))).isEmpty();
  }

  @Test
  void butNotByOneThatHadEndedOrHadNotBegun() {
    assertThat(broken(STORED, superseded(111, SLOW, 1))).containsExactly(Promise.ORDERED);
    assertThat(broken(STORED, superseded(89, SLOW, 1))).containsExactly(Promise.ORDERED);
  }

  @Test
  void norByOneThatWasNotStored() {
    assertThat(broken(write(100, STORED.change(), 429, 0), superseded(95, SLOW, 1)))
        .containsExactly(Promise.ORDERED);
    assertThat(broken(superseded(100, STORED.change(), 1), superseded(95, SLOW, 1)))
        .containsExactly(Promise.ORDERED);
  }

  @Test
  void norByOneThatLeavesSomeOfIt() {
    Write update = write(100, new WriteIntent(RACED, 1, Verb.UPSERT, NONE, 0), 201, 1);
    var otherUpdate = new WriteIntent(RACED, 2, Verb.UPSERT, NONE, 0);

    assertThat(broken(update, superseded(95, otherUpdate, 1))).isEmpty();
    assertThat(broken(update, superseded(95, SLOW, 1))).containsExactly(Promise.ORDERED);
  }

  @Test
  void aWriteWithAConditionIsNeverSuperseded() {
    assertThat(broken(STORED, superseded(95, WriteIntent.put(RACED, 2, CREATE), 1)))
        .containsExactly(Promise.ORDERED);
  }

  @Test
  void norIsOneOfAListingsOnlyWriter() {
    assertThat(broken(FIRST, superseded(200, WriteIntent.put(ID, 2, NONE), 1)))
        .containsExactly(Promise.ORDERED);
  }

  @Test
  void aSupersededWriteIsNeverSeen() {
    assertThat(broken(STORED, superseded(95, SLOW, 1), get(200, 2, 1)))
        .containsExactly(Promise.ORDERED);
  }

  @Test
  void whatReplacedItIsThereOnceItIsAnswered() {
    Write unanswered = write(200, WriteIntent.put(RACED, 3, NONE), Event.NO_REPLY, 0);

    assertThat(broken(STORED, unanswered, superseded(195, SLOW, 2), get(300, 3, 2))).isEmpty();
    assertThat(broken(STORED, unanswered, superseded(195, SLOW, 2), get(300, 1, 1)))
        .containsExactly(Promise.ORDERED);
  }

  @Test
  void storedWritesHaveRisingVersionsAndAreNotLost() {
    Get absent = new Get(call(300, 200), List.of(), List.of(RACED));

    assertThat(broken(STORED, write(95, SLOW, 200, 1))).containsExactly(Promise.ORDERED);
    assertThat(broken(STORED, write(50, SLOW, 200, 2))).containsExactly(Promise.ORDERED);
    assertThat(broken(STORED, absent)).containsExactly(Promise.ORDERED);
    assertThat(broken(STORED, write(200, WriteIntent.delete(RACED, 2, NONE), 200, 2), absent))
        .isEmpty();
  }

  private static Write superseded(long millis, WriteIntent change, long version) {
    Call call = call(millis, 200);
    return new Write(call, change, new Receipt(version, Receipt.NO_SEQ_NO, 1, 3, false));
  }

  private static Get get(long millis, long revision, long version) {
    return new Get(call(millis, 200), List.of(new Shown(RACED, revision, version)), List.of());
  }
}
