package io.evenkeel.index;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.cursors.IntCursor;
import io.evenkeel.index.base.Base;
import io.evenkeel.index.base.BaseSizes;
import io.evenkeel.index.base.NoMemoryException;
import io.evenkeel.index.base.SlotContents;
import io.evenkeel.index.segment.GroupFilter;
import io.evenkeel.index.segment.Identity;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Visibility;
import io.evenkeel.index.shelf.ChangeRate;
import io.evenkeel.index.shelf.FoldPolicy;
import io.evenkeel.index.shelf.Residence;
import io.evenkeel.index.shelf.Shelf;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.ColdStandby;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.DurableFiles;
import io.evenkeel.runtime.Parallel;
import io.evenkeel.schema.AnalysedListing;
import io.evenkeel.store.Listing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * This server's copies of one index's listings: a shelf of those that it serves, and a few shelves
 * of the rest. Confined to the indexer's thread.
 */
final class LocalIndex implements AutoCloseable {
  /** Each owner's listings are on one of them, so that a cover reads one base and one delta. */
  private static final int STANDBY_SHELVES = 4;

  /** With {@link ColdStandby}, the last so many of them have the shares that it is cold for. */
  private static final int COLD_SHELVES = ColdStandby.IS_ON ? STANDBY_SHELVES / 2 : 0;

  private static final int SERVED = 0;

  private final Edition edition;
  private final int self;
  private final Clock clock;
  private final Shelf served;
  private final List<Shelf> standby;
  private final List<Shelf> shelves;
  private final boolean reopened;
  private long servedChanges;
  private boolean changed = true;
  private boolean searched;

  /** Whether a load that nobody searches is under way, or the folds that follow it are. */
  private boolean inLoad;

  private ClusterMap map = ClusterMap.EMPTY;

  /** Opens the index's own folder within the server's. */
  LocalIndex(Path serversFolder, Edition edition, int self, Runnable wake, Clock clock)
      throws IOException {
    this.edition = edition;
    this.self = self;
    this.clock = clock;
    Path folder = folderOf(serversFolder, edition);
    // An earlier release, if the server is taken back to it, would trust this file over the store.
    Files.deleteIfExists(folder.resolve("checkpoint"));
    List<Path> paths = shelfFolders(folder);
    boolean existed = paths.stream().allMatch(Files::isDirectory);
    deleteAllBut(folder.resolve("standby"), paths);
    long bytes = bytesToOpen(serversFolder, edition);
    if (bytes > 0 && !Base.fits(bytes)) {
      throw new NoMemoryException(bytes);
    }
    long now = clock.nowNanos();
    var standbyRate = new ChangeRate(now);
    var opened = new Shelf[1 + STANDBY_SHELVES];
    try {
      // Cold bases are checked first, in the memory that the others will have.
      for (boolean cold : List.of(true, false)) {
        Parallel.forEach(
            IntStream.range(0, opened.length).filter(i -> isCold(i) == cold).boxed().toList(),
            i -> {
              opened[i] =
                  new Shelf(
                      paths.get(i),
                      FoldPolicy.of(i == SERVED, self + Math.max(0, i - 1)),
                      i == SERVED ? new ChangeRate(now) : standbyRate,
                      wake,
                      now);
              if (cold) {
                opened[i].page(Residence.ON_DISK, now);
              }
            });
      }
    } catch (IOException | RuntimeException e) {
      Stream.of(opened).filter(Objects::nonNull).forEach(Shelf::close);
      throw e;
    }
    shelves = List.of(opened);
    // A stop in a fold leaves an unfinished file, which is smaller than the sources beside it.
    reopened = existed && shelves().mapToLong(Shelf::keptLessDeletedBytes).sum() >= 0;
    served = opened[SERVED];
    standby = shelves.subList(1, opened.length);
    servedChanges = clock.nowNanos();
  }

  /** By the shelves' numbers. */
  private static List<Path> shelfFolders(Path folder) {
    return IntStream.rangeClosed(0, STANDBY_SHELVES)
        .mapToObj(
            i -> i == SERVED ? folder.resolve("served") : folder.resolve("standby/" + (i - 1)))
        .toList();
  }

  /** The memory that the index's files would take. */
  static long bytesToOpen(Path serversFolder, Edition edition) throws IOException {
    List<Path> folders = shelfFolders(folderOf(serversFolder, edition));
    long bytes = 0;
    for (Path warm : folders.subList(0, folders.size() - COLD_SHELVES)) {
      bytes += BaseSizes.bytesIn(warm);
    }
    return bytes;
  }

  /** About how many listings they have. It reads a large file of each shelf. */
  static long slotsInFiles(Path serversFolder, Edition edition) throws IOException {
    long slots = 0;
    for (Path folder : shelfFolders(folderOf(serversFolder, edition))) {
      slots += BaseSizes.slotsIn(folder);
    }
    return slots;
  }

  static Path folderOf(Path serversFolder, Edition edition) {
    return serversFolder.resolve(edition.folderName());
  }

  /** Deletes all else in the server's folder: deleted indexes, and those of earlier releases. */
  static void keepOnly(Path serversFolder, Set<Edition> editions) throws IOException {
    List<Path> kept = editions.stream().map(edition -> folderOf(serversFolder, edition)).toList();
    deleteAllBut(serversFolder, kept);
  }

  private static void deleteAllBut(Path folder, List<Path> kept) throws IOException {
    DurableFiles.createFolder(folder);
    try (Stream<Path> all = Files.list(folder)) {
      IOUtils.rm(all.filter(path -> !kept.contains(path)).toArray(Path[]::new));
    }
  }

  /** Deletes one index. The server's folder stays, since it may be a link or a mount point. */
  static void delete(Path serversFolder, Edition edition) throws IOException {
    DurableFiles.deleteFolder(
        folderOf(serversFolder, edition), serversFolder.resolve(edition.folderName() + ".spent"));
  }

  Edition edition() {
    return edition;
  }

  /** The id of the index. */
  long id() {
    return edition.indexId();
  }

  /**
   * Indexes a listing in a {@linkplain Visibility#range range}. It must not be a tombstone, nor its
   * id have a live slot. Several threads may add at once, each to {@linkplain #shelfOf shelves} of
   * its own.
   */
  void add(int range, Listing listing, long firstSeqNo, AnalysedListing values) throws IOException {
    int shelf = shelfOf(listing);
    shelves.get(shelf).add(range, listing, firstSeqNo, values, clock.nowNanos());
    if (shelf == SERVED) {
      servedChanges++;
    }
    changed = true;
  }

  /** The number of the shelf that a listing goes on. */
  int shelfOf(Listing listing) {
    int owner = listing.owner().server();
    if (owner == self) {
      return SERVED;
    }
    int warm = STANDBY_SHELVES - COLD_SHELVES;
    int other = owner > self ? owner - 1 : owner;
    boolean cold =
        COLD_SHELVES > 0
            && map.laidOut()
            && ColdStandby.isCold(self, map.group(map.ranges().groupOf(listing.hash())), owner);
    return 1 + (cold ? warm + Math.floorMod(other, COLD_SHELVES) : Math.floorMod(other, warm));
  }

  /** Gives the map by which {@link #shelfOf} goes. No listing may be on its way to a shelf. */
  void follow(ClusterMap newer) {
    map = newer;
  }

  /** Removes every form of a listing. */
  void remove(Listing listing) {
    remove(listing.id(), listing.hash());
  }

  void remove(String listingId, long hash) {
    remove(listingId, hash, (_, _) -> {});
  }

  /**
   * What was indexed of a listing: its {@link Segment#firstSeqNo}, its values if wanted, and its
   * slot, which can be read until the index next changes.
   */
  record Taken(
      long firstSeqNo, @Nullable AnalysedListing values, @Nullable Segment segment, int slot) {
    static final Taken NOTHING = inNoSlot(0);

    static Taken inNoSlot(long firstSeqNo) {
      return new Taken(firstSeqNo, null, null, 0);
    }
  }

  /** Removes every form of a listing, and returns what was indexed of this one. */
  Taken take(Listing listing, boolean withValues) {
    List<Taken> taken = new ArrayList<>(1);
    remove(
        listing.id(),
        listing.hash(),
        (segment, slot) -> {
          if (segment.seqNo(slot) == listing.seqNo()) {
            boolean read =
                withValues
                    && segment.isResident()
                    && segment.stamp(slot) == Identity.stamp(listing);
            AnalysedListing values = read ? SlotContents.of(segment, slot) : null;
            taken.add(new Taken(segment.firstSeqNo(slot), values, segment, slot));
          }
        });
    return taken.isEmpty() ? Taken.NOTHING : taken.getFirst();
  }

  private void remove(String listingId, long hash, ObjIntConsumer<Segment> each) {
    var bytes = new BytesRef(listingId);
    servedChanges += served.remove(bytes, hash, each) ? 1 : 0;
    standby.forEach(shelf -> shelf.remove(bytes, hash, each));
    changed = true;
  }

  /**
   * Whether it has most of the files of an earlier run, and so most of the listings that that had.
   */
  boolean isReopened() {
    return reopened;
  }

  /** The sum of the stamps of a group's listings, served and standby. */
  long digest(GroupFilter group) {
    long sum = 0;
    for (LiveSegment live : shelves().flatMap(shelf -> shelf.segments().stream()).toList()) {
      for (IntCursor slot : group.slotsIn(live)) {
        sum += live.segment().stamp(slot.value);
      }
    }
    return sum;
  }

  /** Returns the stamps of a group's listings, and removes any second slot with the same stamp. */
  LongHashSet stamps(GroupFilter group) {
    var stamps = new LongHashSet();
    removeIf(group, (segment, slot) -> !stamps.add(segment.stamp(slot)));
    return stamps;
  }

  void removeStamped(GroupFilter group, LongHashSet stamps) {
    if (!stamps.isEmpty()) {
      removeIf(group, (segment, slot) -> stamps.contains(segment.stamp(slot)));
    }
  }

  private interface SlotTest {
    boolean test(Segment segment, int slot);
  }

  void remove(GroupFilter gone) {
    removeIf(gone, (_, _) -> true);
  }

  private void removeIf(GroupFilter among, SlotTest test) {
    Function<LiveSegment, IntArrayList> doomed =
        live -> {
          IntArrayList slots = among.slotsIn(live);
          slots.removeAll((int slot) -> !test.test(live.segment(), slot));
          return slots;
        };
    boolean fromServed = served.remove(doomed);
    servedChanges += fromServed ? 1 : 0;
    changed |= fromServed;
    standby.forEach(shelf -> changed |= shelf.remove(doomed));
  }

  /** Says whether the server has been searched lately. If not, a bulk load is cheaper. */
  void setSearched(boolean lately) {
    searched = lately;
    shelves().forEach(shelf -> shelf.setSearched(lately));
  }

  /** Takes in finished folds, and starts those that are due. */
  void maintain() throws IOException {
    for (Shelf shelf : shelves().toList()) {
      changed |= shelf.maintain(clock.nowNanos());
    }
    // A load's peak is at its large folds, so what nobody searches then waits on disk.
    inLoad =
        shelves().anyMatch(Shelf::isLoading)
            || (inLoad && !searched && shelves().anyMatch(Shelf::isFolding));
    for (Shelf shelf : shelves) {
      changed |= shelf.page(residenceOf(shelf), clock.nowNanos());
    }
  }

  /** The memory that it takes once it is searched. Cold bases are paged in one at a time. */
  long neededBytes() {
    long needed = 0;
    long largestCold = 0;
    for (int shelf = 0; shelf < shelves.size(); shelf++) {
      for (LiveSegment live : shelves.get(shelf).segments()) {
        long bytes = live.segment().bytesToSearch();
        if (isCold(shelf) && live.segment() instanceof Base) {
          largestCold = Math.max(largestCold, bytes);
        } else {
          needed += bytes;
        }
      }
    }
    return needed + largestCold;
  }

  /** How many slots its segments have, live or dead. */
  long slots() {
    return shelves()
        .flatMap(shelf -> shelf.segments().stream())
        .mapToLong(live -> live.segment().size())
        .sum();
  }

  private Residence residenceOf(Shelf shelf) {
    if (isCold(shelves.indexOf(shelf))) {
      return Residence.ON_DISK;
    }
    if (!inLoad) {
      return Residence.IN_MEMORY;
    }
    return shelf.equals(served) ? Residence.THROUGH_DISK : Residence.NEW_ON_DISK;
  }

  private static boolean isCold(int shelf) {
    return shelf > STANDBY_SHELVES - COLD_SHELVES;
  }

  /** Whether its segments have changed since this was last called. */
  boolean takeChanged() {
    boolean was = changed;
    changed = false;
    return was;
  }

  boolean isBehind() {
    return shelves().anyMatch(Shelf::isBehind);
  }

  boolean lacksMemory() {
    return shelves().anyMatch(Shelf::lacksMemory);
  }

  boolean isFolding() {
    return !shelves().allMatch(Shelf::isSettled);
  }

  ServedListings served() {
    return new ServedListings(served.segments(), servedChanges);
  }

  List<LiveSegment> standby() {
    return standby.stream().flatMap(shelf -> shelf.segments().stream()).toList();
  }

  private Stream<Shelf> shelves() {
    return shelves.stream();
  }

  @Override
  public void close() {
    shelves().forEach(Shelf::close);
  }
}
