package io.evenkeel.store;

import static java.util.Objects.requireNonNull;

import io.evenkeel.map.Ranges;
import io.evenkeel.runtime.Loop;
import io.evenkeel.wire.Hashes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns one server's copy of a group into copies of its two halves. It works on any copy, at any
 * position, and each half is then as good a copy as the whole was.
 *
 * <p>The upper half's listings are first copied a piece at a time, while the log may go on. They
 * count for nothing until {@link #ending}'s one batch gives them a state. One thread at a time may
 * read pieces, each after the last has been written.
 */
public final class GroupSplit {
  /** The kinds of row that a flawed copy keeps by index and hash, beside its listings. */
  private static final List<Byte> SPARE_KINDS = List.of(Keys.SPARE, Keys.HOLES, Keys.UNCONFIRMED);

  private final RecordStore store;
  private final int child;
  private final int depth;
  private final long firstUpperHash;
  private final int slot;
  private final int childSlot;

  /** Those of the listings that have been copied. */
  private final Map<Long, Map<Integer, Long>> shares = new TreeMap<>();

  private final Set<Long> indexIds = new TreeSet<>();
  private final Set<ListingId> edited = Collections.synchronizedSet(new LinkedHashSet<>());

  /** For each kind of row that is not all copied, the key to go on from. */
  private final ArrayDeque<byte[]> unread = new ArrayDeque<>();

  private final Set<Pin> pinsAtFirst;

  /** Begins to split a copy of that depth. */
  public GroupSplit(RecordStore store, Ranges ranges, int group, int depth) {
    this.store = store;
    this.depth = depth;
    child = ranges.childOf(group, depth);
    firstUpperHash = ranges.atDepth(depth + 1).firstHash(child);
    slot = store.slot(group);
    childSlot = Keys.besides(store.slot(child));
    unread.add(Keys.of(slot, Keys.LISTING, 0));
    SPARE_KINDS.forEach(kind -> unread.add(Keys.of(slot, kind, 0)));
    unread.add(Keys.of(slot, Keys.PINNED, 0));
    pinsAtFirst = Set.copyOf(store.pinned.stored(slot));
    abandon();
  }

  /** Deletes what has been copied. */
  public void abandon() {
    store.disk().write(RecordStore.wipe(childSlot), () -> {});
  }

  /** Notes an entry that the store shows. Any thread may. */
  public void applied(Entry entry) {
    for (Edit edit : entry.edits()) {
      if (isUpper(edit.hash())) {
        edited.add(new ListingId(edit.indexId(), edit.id()));
      }
    }
  }

  /** Whether all that is left to copy has been edited since this began. */
  public boolean hasScanned() {
    return unread.isEmpty();
  }

  public boolean hasMore() {
    return !hasScanned() || !edited.isEmpty();
  }

  /** Reads the next piece, of about that many bytes. */
  public List<Disk.Step> next(long bytes) {
    var steps = new ArrayList<Disk.Step>();
    if (hasScanned()) {
      copyEdited(bytes, steps);
    }
    while (steps.isEmpty() && !hasScanned()) {
      scan(unread.removeFirst(), bytes, steps);
    }
    return steps;
  }

  /** Writes a piece. */
  public void write(List<Disk.Step> steps, Runnable whenVisible) {
    store.disk().write(steps, whenVisible);
  }

  /** Runs the task once all that a closed log had begun to write is durable. */
  public void afterEarlierWrites(Runnable task) {
    store.disk().writeAndSync(List.of(), task);
  }

  private boolean isUpper(long hash) {
    return Long.compareUnsigned(hash, firstUpperHash) >= 0;
  }

  private void scan(byte[] from, long bytes, List<Disk.Step> steps) {
    int kind = Keys.kindOf(from);
    try (Disk.Cursor cursor = store.cursor(from, Keys.of(slot, kind + 1))) {
      long left = bytes;
      for (Disk.Row row; (row = cursor.next()) != null; ) {
        byte[] key = row.key();
        long indexId = Keys.number(key, 0);
        if (!isUpper(Keys.number(key, 1))) {
          cursor.seek(Keys.of(slot, kind, indexId, firstUpperHash));
        } else if (left <= 0) {
          unread.addFirst(key);
          return;
        } else if (!Keys.isHeader(key)) {
          left -= key.length + row.value().length;
          indexIds.add(indexId);
          if (kind == Keys.LISTING) {
            copy(key, steps);
          } else {
            steps.add(copyOf(row));
          }
        }
      }
    }
  }

  private Disk.Step copyOf(Disk.Row row) {
    return RecordStore.put(Keys.movedTo(childSlot, row.key()), row.value());
  }

  private void copyEdited(long bytes, List<Disk.Step> steps) {
    long left = bytes;
    for (var ids = List.copyOf(edited).iterator(); left > 0 && ids.hasNext(); ) {
      ListingId id = ids.next();
      edited.remove(id); // Before it is read, so that a later edit notes it again.
      indexIds.add(id.indexId());
      byte[] key = Keys.listing(slot, id.indexId(), Hashes.of(id.id()), id.id());
      Listing copied = store.rowsAt(Keys.movedTo(childSlot, key)).listing();
      if (copied != null) {
        GroupState.count(shares, copied, -1);
        if (copied.isOwnedTombstone()) {
          steps.add(RecordStore.delete(Keys.tombstone(childSlot, copied)));
        }
      }
      left -= copy(key, steps);
      copyPinnedVersions(id, steps);
    }
  }

  private void copyPinnedVersions(ListingId id, List<Disk.Step> steps) {
    byte[] all = Keys.of(slot, Keys.PINNED, id.indexId(), Hashes.of(id.id()));
    try (Disk.Cursor cursor = store.cursor(all, Keys.followedBy(all, -1))) {
      for (Disk.Row row; (row = cursor.next()) != null; ) {
        steps.add(copyOf(row));
      }
    }
  }

  /** Copies a listing with its header folded in, and returns its size. */
  private long copy(byte[] key, List<Disk.Step> steps) {
    Listing listing = store.rowsAt(key).listing();
    if (listing == null) {
      return 0;
    }
    GroupState.count(shares, listing, 1);
    steps.addAll(GroupRepair.rowsOf(store.compressor::encode, childSlot, listing));
    return listing.bytes();
  }

  /**
   * Reads the batch that ends the split. The log must be closed, and there must be no more to copy.
   */
  public List<Disk.Step> ending() {
    GroupState whole = requireNonNull(stateIn(slot));
    Flaw flaw = store.flaw(slot);
    var steps = new ArrayList<Disk.Step>();
    removeUpperHalf(steps);
    for (long indexId : indexIds) {
      if (flaw == Flaw.NONE && !whole.marks().has(indexId)) {
        shares.remove(indexId);
        steps.addAll(RecordStore.dropIndex(childSlot, indexId));
      }
    }
    // A router may ask either half what became of a part.
    forEachRow(slot, Keys.RECEIPT, Keys.RECEIPT, row -> steps.add(copyOf(row)));
    for (Pin pin : store.pinned.stored(slot)) {
      // The scan may have passed what was fetched since it began.
      boolean fetched = pin.fetched() && pinsAtFirst.contains(pin);
      steps.add(PinnedVersions.rowOf(childSlot, pin.withFetched(fetched)));
    }
    if (store.spares(slot).isOutdated()) {
      steps.add(store.spares(childSlot).markOutdated(whole.marks()));
    }
    splitLog(whole.applied().position(), steps);
    steps.addAll(
        RecordStore.begin(
            slot,
            new GroupState(
                whole.applied(), whole.marks(), whole.moved(), lowerShares(whole), depth + 1)));
    steps.addAll(
        RecordStore.begin(
            childSlot, new GroupState(whole.applied(), whole.marks(), 0, shares, depth + 1)));
    if (flaw != Flaw.NONE) {
      // Nothing tells which half the holes are in, so no count can show either whole again.
      steps.add(RecordStore.mark(slot, Flaw.UNTRUSTED));
      steps.add(RecordStore.mark(childSlot, Flaw.UNTRUSTED));
    }
    // Only a damaged store can have both a whole copy and one of its upper half.
    GroupState rival = stateIn(Keys.besides(childSlot));
    boolean isOutdone = rival != null && rival.applied().compareTo(whole.applied()) >= 0;
    steps.addAll(RecordStore.wipe(isOutdone ? childSlot : Keys.besides(childSlot)));
    return steps;
  }

  /** Writes the {@link #ending}. The store shows the two groups when the task runs. */
  public void end(List<Disk.Step> ending, Loop loop, Runnable task) {
    write(
        ending,
        () ->
            loop.execute(
                () -> {
                  if (stateIn(childSlot) != null) {
                    store.use(childSlot);
                  }
                  store.disk().wroteInBulk();
                  task.run();
                }));
  }

  private @Nullable GroupState stateIn(int anySlot) {
    return store.read(Keys.of(anySlot, Keys.STATE), RecordStore.STATE);
  }

  private void removeUpperHalf(List<Disk.Step> steps) {
    var kinds = new ArrayList<>(List.of(Keys.LISTING, Keys.PINNED));
    kinds.addAll(store.flaw(slot) == Flaw.NONE ? List.of() : SPARE_KINDS);
    for (long indexId : indexIds) {
      for (byte kind : kinds) {
        steps.add(
            RecordStore.delete(
                Keys.of(slot, kind, indexId, firstUpperHash), Keys.of(slot, kind, indexId + 1)));
      }
    }
    forEachRow(
        childSlot,
        Keys.TOMBSTONE,
        Keys.LASTING_TOMBSTONE,
        row -> steps.add(RecordStore.delete(Keys.movedTo(slot, row.key()))));
  }

  private void forEachRow(int anySlot, int firstKind, int lastKind, Consumer<Disk.Row> action) {
    try (Disk.Cursor cursor =
        store.cursor(Keys.of(anySlot, firstKind), Keys.of(anySlot, lastKind + 1))) {
      for (Disk.Row row; (row = cursor.next()) != null; ) {
        action.accept(row);
      }
    }
  }

  /** Each half gets the unapplied entries, with its own edits. The applied ones are dropped. */
  private void splitLog(long applied, List<Disk.Step> steps) {
    steps.add(RecordStore.dropLog(slot));
    try (Disk.Cursor log =
        store.disk().cursor(Disk.Table.LOG, Keys.entry(slot, applied + 1), Keys.slot(slot + 1))) {
      for (Disk.Row row; (row = log.next()) != null; ) {
        Entry whole = store.entryIn(row.value());
        for (int to : List.of(slot, childSlot)) {
          List<Edit> edits =
              whole.edits().stream()
                  .filter(edit -> isUpper(edit.hash()) == (to == childSlot))
                  .toList();
          var half =
              new Entry(whole.point(), whole.marks(), edits, whole.receipt(), whole.millis());
          steps.add(
              new Disk.Step.Put(
                  Disk.Table.LOG, Keys.movedTo(to, row.key()), store.compressor.encode(half)));
        }
      }
    }
  }

  private Map<Long, Map<Integer, Long>> lowerShares(GroupState whole) {
    var lower = new TreeMap<Long, Map<Integer, Long>>();
    whole
        .shares()
        .forEach(
            (indexId, owners) ->
                owners.forEach(
                    (owner, count) -> {
                      long left =
                          count - shares.getOrDefault(indexId, Map.of()).getOrDefault(owner, 0L);
                      if (left > 0) {
                        lower.computeIfAbsent(indexId, _ -> new TreeMap<>()).put(owner, left);
                      }
                    }));
    return lower;
  }
}
