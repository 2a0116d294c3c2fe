package io.evenkeel.store;

import io.evenkeel.wire.Hashes;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A scan of the ids that a stretch of a group's log edits. See {@link RecordReader#scanEdited}. */
final class EditedScan implements RecordReader.Scan {
  private final RecordStore store;
  private final int slot;
  private final long indexId;
  private final Disk.Cursor cursor;
  private final ListingCursor listings;
  private LogPoint now = LogPoint.ORIGIN;
  private int depth;
  private Iterator<String> rest = Set.<String>of().iterator();

  private EditedScan(RecordStore store, int group, long indexId) {
    this.store = store;
    slot = store.slot(group);
    this.indexId = indexId;
    cursor = store.cursor(Keys.slot(slot), Keys.of(slot, Keys.LISTING, indexId + 1));
    listings = new ListingCursor(store, cursor);
  }

  static RecordReader.@Nullable Edited open(
      RecordStore store, int group, long indexId, LogPoint point, List<String> more) {
    var scan = new EditedScan(store, group, indexId);
    RecordReader.Edited edited = null;
    try {
      edited = scan.narrow(point, more);
      return edited;
    } finally {
      if (edited == null) {
        scan.close();
      }
    }
  }

  private RecordReader.@Nullable Edited narrow(LogPoint point, List<String> more) {
    GroupState state = store.stateAt(cursor, slot);
    Disk.Row start = state == null ? null : rowAt(Keys.of(slot, Keys.LOG_START));
    if (state == null || start == null) {
      return null;
    }
    now = state.applied();
    depth = state.depth();
    if (point.position() <= store.decode(RecordStore.POINT, start.value()).position()) {
      return null; // A copy or a repair starts the log afresh, and may have changed any listing.
    }
    var known = new HashSet<>(List.of(now));
    var ids = new HashSet<>(more);
    long from = Math.min(point.position(), now.position());
    long to = Math.max(point.position(), now.position());
    long entries = 0;
    try (Disk.Cursor log =
        store.disk().cursor(Disk.Table.LOG, Keys.entry(slot, from), Keys.entry(slot, to + 1))) {
      for (Disk.Row row; (row = log.next()) != null; ) {
        Entry entry = store.decode(RecordStore.ENTRY, row.value());
        known.add(entry.point());
        if (entry.position() > from) {
          entries++;
          entry.edits().forEach(edit -> ids.add(edit.id()));
        }
      }
    }
    if (entries < to - from || !known.contains(point)) {
      return null;
    }
    rest = ids.iterator();
    return new RecordReader.Edited(ids, this, state.marks().generation());
  }

  @Override
  public LogPoint point() {
    return now;
  }

  @Override
  public int depth() {
    return depth;
  }

  @Override
  public @Nullable Listing next() {
    while (rest.hasNext()) {
      String id = rest.next();
      listings.seek(Keys.listing(slot, indexId, Hashes.of(id), id));
      Listing listing = listings.next();
      if (listing != null && listing.id().equals(id)) {
        return listing;
      }
    }
    return null;
  }

  private Disk.@Nullable Row rowAt(byte[] key) {
    cursor.seek(key);
    Disk.Row row = cursor.next();
    return row != null && Arrays.equals(row.key(), key) ? row : null;
  }

  @Override
  public void close() {
    cursor.close();
  }
}
