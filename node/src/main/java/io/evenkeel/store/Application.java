package io.evenkeel.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Turns a run of committed entries into one batch for the disk, and the changes that it makes. It
 * reads the listings that are replaced, so it runs on the disk's thread.
 *
 * <p>A delete or a move is small in the log however large its listing is. So the run is cut short,
 * even to nothing, once enough replaced listings are on the heap.
 */
final class Application {
  private static final long MOST_REPLACED_BYTES = 1 << 20;
  private static final long MOST_REPLACED_BYTES_OF_ALL_GROUPS = 16 << 20;

  private final RecordStore store;
  private final int slot;
  private final Overwrites overwrites;
  private final int depth;
  private final List<LiveEntry> entries;
  private final List<List<Change>> changes = new ArrayList<>();
  private final List<Disk.Step> steps = new ArrayList<>();
  private final Map<ListingId, ListingRows> latest = new HashMap<>();
  private final TreeMap<Long, Map<Integer, Long>> shares = new TreeMap<>();
  private LogPoint applied;
  private Marks marks;
  private long moved;
  private long replacedBytes;

  /** The store must show exactly that state. */
  Application(
      RecordStore store,
      int slot,
      GroupState state,
      List<LiveEntry> entries,
      Overwrites overwrites) {
    this.overwrites = overwrites;
    this.store = store;
    this.entries = entries;
    this.slot = slot;
    depth = state.depth();
    applied = state.applied();
    marks = state.marks();
    moved = state.moved();
    state.shares().forEach((indexId, owners) -> shares.put(indexId, new TreeMap<>(owners)));
  }

  List<Disk.Step> batch() {
    for (int i = 0; i < entries.size() && hasRoom(); i++) {
      add(entries.get(i));
    }
    steps.add(RecordStore.put(Keys.of(slot, Keys.STATE), RecordStore.STATE.encode(state())));
    store.pinned.applying(slot, marks);
    return steps;
  }

  private boolean hasRoom() {
    return replacedBytes < MOST_REPLACED_BYTES
        && store.replacedBytes.get() < MOST_REPLACED_BYTES_OF_ALL_GROUPS;
  }

  /** Gives other groups the room that its changes took. */
  void release() {
    store.replacedBytes.addAndGet(-replacedBytes);
  }

  /** Those of each entry that the batch took, once it is made. */
  List<List<Change>> changes() {
    return changes;
  }

  private void add(LiveEntry live) {
    Entry entry = live.entry();
    for (Marks.Counter counter : marks.counters()) {
      if (!entry.marks().has(counter.indexId())) {
        discardListings(counter.indexId());
      }
    }
    applied = entry.point();
    marks = entry.marks();
    Receipt receipt = entry.receipt();
    if (receipt != null) {
      byte[] key = Keys.receipt(slot, receipt.request());
      steps.add(RecordStore.put(key, RecordStore.RECEIPT.encode(receipt)));
    }
    var made = new ArrayList<Change>(entry.edits().size());
    for (int i = 0; i < entry.edits().size(); i++) {
      Edit edit = entry.edits().get(i);
      Change change = apply(edit, live.analysis(i));
      if (!(edit instanceof Edit.Touch) && !disowns(edit)) {
        made.add(change);
      }
    }
    changes.add(made);
  }

  private static boolean disowns(Edit edit) {
    return edit instanceof Edit.Reown move && move.owner().server() == Owner.NOBODY;
  }

  GroupState state() {
    return new GroupState(applied, marks, moved, Collections.unmodifiableMap(shares), depth);
  }

  private void discardListings(long indexId) {
    if (shares.remove(indexId) != null) {
      steps.addAll(RecordStore.dropIndex(slot, indexId));
    }
  }

  private Change apply(Edit edit, byte[] analysis) {
    byte[] key = Keys.listing(slot, edit.indexId(), edit.hash(), edit.id());
    ListingRows stored = stored(edit, key);
    Listing before = stored.listing();
    Listing after = edit.applyTo(before);
    if (before != null) {
      GroupState.count(shares, before, -1);
      if (before.isOwnedTombstone()) {
        steps.add(RecordStore.delete(Keys.tombstone(slot, before)));
      } else if (!before.deleted() && edit instanceof Edit.Write write) {
        store.pinned.replacing(slot, before, write.listing().seqNo(), steps);
      }
      if (edit instanceof Edit.Write) {
        store.replaced.keep(before);
        overwrites.replacing(applied.position(), before);
      }
    }
    // A tombstone has no source to spare the writing of.
    boolean headerOnly = !(edit instanceof Edit.Write) && after != null && !after.deleted();
    if (stored.hasHeader() && !headerOnly) {
      steps.add(RecordStore.delete(Keys.headerOf(key)));
    }
    if (before != null && !headerOnly) {
      store.disk().replaced(before.storedBytes());
    }
    if (after == null) {
      steps.add(RecordStore.delete(key));
    } else {
      GroupState.count(shares, after, 1);
      steps.add(
          headerOnly
              ? RecordStore.put(Keys.headerOf(key), Header.CODEC.encode(Header.of(after)))
              : RecordStore.put(key, store.compressor.encode(after)));
      if (after.isOwnedTombstone()) {
        steps.add(RecordStore.put(Keys.tombstone(slot, after), edit.id().getBytes(UTF_8)));
      } else if (!after.deleted() && edit instanceof Edit.Reown) {
        moved++;
      }
    }
    latest.put(new ListingId(edit.indexId(), edit.id()), new ListingRows(after, headerOnly));
    return new Change(before, after, analysis);
  }

  private ListingRows stored(Edit edit, byte[] key) {
    if (edit instanceof Edit.Write write && write.first()) {
      return ListingRows.NONE;
    }
    ListingRows earlier = latest.get(new ListingId(edit.indexId(), edit.id()));
    ListingRows stored = earlier != null ? earlier : store.rowsAt(key);
    Listing before = stored.listing();
    if (before == null) {
      throw store.condemn("group " + Keys.groupIn(slot) + " lacks a listing that its log edits");
    }
    replacedBytes += before.bytes();
    store.replacedBytes.addAndGet(before.bytes());
    return stored;
  }
}
