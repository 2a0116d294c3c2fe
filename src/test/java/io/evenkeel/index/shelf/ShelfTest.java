package io.evenkeel.index.shelf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Uninverted;
import io.evenkeel.schema.AnalysedListing;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.wire.Hashes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShelfTest {
  private static final Duration CALM = Duration.ofMillis(50);
  private static final Duration POURING = Duration.ofNanos(100_000);
  private static final byte[] SOURCE = "{\"title\": \"night nurse\"}".getBytes(UTF_8);
  private static final AnalysedListing VALUES =
      Schema.parse(
              Schema.define(
                  "{\"mappings\": {\"properties\": {\"title\": {\"type\": \"text\"}}}}"
                      .getBytes(UTF_8)))
          .analyse(SOURCE, Integer.MAX_VALUE);

  private final Semaphore foldsEnded = new Semaphore(0);
  @TempDir Path folder;
  private Shelf shelf;
  private long nowNanos;
  private int added;

  /** Its base grows to 1,500 listings, 3,000, 4,500 and 6,750, and then by half each time. */
  @BeforeEach
  void open() throws IOException {
    shelf =
        new Shelf(
            folder,
            new FoldPolicy(1500, 2),
            new ChangeRate(nowNanos),
            foldsEnded::release,
            nowNanos);
  }

  @AfterEach
  void close() {
    shelf.close();
  }

  @Test
  void searchesReadOneBaseAndTheDeltaUntilBothAreFoldedIntoOneFile() throws IOException {
    add(6750 + 3374, CALM);
    assertThat(shelf.segments()).map(LiveSegment::liveCount).containsExactly(6750, 3374);

    add(1, CALM);

    assertThat(shelf.segments()).map(LiveSegment::liveCount).containsExactly(10_125, 0);
    assertThat(folder.toFile().list()).hasSize(1);
  }

  @Test
  void aRestartFindsMostOfTheDeltaInFilesLessWhatWasDeletedSince() throws IOException {
    add(6750 + 2500, CALM);
    for (int number = 0; number < added; number += 100) {
      shelf.remove(new BytesRef("id" + number), Hashes.of("id" + number), (_, _) -> {});
    }
    List<Long> before = numbers(shelf.segments());
    List<Long> found = numbers(shelf.unsaved().toList());
    Map<String, long[]> checkpoint = shelf.liveSlots();
    assertThat(found).hasSizeLessThan(1024);

    close();
    open();
    assertThat(shelf.hasAll(checkpoint)).isTrue();
    shelf.keepOnly(checkpoint);

    found.addAll(numbers(shelf.segments()));
    assertThat(found.stream().sorted().toList()).isEqualTo(before.stream().sorted().toList());
  }

  @Test
  void aDeltaIsLeftUninvertedOnlyWhileListingsPourInUnsearched() throws IOException {
    add(1500, POURING);
    assertThat(isUninverted()).isTrue();

    shelf.setSearched(true);
    add(1, POURING);
    assertThat(isUninverted()).isFalse();

    shelf.setSearched(false);
    add(2, POURING);
    assertThat(isUninverted()).isTrue();

    add(1, Duration.ofMinutes(1));
    assertThat(isUninverted()).isFalse();
  }

  private boolean isUninverted() {
    return shelf.segments().getLast().segment() instanceof Uninverted;
  }

  private void add(int count, Duration gap) throws IOException {
    for (int i = 0; i < count; i++, added++) {
      String id = "id" + added;
      var listing = new Listing(1, Hashes.of(id), id, SOURCE, 1, false, added, 1, 1, Owner.of(0));
      shelf.add(0, listing, VALUES, nowNanos);
      nowNanos += gap.toNanos();
      for (shelf.maintain(nowNanos); !shelf.isSettled(); shelf.maintain(nowNanos)) {
        foldsEnded.acquireUninterruptibly();
      }
    }
  }

  private static List<Long> numbers(List<LiveSegment> segments) {
    List<Long> numbers = new ArrayList<>();
    segments.forEach(live -> live.forEachLive(slot -> numbers.add(live.segment().seqNo(slot))));
    return numbers;
  }
}
