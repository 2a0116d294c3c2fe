package io.evenkeel.index.shelf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.index.base.Base;
import io.evenkeel.index.base.BaseMemory;
import io.evenkeel.index.base.Layout;
import io.evenkeel.index.delta.Delta;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Uninverted;
import io.evenkeel.runtime.DiskSpace;
import io.evenkeel.schema.AnalysedListing;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.store.Tmpfs;
import io.evenkeel.testing.Syncs;
import io.evenkeel.wire.Hashes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.stream.LongStream;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShelfTest {
  private static final Duration CALM = Duration.ofMillis(50);

  /** Twice the fastest calm rate. */
  private static final Duration BRISK = Duration.ofMillis(5);

  private static final Duration POURING = Duration.ofNanos(100_000);
  private static final byte[] SOURCE = "{\"title\": \"night nurse\"}".getBytes(UTF_8);
  private static final Schema SCHEMA =
      Schema.parse(
          Schema.define(
              "{\"mappings\": {\"properties\": {\"title\": {\"type\": \"text\"}}}}"
                  .getBytes(UTF_8)));
  private static final AnalysedListing VALUES = SCHEMA.analyse(SOURCE, Integer.MAX_VALUE);

  private final Semaphore foldsEnded = new Semaphore(0);
  @TempDir Path folder;
  private Shelf shelf;
  private long nowNanos;
  private int added;

  /** Its base grows to 1,500 listings, 3,000, 4,500 and 6,750, and then by half each time. */
  @BeforeEach
  void open() throws IOException {
    open(new FoldPolicy(1500, 2, Layout.QUICK));
  }

  private void open(FoldPolicy policy) throws IOException {
    shelf = new Shelf(folder, policy, new ChangeRate(nowNanos), foldsEnded::release, nowNanos);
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
  void theBaseThatAFullDeltaLeavesIsWrittenAgainOnlyWithTheLargest() throws IOException {
    add(52_057 + Delta.MAX_SLOTS + 9000, CALM);
    assertThat(shelf.segments())
        .map(LiveSegment::liveCount)
        .containsExactly(52_057, Delta.MAX_SLOTS, 9000);

    add(645, CALM);

    assertThat(shelf.segments()).map(LiveSegment::liveCount).containsExactly(78_086, 0);
  }

  @Test
  void thatBaseIsLeftAloneWhenWritesAreNotCalmToo() throws IOException {
    add(52_057 + Delta.MAX_SLOTS, CALM);
    add(14_000, Duration.ofMillis(8)); // The ratio is 1.28, so 12,800 would join it.

    assertThat(shelf.segments())
        .map(LiveSegment::liveCount)
        .containsExactly(52_057, Delta.MAX_SLOTS, 14_000);
  }

  @Test
  void briskWritesAreBackedUpInLargerPiecesAndTheRestOnceTheyEnd() throws IOException {
    add(6750, CALM);
    shelf.setSearched(true);
    add(3000, BRISK);
    assertThat(folder.toFile().list()).hasSize(1);

    add(100, CALM);
    restart();

    assertThat(numbers(shelf.segments())).hasSizeGreaterThanOrEqualTo(6750 + 3000);
  }

  @Test
  void aRestartFindsMostOfTheDeltaInFiles() throws IOException {
    add(6750 + 2500, CALM);

    restart();

    assertFirstListingsOnce(6750 + 2048, numbers(shelf.segments()));
  }

  @Test
  void theSmallBaseThatARestartLeavesGoesBackIntoTheDelta() throws IOException {
    add(6750 + 1024, CALM);
    List<String> before = rows(shelf.segments());
    restart();
    assertThat(shelf.segments()).map(LiveSegment::liveCount).containsExactly(6750, 1024, 0);

    for (int step = 0; step < 12; step++) {
      add(10, CALM);
      assertEachListingOnce(numbers(shelf.segments()));
    }

    assertThat(shelf.segments()).map(LiveSegment::liveCount).containsExactly(6750, 1144);
    assertThat(rows(shelf.segments()).subList(0, before.size())).isEqualTo(before);
  }

  @Test
  void aSmallBaseThatHasGoneBackIntoTheDeltaKeepsItsFileUntilThatIsFolded() throws IOException {
    add(6750 + 1024, CALM);
    restart();
    Path small = ((Base) shelf.segments().get(1).segment()).path();

    add(120, CALM);
    assertThat(shelf.segments()).map(LiveSegment::liveCount).containsExactly(6750, 1144);
    assertThat(small).exists();

    add(3375 - 1144, CALM);
    assertThat(folder.toFile().list()).hasSize(1);
  }

  @Test
  void aBaseThatHasReplacedItsSourcesIsSyncedWithItsFolder() throws Exception {
    add(2999, CALM);
    Path source = ((Base) shelf.segments().getFirst().segment()).path();

    List<Path> synced =
        Syncs.onAnyThreadDuring(
            () -> {
              add(1, CALM);
              return null;
            });

    assertThat(source).doesNotExist();
    Path folded = ((Base) shelf.segments().getFirst().segment()).path();
    assertThat(synced).containsSubsequence(folded, folder);
  }

  @Test
  void aRestartHalfWayThroughAbsorbingFindsEachListingOnce() throws IOException {
    add(6750 + 1024, CALM);
    restart();
    add(55, CALM);
    assertThat(shelf.segments().get(1).liveCount()).isBetween(1, 1023);

    restart();

    assertFirstListingsOnce(6750 + 1024, numbers(shelf.segments()));
  }

  @Test
  void aSmallBaseWithAListingThatCannotBeCopiedIsFoldedWithTheDelta() throws IOException {
    add(6750 + 500, CALM);
    byte[] veryLong = ("{\"title\": \"" + "nurse ".repeat(20_000) + "\"}").getBytes(UTF_8);
    add(SCHEMA.analyse(veryLong, Integer.MAX_VALUE), CALM);
    add(523, CALM);
    restart();

    add(600, CALM);

    assertThat(shelf.segments()).hasSize(3);
    assertThat(shelf.segments().get(1).liveCount()).isGreaterThan(1024);
    assertEachListingOnce(numbers(shelf.segments()));
  }

  @Test
  void absorbingStopsAtDamageToAnId() throws IOException {
    add(6750 + 1024, CALM);
    restart();
    var small = (Base) shelf.segments().get(1).segment();
    BaseMemory.replace(small, "id7000", "xx7000");

    assertThatThrownBy(() -> add(50, CALM)).hasMessage(small.path() + " is damaged");
  }

  /** Afterwards, a delta of 50 listings begins to absorb a small base. */
  private void restart() throws IOException {
    close();
    open(new FoldPolicy(100, 2, Layout.QUICK));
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

  @Test
  void aLoadThatNobodySearchesGathersSmallBasesAndFoldsThemOnceItEnds() throws IOException {
    close();
    open(FoldPolicy.of(true, 0));

    add(10 * Delta.MAX_SLOTS, POURING);
    assertThat(shelf.segments()).map(LiveSegment::liveCount).allMatch(n -> n <= Delta.MAX_SLOTS);

    add(1, Duration.ofMinutes(1));
    assertThat(shelf.segments()).hasSize(2);
    assertEachListingOnce(numbers(shelf.segments()));
  }

  @Test
  void aLargeShelfIsCalmAtAHigherRate() {
    var rate = new ChangeRate(0);
    rate.add(1_000);
    rate.update(0);
    rate.grow(400_000);
    assertThat(rate.pace()).isEqualTo(rate.perSecond());

    rate.grow(3_600_000);
    assertThat(rate.pace()).isEqualTo(rate.perSecond() / 10);
  }

  @Test
  void deltasStaySearchableUntilThereIsRoomToFoldThem() throws Exception {
    Process child =
        Tmpfs.run(
            folder,
            "size=10m",
            NoRoom.class,
            // A large heap, whose room for folds is near the most that can be counted.
            List.of("--add-modules=jdk.incubator.vector", "-Xmx16g"),
            folder.toString());
    String output = child.inputReader().readAllAsString();
    assertThat(child.waitFor()).as(output).isZero();
  }

  static final class NoRoom {
    private NoRoom() {}

    public static void main(String[] args) throws IOException {
      var test = new ShelfTest();
      test.folder = Path.of(args[0], "shelf");
      test.open();
      test.outlastsAFullDisk(Path.of(args[0], "filler"));
    }
  }

  /** The first fold starts and runs out of room. The next finds the disk full. */
  private void outlastsAFullDisk(Path filler) throws IOException {
    Files.write(filler, new byte[(int) (DiskSpace.of(folder).freeBytes() * 0.94)]);
    add(Delta.MAX_SLOTS + 1, POURING);
    Files.write(
        filler, new byte[(int) DiskSpace.of(folder).freeBytes()], StandardOpenOption.APPEND);
    add(2 * Delta.MAX_SLOTS, POURING);
    assertEachListingOnce(numbers(shelf.segments()));
    assertThat(folder).isEmptyDirectory();
    assertThat(shelf.isBehind()).isFalse();

    Files.delete(filler);
    add(1, Duration.ofSeconds(10));
    assertEachListingOnce(numbers(shelf.segments()));
    assertThat(shelf.segments()).filteredOn(live -> !(live.segment() instanceof Base)).hasSize(1);
  }

  private boolean isUninverted() {
    return shelf.segments().getLast().segment() instanceof Uninverted;
  }

  private void add(int count, Duration gap) throws IOException {
    for (int i = 0; i < count; i++) {
      add(VALUES, gap);
    }
  }

  private void add(AnalysedListing values, Duration gap) throws IOException {
    String id = "id" + added;
    var listing =
        new Listing(
            1, Hashes.of(id), id, SOURCE, 1, false, added, 1 + added % 7, 1, Owner.of(added % 2));
    shelf.add(added++ % 3, listing, 0, values, nowNanos);
    nowNanos += gap.toNanos();
    for (shelf.maintain(nowNanos); !shelf.isSettled(); shelf.maintain(nowNanos)) {
      foldsEnded.acquireUninterruptibly();
    }
  }

  private void assertEachListingOnce(List<Long> numbers) {
    assertFirstListingsOnce(added, numbers);
  }

  private static void assertFirstListingsOnce(long count, List<Long> numbers) {
    assertThat(numbers.stream().sorted().toList())
        .isEqualTo(LongStream.range(0, count).boxed().toList());
  }

  /** All that the live slots hold, in the order in which their listings were added. */
  private static List<String> rows(List<LiveSegment> segments) {
    var rows = new TreeMap<Long, String>();
    segments.forEach(
        live ->
            live.forEachLive(
                slot -> rows.put(live.segment().seqNo(slot), row(live.segment(), slot))));
    return List.copyOf(rows.values());
  }

  private static String row(Segment in, int slot) {
    return "%s %s %d %d %d %d"
        .formatted(
            in.id(slot, new BytesRefBuilder()).utf8ToString(),
            in.roles().get(in.role(slot)),
            in.tieBreak(slot),
            in.primaryTerm(slot),
            in.stamp(slot),
            in.digest(slot));
  }

  private static List<Long> numbers(List<LiveSegment> segments) {
    List<Long> numbers = new ArrayList<>();
    segments.forEach(live -> live.forEachLive(slot -> numbers.add(live.segment().seqNo(slot))));
    return numbers;
  }
}
