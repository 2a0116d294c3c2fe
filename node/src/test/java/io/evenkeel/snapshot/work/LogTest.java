package io.evenkeel.snapshot.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.Mark;
import io.evenkeel.snapshot.SnapshotId;
import io.evenkeel.snapshot.Sweep;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aMomentIsRestoredExactlyOrRefused(long seed) {
    assertThat(refusedShare(seed, _ -> 100)).isLessThanOrEqualTo(0.75);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void asFewAreRefusedWithPagesOfTheRealSize(long seed) {
    assertThat(refusedShare(seed, IntUnaryOperator.identity()))
        .as("share of moments refused")
        .isLessThanOrEqualTo(0.75);
  }

  /** Restores to every moment. Only those of a round that followed a fault may be refused. */
  private static double refusedShare(long seed, IntUnaryOperator pageSize) {
    boolean faulty = seed > 2;
    var random = new Random(seed);
    try (var group = new OneGroup(seed)) {
      group.pageSize = pageSize;
      var history = new TreeMap<Long, Set<String>>();
      Runnable write =
          () -> {
            group.write(1);
            history.put(group.millis, group.contents());
          };
      group.write(400);
      group.betweenPages = () -> group.write(20);
      SnapshotId id = group.snapshot("base");
      group.betweenPages = write;
      Mark shipped = group.pieceOf(id).mark();
      var excused = new HashSet<Long>();
      long shippedMillis = group.millis;
      boolean forgot = false;
      for (int step = 0; step < 250; step++) {
        write.run();
        long startMillis = group.millis;
        int event = random.nextInt(40);
        switch (event) {
          case 0, 1, 2, 3 -> shipped = group.ship(shipped);
          case 4 -> group.ship(shipped); // By a router that was given up for dead.
          case 5 -> group.beginEpoch();
          case 6 -> group.keptBytes = faulty ? 3000 : Long.MAX_VALUE;
          case 7 -> group.keepAtMost(faulty ? 0 : Long.MAX_VALUE);
          default -> group.keptBytes = Long.MAX_VALUE;
        }
        boolean forgets = group.keptBytes < Long.MAX_VALUE || (faulty && event == 7);
        forgot |= forgets;
        if (event <= 3) {
          excused.addAll(forgot ? history.tailMap(shippedMillis).keySet() : Set.of());
          shippedMillis = startMillis;
          forgot = forgets;
        }
      }
      group.ship(shipped);
      excused.addAll(forgot ? history.tailMap(shippedMillis).keySet() : Set.of());

      int refused = 0;
      for (var moment : history.entrySet()) {
        try {
          assertThat(group.restore(id, moment.getKey())).isEqualTo(moment.getValue());
        } catch (ApiException refusal) {
          assertThat(refusal.status()).isEqualTo(400);
          assertThat(moment.getKey()).as("a refused moment").isIn(excused);
          refused++;
        }
      }
      assertThat(refused > 0).isEqualTo(faulty);
      return (double) refused / history.size();
    }
  }

  @Test
  void writesThatUseSequenceNumbersAgainAreShipped() {
    try (var group = new OneGroup(1)) {
      group.write(100);
      SnapshotId id = group.snapshot("base");
      group.keepAtMost(0);
      group.epoch++;
      group.nextSeqNo = 50;
      group.write(10);
      Mark shipped = group.ship(group.pieceOf(id).mark());
      long moment = group.millis;
      group.ship(shipped);
      assertThat(group.restore(id, moment)).isEqualTo(group.contents());
    }
  }

  @Test
  void aMissingRoundIsAGapAndASweepKeepsWhatTheOldestSnapshotNeeds() {
    try (var group = new OneGroup(1)) {
      SnapshotId first = group.snapshot("first");
      Mark shipped = group.pieceOf(first).mark();
      for (int hour = 0; hour < 4; hour++) {
        group.write(10);
        shipped = group.ship(shipped);
        group.millis += 3_600_000;
      }
      SnapshotId second = group.snapshot("second");
      group.write(10);
      long moment = group.millis;
      group.ship(shipped);
      assertThat(Sweep.run(group.archive).files()).isZero();

      String round = new Log(group.blobs).rounds().get(1);
      byte[] bytes = group.blobs.files.remove(round);
      assertThatThrownBy(() -> group.restore(first, moment)).hasMessageContaining("has a gap");
      group.blobs.write(round, bytes);

      group.archive.delete(first);
      Sweep.run(group.archive);
      assertThat(group.blobs.list("changes/")).hasSize(2);
      assertThat(group.restore(second, moment)).isEqualTo(group.contents());
    }
  }
}
