package io.evenkeel.placement;

import static io.evenkeel.placement.Fixtures.SERVERS;
import static io.evenkeel.placement.Fixtures.counts;
import static io.evenkeel.placement.Fixtures.means;
import static io.evenkeel.replication.Placer.WAIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.placement.Gate.Patience;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Three servers that lead four groups each, so each leader's writes stand for three times as many.
 */
class GateTest {
  private static final List<List<Integer>> GROUPS = Collections.nCopies(4, List.of(0, 1, 2));
  private static final long[] NONE = {};
  private static final long[] COMMON = {1};
  private static final long[] RARE = {2};
  private static final long[] UNSTEERED = {99};
  private static final int[] LEVEL = counts(10_000, 1_000, 40);
  private static final int[] FULL = counts(10_000, 1_000, 48);

  private final Loads loads = new Loads(Rule.DEFAULT);
  private final Gate gate = new Gate(loads);
  private long position;
  private long now;

  @BeforeEach
  void startLevel() {
    loads.steer(means(10_000, 1_000, 40));
    gate.lead(GROUPS, false);
    gate.settled(10_000);
    report(LEVEL, LEVEL, LEVEL);
  }

  @Test
  void editsThatPileAWordOnOneServerStopShortOfThePromise() {
    int count = 1_000;
    for (int round = 0; round < 20; round++) {
      count += 3 * untilOneWaits(() -> edit(0, COMMON, Patience.BULK));
      report(counts(10_000, count, 40), LEVEL, LEVEL);
    }

    assertThat(count / ((count + 2_000) / 3.0)).isBetween(1.15, 1.3);
  }

  @Test
  void deletesThatSpareOneServerStopBeforeTheMeanLeavesItAbove() {
    int deleted = 0;
    for (int round = 0; round < 20; round++) {
      deleted += untilOneWaits(() -> delete(1 + (int) position % 2));
      int[] hollowed = counts(10_000 - 3 * deleted / 2, 1_000 - 3 * deleted / 2, 40);
      report(LEVEL, hollowed, hollowed);
    }

    assertThat(1_000.0 / (1_000 - deleted)).isBetween(1.15, 1.3);
  }

  @Test
  void evenDeletesNeverWait() {
    assertThat(untilOneWaits(() -> delete((int) position % 3))).isEqualTo(900);
  }

  @Test
  void aLateReportMakesNoRoomUntilItCoversTheWrites() {
    untilOneWaits(() -> edit(0, COMMON, Patience.BULK));

    for (int i = 0; i < 5; i++) {
      gate.report(0, LEVEL, Map.of(0, 0L), now);
    }
    assertThat(edit(0, COMMON, Patience.BULK)).isEqualTo(WAIT);

    report(LEVEL, LEVEL, LEVEL);
    assertThat(edit(0, COMMON, Patience.BULK)).isZero();
  }

  @Test
  void unreportedWritesOutliveAChangeOfTheList() {
    untilOneWaits(() -> edit(0, COMMON, Patience.BULK));

    var longer = new SteeredWords(new long[] {SteeredWords.EVERY_LISTING, 0, 1, 2});
    loads.steer(new Means(longer, new float[] {10_000, 5, 1_000, 40}, Set.of()));

    assertThat(edit(0, COMMON, Patience.BULK)).isEqualTo(WAIT);
  }

  @Test
  void onlyTheWritesThatWorsenAFullServerWait() {
    report(FULL, LEVEL, counts(10_000, 1_000, 32));

    assertThat(edit(0, RARE, Patience.SOME)).isEqualTo(WAIT);
    assertThat(edit(0, COMMON, Patience.SOME)).isZero();
    assertThat(edit(1, RARE, Patience.SOME)).isOne();
    assertThat(admit(Gate.UNPLACED, 1, RARE, NONE, Patience.SOME)).isEqualTo(2);
    assertThat(edit(0, RARE, Patience.NONE)).isZero();
  }

  @Test
  void anExcessThatIsNotCuredCostsOneWaitOfThreeSeconds() {
    report(FULL, LEVEL, counts(10_000, 1_000, 32));

    while (edit(0, RARE, Patience.SOME) == WAIT) {
      now += Duration.ofMillis(250).toNanos();
    }

    assertThat(Duration.ofNanos(now)).hasSeconds(3);
    assertThat(edit(0, RARE, Patience.SOME)).isZero();
    now += Duration.ofSeconds(5).toNanos();
    assertThat(edit(0, RARE, Patience.SOME)).isEqualTo(WAIT);
  }

  @Test
  void aNewWordWaitsToBeSteeredWellBeforeItIsTracked() {
    assertThat(untilOneWaits(() -> edit((int) position % 3, UNSTEERED, Patience.BULK)))
        .isEqualTo(Means.FLOOR / 4);
  }

  @Test
  void aServerThatIsOnlyFullerWhileAnotherFillsMakesNoWriteWait() {
    int[] fuller = counts(13_000, 1_300, 52);
    report(fuller, fuller, counts(4_000, 400, 16));
    assertThat(edit(0, COMMON, Patience.BULK)).isEqualTo(WAIT);

    gate.lead(GROUPS, true);
    assertThat(edit(0, COMMON, Patience.BULK)).isZero();
  }

  @Test
  void anExcessThatMovesLeaveToTheHandoversMakesNoWriteWait() {
    int[] joiner = counts(5_000, 325, 20);
    int[] yetToHandOver = counts(12_500, 1_250, 50);
    report(counts(12_500, 1_425, 50), yetToHandOver, joiner);
    gate.lead(GROUPS, true);
    assertThat(edit(0, COMMON, Patience.BULK)).isEqualTo(WAIT);

    gate.heed(new Handovers(true, 0.8f));
    assertThat(edit(0, COMMON, Patience.BULK)).isZero();

    report(counts(12_500, 1_700, 50), yetToHandOver, joiner);
    assertThat(edit(0, COMMON, Patience.BULK)).isEqualTo(WAIT);
  }

  @Test
  void aFastLoadsNewListingsDoNotWait() {
    gate.settled(7_000);

    assertThat(untilOneWaits(() -> admit(Gate.UNPLACED, 1, UNSTEERED, NONE, Patience.BULK)))
        .isEqualTo(900);
  }

  @Test
  void nothingWaitsWhileNoWordIsTracked() {
    gate.settled(0);

    assertThat(untilOneWaits(() -> edit(0, COMMON, Patience.BULK))).isEqualTo(900);
  }

  private void report(int[]... counts) {
    for (int server : SERVERS) {
      gate.report(server, counts[server], Map.of(0, position), now);
    }
  }

  /** How many of 900 writes are admitted first. */
  private static int untilOneWaits(IntSupplier write) {
    int admitted = 0;
    while (admitted < 900 && write.getAsInt() != WAIT) {
      admitted++;
    }
    return admitted;
  }

  private int edit(int server, long[] gained, Patience patience) {
    return admit(server, 0, gained, NONE, patience);
  }

  private int delete(int server) {
    return admit(server, -1, NONE, COMMON, Patience.BULK);
  }

  private int admit(int server, int listings, long[] gained, long[] lost, Patience patience) {
    var write = new Gate.Write(0, position + 1, position, server, listings, gained, lost);
    int chosen = gate.admit(write, SERVERS, patience, now);
    position += chosen == WAIT ? 0 : 1;
    return chosen;
  }
}
