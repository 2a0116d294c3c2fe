package io.evenkeel.tools.verify.history;

import static io.evenkeel.tools.verify.history.WriteIntent.Condition.CREATE;
import static io.evenkeel.tools.verify.history.WriteIntent.Condition.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.tools.verify.history.Event.Call;
import io.evenkeel.tools.verify.history.Event.Get;
import io.evenkeel.tools.verify.history.Event.Level;
import io.evenkeel.tools.verify.history.Event.Receipt;
import io.evenkeel.tools.verify.history.Event.Sent;
import io.evenkeel.tools.verify.history.Event.Shown;
import io.evenkeel.tools.verify.history.Event.Write;
import io.evenkeel.tools.verify.history.WriteIntent.Verb;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Superseded and late writes, true and false. */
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

    assertThat(broken(update, superseded(95, SLOW, 1))).containsExactly(Promise.ORDERED);
    assertThat(broken(new Level(0, 17), update, superseded(95, SLOW, 1)))
        .containsExactly(Promise.ORDERED);
  }

  @Test
  void norByOneWhoseReplyWasLostLongBefore() {
    Write unanswered = write(100, STORED.change(), Event.NO_REPLY, 0);

    assertThat(broken(unanswered, superseded(105, SLOW, 1))).isEmpty();
    assertThat(broken(unanswered, superseded(5_000, SLOW, 1))).containsExactly(Promise.ORDERED);
  }

  @Test
  void norByOneThatWasSentFirstAndHeldUp() {
    Write held = heldUp(0, STORED.change(), 201, 1);

    assertThat(broken(held, superseded(10, SLOW, 1))).isEmpty();
    assertThat(broken(held, superseded(12, SLOW, 1))).containsExactly(Promise.ORDERED);
  }

  @Test
  void norByOneThatCameBeforeItsBody() {
    Write early = superseded(95, SLOW, 1);
    var call = new Call(0, 50_000, 210_000, 200);

    assertThat(broken(STORED, new Write(call, SLOW, early.receipt(), new Sent(200_000, 201_000))))
        .containsExactly(Promise.ORDERED);
  }

  @Test
  void anUpdateIsSupersededOnlyWhileALeaderMayRunTheLastRelease() {
    Write update = superseded(95, new WriteIntent(RACED, 2, Verb.UPSERT, NONE, 0), 1);
    var old = new Level(0, 17);

    assertThat(broken(old, STORED, update, new Level(96_000, 18))).isEmpty();
    assertThat(broken(old, new Level(94_000, 18), STORED, update)).containsExactly(Promise.ORDERED);
    assertThat(broken(STORED, update)).containsExactly(Promise.ORDERED);
  }

  @Test
  void aHeldUpWriteFollowsALaterOneOnlyWithinTheWindow() {
    Write throughTheSame = heldUp(0, SLOW, 200, 2);
    Write throughAnother = heldUp(1, SLOW, 200, 2);

    assertThat(broken(throughTheSame, write(11, STORED.change(), 201, 1))).isEmpty();
    assertThat(broken(throughTheSame, write(12, STORED.change(), 201, 1)))
        .containsExactly(Promise.ORDERED);
    assertThat(broken(throughAnother, write(251, STORED.change(), 201, 1))).isEmpty();
    assertThat(broken(throughAnother, write(252, STORED.change(), 201, 1)))
        .containsExactly(Promise.ORDERED);
  }

  @Test
  void thatHoldsForOneThatOnlyAGetShows() {
    Write givenUp = heldUp(0, SLOW, Event.NO_REPLY, 0);

    assertThat(broken(givenUp, STORED, get(2_000, 1, 1))).isEmpty();
    assertThat(broken(givenUp, STORED, get(2_000, 2, 2))).containsExactly(Promise.ORDERED);
  }

  @Test
  void norDoesItFollowALaterUpdateThatFoundNoListing() {
    Write update = write(100, new WriteIntent(RACED, 1, Verb.UPDATE, NONE, 0), 404, 0);

    assertThat(broken(heldUp(0, SLOW, 429, 0), update)).isEmpty();
    assertThat(broken(heldUp(0, SLOW, 201, 1), update)).containsExactly(Promise.ORDERED);
  }

  @Test
  void aDeleteWithNoReplyExplainsNoLossOfALaterWrite() {
    Get absent = new Get(call(300, 200), List.of(), List.of(RACED));
    WriteIntent delete = WriteIntent.delete(RACED, 2, NONE);

    assertThat(broken(write(95, delete, Event.NO_REPLY, 0), STORED, absent)).isEmpty();
    assertThat(broken(write(50, delete, Event.NO_REPLY, 0), STORED, absent))
        .containsExactly(Promise.ORDERED);
  }

  @Test
  void noGetGoesBackBehindAnother() {
    Write unanswered = write(200, SLOW, Event.NO_REPLY, 0);

    assertThat(broken(STORED, unanswered, get(300, 2, 2), get(400, 1, 1)))
        .containsExactly(Promise.ORDERED);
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

  /** It is sent in the first millisecond, and its call lasts for a second. */
  private static Write heldUp(int router, WriteIntent change, int status, long version) {
    var receipt = new Receipt(version, 0, 0, 3, false);
    return new Write(new Call(router, 0, 1_000_000, status), change, receipt, new Sent(0, 1_000));
  }

  private static Get get(long millis, long revision, long version) {
    return new Get(call(millis, 200), List.of(new Shown(RACED, revision, version)), List.of());
  }
}
