package io.evenkeel.index.shelf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.index.base.Base;
import io.evenkeel.index.base.BaseMemory;
import io.evenkeel.index.base.Cancellation;
import io.evenkeel.index.base.Layout;
import io.evenkeel.index.base.PagedOutBase;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Selection;
import io.evenkeel.map.Ranges;
import io.evenkeel.schema.AnalysedListing;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.wire.Hashes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bases that are on disk until somebody reads their fields. */
class PagerTest {
  /** Their texts take more than one block. */
  private static final int LISTINGS = 600;

  private static final int WORDS = 2_000;
  private static final byte[] SOURCE =
      ("{\"pay\": [1, 2], \"title\": \"" + "night nurse ".repeat(WORDS / 2) + "\"}")
          .getBytes(UTF_8);
  private static final AnalysedListing VALUES =
      Schema.parse(
              Schema.define(
                  """
                  {"mappings": {"properties": {"title": {"type": "text"}, "pay": {"type": "long"}}}}
                  """
                      .getBytes(UTF_8)))
          .analyse(SOURCE, Integer.MAX_VALUE);

  private final Semaphore woken = new Semaphore(0);
  @TempDir Path folder;
  private Shelf shelf;
  private Residence residence = Residence.NEW_ON_DISK;
  private long nowNanos;
  private int added;

  @BeforeEach
  void open() throws IOException {
    var policy = new FoldPolicy(LISTINGS, 2, Layout.LEAN);
    shelf = new Shelf(folder, policy, new ChangeRate(nowNanos), woken::release, nowNanos);
    addAndFold();
    assertThat(base().isResident()).isFalse();
  }

  @AfterEach
  void close() {
    shelf.close();
  }

  @Test
  void deletesAndRowsNeedNoFields() {
    assertThat(remove(7)).isTrue();
    assertThat(remove(7)).isFalse();

    assertThat(live().liveCount()).isEqualTo(LISTINGS - 1);
    live()
        .forEachLive(
            slot ->
                assertThat(base().id(slot, new BytesRefBuilder()).utf8ToString())
                    .isEqualTo(idOf((int) base().seqNo(slot))));
    assertThat(base().isIntact(new Cancellation())).isTrue();
    assertThat(base().isResident()).isFalse();
  }

  @Test
  void readingAFieldPagesItIn() {
    assertThat(tokens()).isEqualTo(LISTINGS * WORDS);
    assertThat(base().isResident()).isTrue();
  }

  @Test
  void anotherThreadCanPageItIn() {
    ((PagedOutBase) base()).pageInSoon().join();

    assertThat(base().isResident()).isTrue();
    assertThat(tokens()).isEqualTo(LISTINGS * WORDS);
  }

  @Test
  void itKnowsWhatItsFoldWouldTake() throws IOException {
    long known = base().heapToFold();
    assertThat(base().isResident()).isFalse();

    long exact = ((PagedOutBase) base()).pageIn().heapToFold();
    assertThat(known).isBetween(exact, exact + 400);
  }

  @Test
  void itIsFoldedWithoutItsDeadSlots() throws IOException {
    remove(7);

    addAndFold();

    assertThat(base().isResident()).isFalse();
    assertThat(tokens()).isEqualTo((2 * LISTINGS - 1) * WORDS);
    assertThat(folder.toFile().list()).hasSize(1);
  }

  @Test
  void itComesIntoMemoryUnaskedWithTheSameLiveSlots() throws IOException {
    remove(7);
    residence = Residence.IN_MEMORY;

    settle(Duration.ZERO);

    assertThat(base()).isExactlyInstanceOf(Base.class);
    assertThat(remove(7)).isFalse();
    assertThat(live().liveCount()).isEqualTo(LISTINGS - 1);
  }

  @Test
  void itStaysInMemoryOnlyWhileSearchesWantIt() throws IOException {
    residence = Residence.ON_DISK;
    var share = new Selection(Ranges.equal(1), Map.of(0, new Selection.Owners(0, 0, Set.of(1))));
    tokens();
    for (int minute = 0; minute < 3; minute++) {
      assertThat(live().within(share).liveCount()).isEqualTo(LISTINGS);
      settle(Duration.ofMinutes(1));
      assertThat(base().isResident()).isTrue();
    }
    Base searched = base();
    searched.retain();

    settle(Duration.ofMinutes(1));

    assertThat(base().isResident()).isFalse();
    assertThat(tokensIn(searched)).isEqualTo(LISTINGS * WORDS);
    searched.release();
    assertThat(tokens()).isEqualTo(LISTINGS * WORDS);
  }

  @Test
  void pagingOutNeedsNoMemory() throws IOException {
    var limit = new AtomicLong(Integer.MAX_VALUE);
    Runnable restore = BaseMemory.limit(limit::get);
    try {
      largeBaseInMemory();
      limit.set(0);
      residence = Residence.ON_DISK;

      settle(Duration.ofMinutes(1));

      assertThat(base().isResident()).isFalse();
    } finally {
      restore.run();
    }
  }

  @Test
  void aLoadPagesOutTheSmallBasesThatItFinds() throws IOException {
    residence = Residence.IN_MEMORY;
    settle(Duration.ZERO);
    residence = Residence.NEW_ON_DISK;

    settle(Duration.ofMinutes(1));

    assertThat(base().isResident()).isFalse();
    assertThat(tokens()).isEqualTo(LISTINGS * WORDS);
  }

  @Test
  void aColdShelfFoldsNewListingsWithoutPagingAnythingIn() throws IOException {
    residence = Residence.ON_DISK;
    Base first = base();

    addAndFold();

    assertThat(shelf.segments()).map(LiveSegment::liveCount).containsExactly(LISTINGS, LISTINGS, 0);
    assertThat(first.isResident()).isFalse();
  }

  @Test
  void aFoldWhoseBaseHasComeToBeWantedPagesItInBeforeItEnds() throws IOException {
    var asked = new AtomicInteger();
    var job =
        new FoldJob(
            List.of(live()),
            new BaseFolder(folder, Layout.LEAN),
            false,
            _ -> asked.getAndIncrement() == 0,
            () -> {});

    Base folded = job.await().base();

    assertThat(folded).isInstanceOf(PagedOutBase.class).matches(Base::isResident);
    folded.discard();
  }

  @Test
  void aSearchThatStillHoldsADroppedBaseCanPageItIn() throws IOException {
    Base searched = base();
    searched.retain();
    for (int i = 0; i < LISTINGS; i++) {
      remove(i);
    }
    settle(Duration.ofMinutes(1));

    assertThat(shelf.segments()).map(LiveSegment::liveCount).containsExactly(0);
    assertThat(tokensIn(searched)).isEqualTo(LISTINGS * WORDS);
    searched.release();
    BaseMemory.awaitClosed();
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aDamagedFileIsNeverSearched() throws IOException {
    byte[] bytes = Files.readAllBytes(base().path());
    bytes[bytes.length / 2] ^= 1;
    Files.write(base().path(), bytes);

    assertThat(base().isIntact(new Cancellation())).isFalse();
    assertThatThrownBy(this::tokens).isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(() -> settle(Duration.ZERO)).hasMessageEndingWith("is damaged");
  }

  @Test
  void withoutMemoryItSaysSoAndTriesAgain() throws IOException {
    residence = Residence.IN_MEMORY;
    Runnable restore = BaseMemory.exhaust();
    try {
      assertThatThrownBy(this::tokens).isInstanceOf(UncheckedIOException.class);
      settle(Duration.ZERO);
      assertThat(shelf.lacksMemory()).isTrue();
    } finally {
      restore.run();
    }

    settle(Duration.ofSeconds(5));

    assertThat(shelf.lacksMemory()).isFalse();
    assertThat(base().isResident()).isTrue();
  }

  @Test
  void aBaseThatFitsOnlyInPlaceOfItsSourcesIsFoldedThroughTheDisk() throws IOException {
    var limit = new AtomicLong(Integer.MAX_VALUE);
    Runnable restore = BaseMemory.limit(limit::get);
    try {
      Segment source = largeBaseInMemory();
      limit.set(source.bytes() * 7 / 4);
      source.retain(); // As a search does.
      addAndFold(4 * LISTINGS);
      settle(Duration.ZERO);
      assertThat(base()).isNotSameAs(source);
      assertThat(base().isResident()).isFalse();
      assertThat(shelf.lacksMemory()).isFalse();

      source.release();
      BaseMemory.awaitClosed();
      settle(Duration.ofMillis(250));

      assertThat(base()).isNotInstanceOf(PagedOutBase.class);
      assertThat(tokens()).isEqualTo((long) added * WORDS);
      assertThat(shelf.lacksMemory()).isFalse();
    } finally {
      restore.run();
    }
  }

  @Test
  void sourcesStayIfTheirBaseWouldNotFitEvenInTheirPlace() throws IOException {
    var limit = new AtomicLong(Integer.MAX_VALUE);
    Runnable restore = BaseMemory.limit(limit::get);
    try {
      Segment source = largeBaseInMemory();
      limit.set(-4 * source.bytes()); // Others have taken more than the delta would give back.
      addAndFold(4 * LISTINGS);

      assertThat(shelf.segments().getFirst().segment()).isSameAs(source);
      assertThat(shelf.segments().stream().mapToInt(LiveSegment::liveCount).sum()).isEqualTo(added);
      assertThat(shelf.lacksMemory()).isTrue();
    } finally {
      restore.run();
    }
  }

  private Segment largeBaseInMemory() throws IOException {
    residence = Residence.IN_MEMORY;
    addAndFold(7 * LISTINGS);
    BaseMemory.awaitClosed();
    assertThat(BaseMemory.copiedBytes()).isEqualTo(base().bytes());
    return base();
  }

  private void addAndFold() throws IOException {
    addAndFold(LISTINGS);
  }

  private void addAndFold(int listings) throws IOException {
    for (int i = 0; i < listings; i++, added++) {
      String id = idOf(added);
      var listing = new Listing(1, Hashes.of(id), id, SOURCE, 1, false, added, 1, 1, Owner.of(1));
      shelf.add(0, listing, 0, VALUES, nowNanos);
    }
    settle(Duration.ofMinutes(1));
  }

  /** Every other one is too long for its row. */
  private static String idOf(int number) {
    return "id".repeat(1 + number % 2 * 30) + number;
  }

  private void settle(Duration passed) throws IOException {
    nowNanos += passed.toNanos();
    shelf.page(residence, nowNanos);
    for (shelf.maintain(nowNanos); !shelf.isSettled(); shelf.maintain(nowNanos)) {
      woken.acquireUninterruptibly();
    }
    if (residence == Residence.IN_MEMORY) {
      shelf.page(residence, nowNanos);
    }
  }

  private boolean remove(int number) {
    return shelf.remove(new BytesRef(idOf(number)), Hashes.of(idOf(number)), (_, _) -> {});
  }

  private LiveSegment live() {
    return shelf.segments().getFirst();
  }

  private Base base() {
    return (Base) live().segment();
  }

  private long tokens() {
    return tokensIn(base());
  }

  private static long tokensIn(Segment segment) {
    return segment.termFields().get("title").totals().tokens();
  }
}
