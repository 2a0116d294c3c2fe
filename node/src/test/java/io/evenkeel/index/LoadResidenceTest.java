package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.base.Base;
import io.evenkeel.index.base.BaseMemory;
import io.evenkeel.index.delta.Delta;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.schema.AnalysedListing;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.wire.Hashes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A load that nobody searches leaves its standby on disk, and only for so long. */
class LoadResidenceTest {
  private static final byte[] SOURCE =
      ("{\"title\": \"" + "nurse ".repeat(80) + "\"}").getBytes(UTF_8);
  private static final AnalysedListing VALUES =
      Schema.parse(IndexedServer.indexInfo(1, Sample.MAPPINGS).definition())
          .analyse(SOURCE, Integer.MAX_VALUE);

  private final Semaphore woken = new Semaphore(0);
  @TempDir Path folder;
  private LocalIndex index;
  private long nowNanos;

  @BeforeEach
  void load() throws IOException {
    index = new LocalIndex(folder, new Edition(1, 0), 0, woken::release, () -> nowNanos);
    for (int i = 0; i < 2 * Delta.MAX_SLOTS; i++) {
      String id = "id" + i;
      index.add(
          0,
          new Listing(1, Hashes.of(id), id, SOURCE, 1, false, i, 1, 1, Owner.of(i % 2)),
          0,
          VALUES);
      if (i % 1_000 == 0) {
        settle(Duration.ofMillis(100));
      }
    }
    settle(Duration.ofMillis(100));
    assertThat(residence(index.served().segments())).containsExactly(true);
    assertThat(residence(index.standby())).containsExactly(false);
  }

  @AfterEach
  void close() {
    index.close();
  }

  @Test
  void theEndOfTheLoadPagesItIn() throws IOException {
    settle(Duration.ofSeconds(30));

    assertThat(residence(index.standby())).containsExactly(true);
  }

  @Test
  void itCountsAsNeededAndIsReportedWhileItWouldNotFit() {
    long onDisk =
        index.standby().stream()
            .filter(live -> !live.segment().isResident())
            .mapToLong(live -> live.segment().bytes())
            .sum();
    assertThat(index.neededBytes())
        .isGreaterThan(onDisk + index.served().segments().getFirst().segment().bytes());

    var snapshot =
        new Snapshot(1, index.served(), index.standby(), Map.of(), false, _ -> Undo.NONE);
    assertThat(snapshot.ownersBeyondMemory()).isEmpty();
    Runnable restore = BaseMemory.exhaust();
    try {
      assertThat(snapshot.ownersBeyondMemory()).containsExactly(1);
    } finally {
      restore.run();
      snapshot.release();
    }
  }

  @Test
  void aSearchPagesItIn() throws IOException {
    index.setSearched(true);
    settle(Duration.ZERO);

    assertThat(residence(index.standby())).containsExactly(true);
  }

  private void settle(Duration passed) throws IOException {
    nowNanos += passed.toNanos();
    for (index.maintain(); index.isFolding(); index.maintain()) {
      woken.acquireUninterruptibly();
    }
  }

  private static List<Boolean> residence(List<LiveSegment> segments) {
    return segments.stream()
        .map(LiveSegment::segment)
        .filter(Base.class::isInstance)
        .map(Segment::isResident)
        .toList();
  }
}
