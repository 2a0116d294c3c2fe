package io.evenkeel.store;

import static java.util.Objects.requireNonNull;

import io.evenkeel.runtime.Burst;
import io.evenkeel.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One group's log on one server, and the applying of it. It is confined to a loop, except where a
 * method says otherwise.
 *
 * <p>Invariant: start &le; applied &le; committed &le; last. The entries after {@code applied} are
 * also held in memory. Those up to it stay on disk for a while, for members that fall behind.
 */
public final class GroupLog {
  /** Hears, on the loop, what the disk has finished. */
  public interface Observer {
    void applied(LogPoint point, List<Change> changes);

    /** The store shows the group as it was opened or emptied. It comes before all other calls. */
    void opened();

    /** More of the log is durable, or applied. */
    void advanced();
  }

  private record Stop(long position, Runnable task) {}

  private static final long APPLIED_AT_ONCE_BYTES = 2 << 20;

  private final RecordStore store;
  private final int group;
  private final int slot;
  private final Loop loop;
  private final Observer observer;
  private final PendingEdits pending = new PendingEdits();
  private final Receipts receipts;
  private final RecentEdits recent;
  private final Overwrites overwrites;
  private final List<LiveEntry> tail = new ArrayList<>();
  private volatile GroupState state;
  private volatile long committed;
  private LogPoint start;
  private long durable;
  private long tailBytes;
  private long lastTakenNanos;
  private int truncations;

  private record Synced(long position, int truncations) {}

  /** The last entry that the disk has synced, until the loop has heard of it. */
  private final AtomicReference<@Nullable Synced> unreported = new AtomicReference<>();

  private @Nullable Stop stop;
  private @Nullable Runnable whenClosed;
  private Consumer<Entry> onApplied = _ -> {};
  private Flaw flaw = Flaw.NONE;
  private boolean applying;
  private boolean closed;
  private LogPoint nextStart;
  private long bytesAfterNextStart;

  private GroupLog(
      RecordStore store,
      int group,
      Loop loop,
      Observer observer,
      GroupState state,
      Overwrites overwrites) {
    this.store = store;
    this.group = group;
    this.loop = loop;
    this.observer = observer;
    this.state = state;
    slot = store.slot(group);
    receipts = new Receipts(store, slot, loop);
    start = state.applied();
    recent = new RecentEdits(start.position());
    this.overwrites = overwrites;
    nextStart = start;
    committed = start.position();
    durable = committed;
    lastTakenNanos = loop.nowNanos();
  }

  /**
   * Reads the group from the store, where no write to it may be under way. One that is not there
   * starts empty, at that depth.
   */
  public static GroupLog open(
      RecordStore store, int group, int depth, Loop loop, Observer observer) {
    GroupState state = store.read(Keys.of(store.slot(group), Keys.STATE), RecordStore.STATE);
    if (state == null) {
      return empty(store, group, depth, loop, observer);
    }
    var log =
        new GroupLog(
            store, group, loop, observer, state, new Overwrites(state.applied().position()));
    log.load();
    observer.opened();
    return log;
  }

  /**
   * Opens one of the groups that this closed log's has been split into. It knows all that this did
   * of commits and searches. Its observer is not told that it is opened.
   */
  public GroupLog half(int id, Observer itsObserver) {
    GroupState stored =
        requireNonNull(store.read(Keys.of(store.slot(id), Keys.STATE), RecordStore.STATE));
    var half = new GroupLog(store, id, loop, itsObserver, stored, overwrites.copy());
    half.load();
    half.commit(committed);
    half.lastTakenNanos = lastTakenNanos;
    return half;
  }

  /** Discards what is stored of the group. */
  public static GroupLog empty(
      RecordStore store, int group, int depth, Loop loop, Observer observer) {
    store.drop(group, () -> {});
    var log =
        new GroupLog(
            store, group, loop, observer, GroupState.EMPTY.withDepth(depth), new Overwrites(0));
    store.disk().write(RecordStore.begin(log.slot, log.state), log.onLoop(observer::opened));
    return log;
  }

  private void load() {
    LogPoint stored = store.read(Keys.of(slot, Keys.LOG_START), RecordStore.POINT);
    if (stored == null || stored.position() > applied()) {
      throw store.condemn("group " + group + " lacks the start of its log");
    }
    start = stored;
    flaw = store.flaw(slot);
    receipts.load();
    byte[] from = Keys.entry(slot, applied() + 1);
    try (Disk.Cursor cursor = store.disk().cursor(Disk.Table.LOG, from, Keys.slot(slot + 1))) {
      for (Disk.Row row; (row = cursor.next()) != null; ) {
        Entry entry = store.entryIn(row.value());
        if (entry.position() != last().position() + 1) {
          throw lacks(last().position() + 1);
        }
        hold(LiveEntry.unanalysed(entry));
      }
    }
    durable = last().position();
  }

  public int group() {
    return group;
  }

  /** Any thread may ask. */
  public GroupState state() {
    return state;
  }

  public Flaw flaw() {
    return flaw;
  }

  /** Notes for good that the listings cannot be trusted. They stay until a copy replaces them. */
  public void distrust() {
    loop.requireInLoop();
    flaw = Flaw.UNTRUSTED;
    store.disk().writeAndSync(List.of(RecordStore.mark(slot, flaw)), () -> {});
  }

  /** Writes a step of a {@link GroupRepair}, unless the log has been closed. */
  public void repair(List<Disk.Step> steps, Runnable whenDurable) {
    if (!closed) {
      Runnable done = onLoop(whenDurable);
      store
          .disk()
          .writeAndSync(
              steps,
              () -> {
                store.disk().wroteInBulk();
                done.run();
              });
    }
  }

  /** The entries that are not applied. */
  public List<Entry> unapplied() {
    return tail.stream().map(LiveEntry::entry).toList();
  }

  /** The servers that own a listing or tombstone, or will when the whole log is applied. */
  public List<Integer> owners() {
    return state.ownersThrough(unapplied());
  }

  /** The position before the first entry that can still be read. */
  public long start() {
    return start.position();
  }

  public long applied() {
    return state.applied().position();
  }

  /** The last position known here to be committed. Any thread may ask. */
  public long committed() {
    return committed;
  }

  public long durable() {
    return durable;
  }

  public LogPoint last() {
    return tail.isEmpty() ? state.applied() : tail.getLast().entry().point();
  }

  public Marks lastMarks() {
    return tail.isEmpty() ? state.marks() : tail.getLast().entry().marks();
  }

  /** A time on the loop's clock by which the last entry had been made. */
  public long lastTakenNanos() {
    return lastTakenNanos;
  }

  /** The last position that is applied, or that has edits waiting to be. */
  public long lastEdited() {
    return tail.reversed().stream()
        .map(LiveEntry::entry)
        .filter(entry -> !entry.edits().isEmpty())
        .mapToLong(Entry::position)
        .findFirst()
        .orElse(applied());
  }

  public long unappliedBytes() {
    return tailBytes;
  }

  /** The point at a position from the start to the last. */
  public LogPoint pointAt(long position) {
    if (position == applied()) {
      return state.applied();
    }
    return position == start.position() ? start : entry(position).entry().point();
  }

  /** The entry at a position after the start, up to the last. */
  public LiveEntry entry(long position) {
    if (position > applied()) {
      return tail.get((int) (position - applied() - 1));
    }
    byte[] bytes = store.disk().get(Disk.Table.LOG, Keys.entry(slot, position));
    if (bytes == null) {
      throw lacks(position);
    }
    return LiveEntry.unanalysed(store.entryIn(bytes));
  }

  private StoreException lacks(long position) {
    return store.condemn("group " + group + " lacks log entry " + position);
  }

  /** The listing as of a position that is not before the applied one. Any thread may ask. */
  public @Nullable Listing listingAt(long position, long indexId, long hash, String id) {
    // An edit leaves the pending ones only after the store shows it, so ask in this order.
    List<Edit> edits = pending.upTo(indexId, id, position);
    boolean replaced = !edits.isEmpty() && edits.getFirst() instanceof Edit.Write;
    Listing listing = replaced ? null : store.get(group, indexId, hash, id);
    for (Edit edit : edits) {
      listing = edit.applyTo(listing);
    }
    return listing;
  }

  /**
   * That version of a listing, if it is logged, stored or lately replaced. A version never changes,
   * so one that some member has shown may be taken from any. Its owner and stamps may be out of
   * date. Any thread may ask.
   */
  public @Nullable Listing version(long indexId, long hash, String id, long term, long seqNo) {
    // A version is in the next of these places before it leaves the last.
    Listing logged = pending.version(indexId, id, term, seqNo);
    Listing listing = logged != null ? logged : store.asWritten(group, indexId, hash, id);
    return listing != null && listing.isVersion(term, seqNo)
        ? listing
        : store.replaced.find(indexId, id, term, seqNo);
  }

  /** A version, and the last position at which it was the newest. */
  public record Earlier(Listing listing, long position) {}

  /**
   * What the id's first committed edit or delete after a position has replaced. Null if it has
   * none, or that version is gone. Any thread may ask.
   */
  public @Nullable Earlier beforeEditsAfter(long position, long indexId, long hash, String id) {
    Overwrites.Overwrite first = overwrites.firstAfter(position, indexId, hash, id);
    if (first == null || first.position > committed) {
      return null;
    }
    // If the store has gone past it, that is noted by the time that it has been read.
    Listing listing = listingAt(first.position - 1, indexId, hash, id);
    Overwrites.Version replaced = first.replaced;
    if (replaced != null) {
      listing = store.replaced.find(indexId, id, replaced.term(), replaced.seqNo());
    }
    return listing == null ? null : new Earlier(listing, first.position - 1);
  }

  /** Whether a write to the id waits after one position, up to another. Any thread may ask. */
  public boolean writtenBetween(String id, long after, long upTo) {
    return pending.writtenBetween(id, after, upTo);
  }

  /**
   * True only if no edit of an id with that hash is logged after the position. Any thread may ask.
   */
  public boolean uneditedAfter(long position, long hash) {
    return recent.noneAfter(position, hash);
  }

  public Overwrites overwrites() {
    return overwrites;
  }

  /** The receipt of a request anywhere in the log, committed or not. */
  public @Nullable Receipt receipt(RequestId request) {
    return receipts.find(request);
  }

  /** Adds an entry after the committed ones, in place of any at its position or later. */
  public void append(LiveEntry live) {
    append(live, () -> _ -> List.of());
  }

  /** {@code more} is asked when the log ends just before the entry, and adds steps from its row. */
  void append(LiveEntry live, Supplier<Function<byte[], List<Disk.Step>>> more) {
    Entry entry = live.entry();
    long position = entry.position();
    if (position <= committed || position > last().position() + 1) {
      throw new IllegalStateException(
          "group " + group + " committed " + committed + " and cannot take " + entry.point());
    }
    boolean replaces = position <= last().position();
    if (replaces) {
      truncateFrom(position);
    }
    var keeping = more.get();
    hold(live);
    Supplier<byte[]> row = store.compressor.prepare(entry);
    int truncationsThen = truncations;
    store
        .disk()
        .syncWithin(
            store.beat.waitOf(entry, lastTakenNanos),
            () -> batchFor(entry, row.get(), replaces, keeping),
            () -> noteSynced(new Synced(position, truncationsThen)));
  }

  private List<Disk.Step> batchFor(
      Entry entry, byte[] row, boolean replaces, Function<byte[], List<Disk.Step>> keeping) {
    byte[] key = Keys.entry(slot, entry.position());
    var steps = new ArrayList<>(keeping.apply(row));
    if (replaces) {
      steps.add(new Disk.Step.DeleteRange(Disk.Table.LOG, key, Keys.slot(slot + 1)));
    }
    steps.add(new Disk.Step.Put(Disk.Table.LOG, key, row));
    return steps;
  }

  /** Entries that are synced together are reported once, and so committed and applied together. */
  private void noteSynced(Synced entry) {
    if (unreported.getAndSet(entry) == null) {
      Burst.wake(() -> loop.executeHere(this::takeSynced));
    }
  }

  private void takeSynced() {
    Synced last = unreported.getAndSet(null);
    if (!closed && last != null && truncations == last.truncations) {
      durable = last.position;
      observer.advanced();
    }
  }

  private void truncateFrom(long position) {
    while (last().position() >= position) {
      release(tail.removeLast(), false);
    }
    truncations++;
    durable = Math.min(durable, position - 1);
  }

  public void commit(long position) {
    loop.requireInLoop();
    committed = Math.max(committed, position);
  }

  /** Starts to apply the committed entries, up to a position, that need no later map version. */
  public void apply(long upTo, long mapVersion) {
    long due = Math.min(committed, upTo) - applied();
    if (applying || closed || whenClosed != null || due <= 0 || flaw != Flaw.NONE) {
      return;
    }
    var entries = new ArrayList<LiveEntry>();
    long bytes = 0;
    for (LiveEntry live : tail.subList(0, (int) due)) {
      Entry entry = live.entry();
      if (entry.marks().mapVersion() > mapVersion || bytes > APPLIED_AT_ONCE_BYTES) {
        break;
      }
      entries.add(live);
      bytes += entry.bytes();
      if (stop != null && stop.position == entry.position()) {
        break;
      }
    }
    if (!entries.isEmpty()) {
      applying = true;
      var application = new Application(store, slot, state, entries, overwrites);
      // Knowing that an epoch has committed spares a recovery the wait for old leases.
      boolean sync = entries.getLast().entry().point().epoch() != state.applied().epoch();
      store
          .disk()
          .submit(application::batch, sync, () -> loop.executeHere(() -> finish(application)));
    }
  }

  private void finish(Application application) {
    application.release();
    if (closed) {
      return;
    }
    List<List<Change>> changes = application.changes();
    List<LiveEntry> done = tail.subList(0, changes.size());
    List<LogPoint> points = new ArrayList<>(done.size());
    for (LiveEntry live : done) {
      points.add(live.entry().point());
      bytesAfterNextStart += live.entry().bytes();
      release(live, true);
    }
    done.forEach(live -> onApplied.accept(live.entry()));
    done.clear();
    state = application.state();
    applying = false;
    runIfStopped();
    for (int i = 0; i < points.size(); i++) {
      observer.applied(points.get(i), changes.get(i));
    }
    observer.advanced();
    closeIfDue();
  }

  /**
   * Runs the task when the store shows the group at exactly that position, or never if applying has
   * passed it. It replaces any earlier task.
   */
  public void whenAt(long position, Runnable task) {
    loop.requireInLoop();
    stop = new Stop(position, task);
    runIfStopped();
  }

  private void runIfStopped() {
    if (stop != null && stop.position == applied() && !applying && !closed) {
      Runnable task = stop.task;
      stop = null;
      task.run();
    }
  }

  /** Drops old entries, leaving from one to two times that many bytes of applied ones. */
  public void trim(long keptBytes) {
    loop.requireInLoop();
    if (bytesAfterNextStart < keptBytes) {
      return;
    }
    start = nextStart;
    nextStart = state.applied();
    bytesAfterNextStart = 0;
    var dropped =
        new Disk.Step.DeleteRange(
            Disk.Table.LOG, Keys.slot(slot), Keys.entry(slot, start.position() + 1));
    var mark = RecordStore.put(Keys.of(slot, Keys.LOG_START), RecordStore.POINT.encode(start));
    store.disk().write(List.of(dropped, mark), () -> {});
  }

  public void forgetReceiptsOlderThan(long ageNanos) {
    loop.requireInLoop();
    receipts.forgetOlderThan(ageNanos);
  }

  /** Makes the log deaf to the disk, before the group is dropped or replaced. */
  public void close() {
    loop.requireInLoop();
    closed = true;
  }

  /** Closes it once the observer has heard of all that the store shows, and then runs the task. */
  public void closeWhenIdle(Runnable task) {
    whenClosed = task;
    closeIfDue();
  }

  private void closeIfDue() {
    if (whenClosed != null && !applying) {
      close();
      whenClosed.run();
    }
  }

  /** Gives each entry to the task once the store shows it. It replaces any earlier task. */
  public void onApplied(Consumer<Entry> task) {
    onApplied = task;
  }

  private void hold(LiveEntry live) {
    Entry entry = live.entry();
    tail.add(live);
    lastTakenNanos = loop.nowNanos();
    tailBytes += live.bytes();
    recent.add(entry);
    overwrites.add(entry, loop.nowNanos());
    pending.add(entry);
    receipts.logged(entry);
  }

  private void release(LiveEntry live, boolean applied) {
    Entry entry = live.entry();
    tailBytes -= live.bytes();
    pending.remove(entry, applied);
    receipts.unlogged(entry, applied);
  }

  private Runnable onLoop(Runnable task) {
    return () ->
        loop.executeHere(
            () -> {
              if (!closed) {
                task.run();
              }
            });
  }
}
