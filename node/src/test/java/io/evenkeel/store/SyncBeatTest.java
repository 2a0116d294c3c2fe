package io.evenkeel.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SyncBeatTest {
  private static final Receipt RECEIPT = new Receipt(new RequestId(1, 1), List.of());
  private static final Entry WRITE = entry(1, "id", RECEIPT);

  private double idle = 0.3;
  private long millis = 1_000_003;

  /** The loop's clock has no relation to the wall clock. */
  private final long offsetNanos = -123_456_789_000_000L;

  private final SyncBeat beat = new SyncBeat(() -> idle, () -> Instant.ofEpochMilli(millis));

  private static Entry entry(int edits, String id, Receipt receipt) {
    return new Entry(
        LogPoint.ORIGIN,
        GroupState.EMPTY.marks(),
        Collections.nCopies(edits, new Edit.Forget(1, 1, id)),
        receipt);
  }

  private long log(Entry entry) {
    return beat.waitOf(entry, offsetNanos + Duration.ofMillis(millis).toNanos()).toMillis();
  }

  /** Logs it at even gaps for three seconds, and returns the waits. */
  private List<Long> stream(Entry entry, int gapMillis) {
    var waits = new ArrayList<Long>();
    for (long end = millis + 3000; millis < end; millis += gapMillis) {
      waits.add(log(entry));
    }
    return waits;
  }

  @Test
  void aBusyMachineSyncsAStreamOfSmallEntriesOnMultiplesOfTheWallClock() {
    stream(WRITE, 5);

    for (int i = 0; i < 1000; i++, millis += 7) {
      long wait = log(WRITE);
      assertThat(wait).isBetween(1L, SyncBeat.BEAT_MILLIS);
      assertThat((millis + wait) % SyncBeat.BEAT_MILLIS).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.7, Double.NaN})
  void nothingWaitsUnlessTheMachineIsKnownToBeBusy(double idlePart) {
    idle = idlePart;

    assertThat(stream(WRITE, 5)).containsOnly(0L);
  }

  @Test
  void aFewEntriesDoNotWait() {
    assertThat(stream(WRITE, 20)).containsOnly(0L);
  }

  @Test
  void aLoneEntryAfterAStreamDoesNotWait() {
    stream(WRITE, 5);
    millis += 2000;

    assertThat(log(WRITE)).isZero();
  }

  @Test
  void aLoadDoesNotWait() {
    assertThat(stream(entry(20, "id", RECEIPT), 5)).containsOnly(0L);
  }

  @Test
  void norDoesALoadOfLargeListings() {
    assertThat(stream(entry(1, "i".repeat(100_000), RECEIPT), 5)).containsOnly(0L);
  }

  @Test
  void aLoadThatBeginsInAStreamEndsTheBeatAtOnce() {
    stream(WRITE, 5);

    assertThat(log(entry(2000, "id", RECEIPT))).isZero();
    assertThat(log(WRITE)).isZero();
  }

  @Test
  void epochsAndMovesNeverWait() {
    stream(WRITE, 5);

    assertThat(log(entry(0, "id", null))).isZero();
    assertThat(log(entry(5, "id", null))).isZero();
    assertThat(log(WRITE)).isPositive();
  }

  @Test
  void aWriterThatAwaitsEachAnswerLosesLittleOfItsTime() {
    long waited = 0;
    for (long end = millis + 10_000; millis < end; millis += 4) {
      long wait = log(WRITE);
      waited += wait;
      millis += wait;
    }

    assertThat(waited).isLessThan(1250);
  }

  @Test
  void noStepOfTheWallClockMakesAWaitLonger() {
    stream(WRITE, 5);
    long nanos = offsetNanos + Duration.ofMillis(millis).toNanos();

    for (long stepped : List.of(millis - 3_600_000, -17L)) {
      millis = stepped;
      assertThat(beat.waitOf(WRITE, nanos).toMillis()).isBetween(1L, SyncBeat.BEAT_MILLIS);
    }
  }
}
