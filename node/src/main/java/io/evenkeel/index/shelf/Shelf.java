package io.evenkeel.index.shelf;

import com.carrotsearch.hppc.IntArrayList;
import io.evenkeel.index.base.Base;
import io.evenkeel.index.base.Cancellation;
import io.evenkeel.index.base.NoMemoryException;
import io.evenkeel.index.delta.Delta;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Uninverted;
import io.evenkeel.schema.AnalysedListing;
import io.evenkeel.store.Listing;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;

/**
 * Some listings, in a few bases and a delta. New listings go to the delta. When that has enough it
 * is <em>sealed</em>, and folded into a base in the background. Confined to one thread.
 */
@SuppressWarnings("ReferenceEquality") // Segments are told apart by identity.
public final class Shelf implements AutoCloseable {
  /** At this many changes a second, as in a bulk load, a delta is left to fill right up. */
  private static final double POURING_RATE = 400;

  /** At this many with no searches, a delta gets neither postings nor backups. */
  private static final double LOADING_RATE = 150;

  /** A delta is open for this long at least, unless it is full. */
  private static final long LEAST_DELTA_NANOS = Duration.ofSeconds(2).toNanos();

  /** With this many sealed deltas, the next waits. */
  private static final int MOST_SEALED = 2;

  /**
   * The same while there is no room to fold them. A full disk refuses writes by then, so this is
   * for those under way, and for what a restart must index again.
   */
  private static final int MOST_SEALED_WITHOUT_ROOM = 4;

  /** At so many times their part of the heap, such deltas are behind, and then take no more. */
  private static final double HEAP_BEHIND = 1.25;

  private static final double HEAP_SPENT = 1.5;

  private static final long REFOLD_PAUSE_NANOS = Duration.ofSeconds(5).toNanos();

  /** Catching up on so many listings holds up new ones for about 60 ms. */
  private static final int INVERTED_AT_ONCE = 2048;

  /** Copying so many listings holds up new ones for 10 to 20 ms. */
  private static final int ABSORBED_AT_ONCE = 64;

  /** A fuller delta would soon be folded into a small base again. */
  private static final double FULLEST_ABSORBING = 0.8;

  private final BaseFolder folder;
  private final FoldPolicy policy;
  private final Runnable wake;
  private final Pager pager;

  /** The bases and the sealed deltas. */
  private final List<Held> sealed = new ArrayList<>();

  private final List<FoldJob> folds = new ArrayList<>();
  private final Postings.Buffer buffer = new Postings.Buffer();
  private final DeltaRoom.Part room;
  private long sealedBytes;

  /** As the rate was last told. */
  private long sealedSlots;

  private Delta delta = new Delta();
  private Held open = new Held(LiveSegment.of(delta.view()));
  private long openSinceNanos;
  private final ChangeRate rate;

  /** Whether the last delta was sealed because it was full, as when writes pour in. */
  private boolean pouring;

  private boolean searched;

  /** Whether sealed deltas wait for disk or memory. They are searched as they are meanwhile. */
  private boolean lacksRoom;

  /** Whether the last fold that was due, of deltas or of bases, did not fit in memory. */
  private boolean lacksMemory;

  private long maintainedNanos;

  /** No fold starts before this time, since one has run out of room. */
  private long refoldNanos;

  /**
   * Whether a listing could not be {@linkplain #absorbSome absorbed} since the largest base was
   * made.
   */
  private boolean absorbingFailed;

  /** Whether the delta is left uninverted, because nobody is expected to search it. */
  private boolean deferring;

  /**
   * Opens the bases in a folder, with every slot live.
   *
   * @param rate which shelves that split one stream of writes share
   * @param wake is run, on any thread, when {@link #maintain} has something to do
   */
  public Shelf(Path path, FoldPolicy policy, ChangeRate rate, Runnable wake, long nowNanos)
      throws IOException {
    this(path, policy, rate, wake, nowNanos, DeltaRoom.OF_HEAP);
  }

  Shelf(
      Path path, FoldPolicy policy, ChangeRate rate, Runnable wake, long nowNanos, DeltaRoom shared)
      throws IOException {
    room = shared.new Part();
    this.policy = policy;
    this.wake = wake;
    pager = new Pager(wake, nowNanos);
    folder = new BaseFolder(path, policy.layout());
    folder.openAll().forEach(base -> sealed.add(new Held(LiveSegment.of(base))));
    sortSealed();
    openSinceNanos = nowNanos;
    maintainedNanos = nowNanos;
    refoldNanos = nowNanos;
    this.rate = rate;
  }

  /** The segments as they are now, largest first. Whoever keeps them must retain them. */
  public List<LiveSegment> segments() {
    List<LiveSegment> all = new ArrayList<>(sealed.size() + 1);
    sealed.forEach(held -> all.add(held.live()));
    all.add(open().live());
    return all;
  }

  private Stream<Held> deltas() {
    return Stream.concat(sealedDeltas().stream(), Stream.of(open()));
  }

  /** The size of the files that it was opened on, less that of those which were of no use. */
  public long keptLessDeletedBytes() {
    return folder.keptLessDeletedBytes();
  }

  private Held open() {
    if (open.segment().size() < delta.size()
        || (!deferring && open.segment() instanceof Uninverted)) {
      open.grow(deferring ? delta.storedView() : delta.view());
    }
    return open;
  }

  /** Adds a listing whose id has no live slot. If folding is far behind, it waits for that. */
  public void add(
      int group, Listing listing, long firstSeqNo, AnalysedListing values, long nowNanos)
      throws IOException {
    if (delta.size() == 0) {
      remodel();
    }
    delta.add(group, listing, firstSeqNo, values);
    rate.add(1);
    room.hold(sealedBytes + delta.weight());
    makeRoom();
    if (delta.fullness() >= 1 || (room.isTooLarge() && !lacksRoom)) {
      foldUntil(() -> sealedDeltas().size() < MOST_SEALED);
      if (sealedDeltas().size() >= MOST_SEALED_WITHOUT_ROOM) {
        throw new NoRoomException(null);
      }
      seal(true, nowNanos);
      maintain(nowNanos);
      makeRoom();
    }
  }

  /** Replaces the empty delta with one that is laid out as the largest base is. */
  private void remodel() {
    for (Held held : sealed) {
      if (held.segment() instanceof Base largest && largest.isResident()) {
        var modelled = new Delta(largest);
        open.close();
        begin(modelled);
        return;
      }
    }
  }

  private void makeRoom() throws IOException {
    foldUntil(() -> !room.isTooLarge() || sealedBytes == 0);
    if (lacksRoom && room.exceeds(HEAP_SPENT)) {
      throw new NoRoomException(null);
    }
  }

  /** It stops short if there is no room to fold. */
  private void foldUntil(BooleanSupplier enough) throws IOException {
    while (!enough.getAsBoolean()) {
      startFolds();
      if (lacksRoom && folds.stream().noneMatch(FoldJob::isUrgent)) {
        return;
      }
      if (!folds.isEmpty()) {
        finish(folds.getLast());
      }
    }
  }

  /** Whether the next full delta will have to wait. */
  public boolean isBehind() {
    return lacksRoom
        ? sealedDeltas().size() >= MOST_SEALED_WITHOUT_ROOM || room.exceeds(HEAP_BEHIND)
        : sealedDeltas().size() >= MOST_SEALED;
  }

  /**
   * Kills the slots of an id, whose hash is given, and passes each on. Returns whether there were
   * any.
   */
  public boolean remove(BytesRef id, long hash, ObjIntConsumer<Segment> each) {
    int killed = delta.hasId(id, hash) ? open().kill(id, hash, buffer, each) : 0;
    for (Held held : sealed) {
      killed += held.kill(id, hash, buffer, each);
    }
    rate.add(killed);
    return killed > 0;
  }

  /** Kills the live slots that are chosen in each segment. Returns whether there were any. */
  public boolean remove(Function<LiveSegment, IntArrayList> choice) {
    int killed = 0;
    for (Held held : Stream.concat(sealed.stream(), Stream.of(open())).toList()) {
      killed += held.kill(choice.apply(held.live()));
    }
    rate.add(killed);
    return killed > 0;
  }

  /** Says whether the server has been searched lately. */
  public void setSearched(boolean lately) {
    searched = lately;
  }

  /** Takes in finished folds, and starts those that are due. Returns whether segments changed. */
  public boolean maintain(long nowNanos) throws IOException {
    maintainedNanos = nowNanos;
    rate.update(nowNanos);
    long slots = sealed.stream().mapToLong(held -> held.segment().size()).sum();
    rate.grow(slots - sealedSlots);
    sealedSlots = slots;
    deferring = isUnsearched() || (deferring && !delta.invertSome(INVERTED_AT_ONCE));
    List<FoldJob> done = folds.stream().filter(FoldJob::isDone).toList();
    for (FoldJob fold : done) {
      finish(fold);
    }
    for (Held held : deltas().toList()) {
      held.backups.finishIfDone();
    }

    if (absorbSome()) {
      return true; // No fold may take what is left of that base.
    }
    if (rate.pace() < POURING_RATE && !isLoading()) {
      if (nowNanos - openSinceNanos >= LEAST_DELTA_NANOS && sealedDeltas().isEmpty() && isDue()) {
        seal(false, nowNanos);
      } else if (!deferring || pager.isCold()) {
        open.backups.startIfDue(
            open().live(), FoldPolicy.listingsToBackUp(rate.pace()), folder, wake);
      }
    }
    return startFolds() || !done.isEmpty();
  }

  /** Says where its bases are to be, and sees to that. Returns whether segments changed. */
  public boolean page(Residence residence, long nowNanos) throws IOException {
    pager.set(residence);
    return pager.maintain(sealed, idle(), nowNanos);
  }

  private boolean isUnsearched() {
    return isLoading() || pager.isCold();
  }

  /** Whether listings pour in and nobody searches. */
  public boolean isLoading() {
    return !searched && rate.perSecond() >= LOADING_RATE;
  }

  /** Moves some of a small base's listings to the delta, if that is due, and says if it did. */
  private boolean absorbSome() throws IOException {
    List<LiveSegment> bases = sealed.stream().map(Held::live).toList();
    if (absorbingFailed
        || !folds.isEmpty()
        || !sealedDeltas().isEmpty()
        || !policy.absorbsSmallest(open().live(), bases, rate.pace())
        || !sealed.getLast().segment().isResident()) {
      return false;
    }
    Held small = sealed.getLast();
    int firstKept = copySome(small.live());
    var base = (Base) small.segment();
    if (!base.isIntact(new Cancellation())) {
      throw new IOException(base.path() + " is damaged");
    }
    if (firstKept < 0) {
      sealed.remove(small);
      open.backups.adopt(base.path());
      small.close();
    } else {
      small.killBelow(firstKept);
    }
    return true;
  }

  /** Copies the first live slots to the delta, and returns the next, or -1. */
  private int copySome(LiveSegment from) {
    int slot = from.slots().next(0);
    for (int copied = 0; slot >= 0 && copied < ABSORBED_AT_ONCE; copied++) {
      if (delta.fullness() >= FULLEST_ABSORBING
          || room.isTooLarge()
          || !delta.copy(from.segment(), slot)) {
        absorbingFailed = true;
        break;
      }
      weighDeltas();
      slot = from.slots().next(slot + 1);
    }
    return slot;
  }

  private boolean isDue() {
    List<LiveSegment> bases = sealed.stream().map(Held::live).toList();
    return room.isTooLarge()
        || (folds.isEmpty() && policy.isDue(open().live(), bases, rate.pace()));
  }

  private void seal(boolean full, long nowNanos) {
    pouring = full;
    sealed.add(open());
    openSinceNanos = nowNanos;
    begin(new Delta());
  }

  private void begin(Delta next) {
    delta = next;
    open = new Held(LiveSegment.of(delta.view()));
    weighDeltas();
  }

  private void weighDeltas() {
    sealedBytes = sealedDeltas().stream().mapToLong(held -> held.segment().bytes()).sum();
    room.hold(sealedBytes + delta.weight());
  }

  private List<Held> sealedDeltas() {
    return sealed.stream().filter(live -> !(live.segment() instanceof Base)).toList();
  }

  /** The sealed segments that no fold reads. */
  private List<Held> idle() {
    return sealed.stream()
        .filter(live -> folds.stream().noneMatch(fold -> fold.reads(live.segment())))
        .toList();
  }

  /** Returns whether it dropped a segment that had no live slot. */
  private boolean startFolds() {
    List<Held> idle = idle();
    List<LiveSegment> deltas = new ArrayList<>();
    List<LiveSegment> bases = new ArrayList<>();
    for (Held held : idle) {
      LiveSegment live = held.live();
      if (live.liveCount() == 0) {
        drop(held);
      } else {
        (live.segment() instanceof Base ? bases : deltas).add(live);
      }
    }
    lacksRoom = false;
    // A full delta never queues behind folds that give way, so add() waits for none of those.
    boolean urgent = pouring && !deltas.isEmpty();
    if (folds.size() < (deltas.isEmpty() ? 1 : 2)
        || (urgent && folds.stream().noneMatch(FoldJob::isUrgent))) {
      lacksMemory &= maintainedNanos - refoldNanos < 0;
      double ratio = policy.ratio(rate.pace());
      int most =
          folds.isEmpty() && deltas.isEmpty() ? Segment.MAX_SLOTS : FoldJob.MOST_IN_SMALL_FOLD;
      List<LiveSegment> first = deltas.stream().limit(MOST_SEALED).toList();
      // A delta that waited for its turn in a large fold would keep its memory all the while.
      List<LiveSegment> chosen =
          isUnsearched() || (pager.pagesOut() && !first.isEmpty())
              ? FoldPolicy.chooseInLoad(first, bases, most)
              : FoldPolicy.choose(first, bases, ratio, most);
      boolean started = startIfRoom(chosen, urgent) || startIfRoom(first, urgent);
      lacksRoom = !started && !deltas.isEmpty();
    }
    return deltas.size() + bases.size() < idle.size();
  }

  /**
   * Writes go on until the disk is full, so until then deltas are folded even if they may not fit.
   */
  private boolean startIfRoom(List<LiveSegment> sources, boolean urgent) {
    boolean starts =
        !sources.isEmpty()
            && maintainedNanos - refoldNanos >= 0
            && (folder.hasRoomToFold(sources)
                || (!folder.isFull()
                    && sources.stream().noneMatch(live -> live.segment() instanceof Base)));
    if (starts && !BaseFolder.fitsInPlaceOf(sources)) {
      lacksMemory = true;
      return false;
    } else if (starts) {
      folds.add(new FoldJob(sources, folder, urgent, pager::leavesOnDisk, wake));
    }
    return starts;
  }

  private void finish(FoldJob fold) throws IOException {
    folds.remove(fold);
    try {
      replaceSources(fold);
    } catch (NoRoomException e) {
      lacksMemory = e.getCause() instanceof NoMemoryException;
      refoldNanos = maintainedNanos + REFOLD_PAUSE_NANOS;
    }
  }

  private void replaceSources(FoldJob fold) throws IOException {
    LiveSegment folded =
        fold.finish(
            source ->
                sealed.stream()
                    .filter(now -> now.segment() == source)
                    .findAny()
                    .orElseThrow()
                    .live());
    sealed.stream().filter(live -> fold.reads(live.segment())).toList().forEach(this::drop);
    sealed.add(new Held(folded));
    if (!folded.segment().isResident()) {
      pager.sourcesLeft(maintainedNanos);
    }
    sortSealed();
    absorbingFailed &= sealed.getFirst().segment() != folded.segment();
  }

  private void sortSealed() {
    sealed.sort(Comparator.comparingInt(live -> -live.segment().size()));
  }

  private void drop(Held live) {
    sealed.remove(live);
    weighDeltas();
    live.discard();
  }

  /** Whether a fold, or a base that is to be paged in, waits for memory. */
  public boolean lacksMemory() {
    return lacksMemory || pager.lacksMemory();
  }

  public boolean isFolding() {
    return !folds.isEmpty();
  }

  /** Whether nothing runs in the background. */
  public boolean isSettled() {
    return folds.isEmpty()
        && !pager.isReading()
        && deltas().noneMatch(held -> held.backups.isRunning());
  }

  /** Leaves the files. What is only in a delta is indexed again after the next start. */
  @Override
  public void close() {
    folds.forEach(FoldJob::abandon);
    folds.clear();
    pager.close();
    sealed.forEach(Held::close);
    open.close();
    sealed.clear();
    room.hold(0);
  }
}
