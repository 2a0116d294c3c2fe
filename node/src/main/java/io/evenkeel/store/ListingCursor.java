package io.evenkeel.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads listings from a cursor over their rows, each with its {@link Header} applied. */
final class ListingCursor {
  private record Keyed(byte[] key, Listing listing) {}

  private final RecordStore store;
  private final Disk.Cursor rows;

  /** More than one only if an id starts with another that has the same hash. */
  private final List<Keyed> ready = new ArrayList<>();

  private Disk.@Nullable Row ahead;

  /** Starts where the cursor is, and ends at the first row that is no listing's. */
  ListingCursor(RecordStore store, Disk.Cursor rows) {
    this.store = store;
    this.rows = rows;
  }

  void seek(byte[] key) {
    rows.seek(key);
    ready.clear();
    ahead = null;
  }

  @Nullable Listing next() {
    Disk.Row row = ahead != null ? ahead : rows.next();
    for (; row != null && isNeeded(row.key()); row = rows.next()) {
      take(row);
    }
    ahead = row;
    return ready.isEmpty() ? null : ready.removeFirst().listing;
  }

  /** A header's key starts with its listing's, so none can follow a key that does not. */
  private boolean isNeeded(byte[] key) {
    if (ready.isEmpty()) {
      return Keys.kindOf(key) == Keys.LISTING;
    }
    byte[] first = ready.getFirst().key;
    return Arrays.mismatch(first, key) == first.length;
  }

  private void take(Disk.Row row) {
    if (!Keys.isHeader(row.key())) {
      ready.add(new Keyed(row.key(), store.listingIn(row.value())));
      return;
    }
    Header header = store.decode(Header.CODEC, row.value());
    byte[] key = Keys.listingOf(row.key());
    ready.replaceAll(
        each -> Arrays.equals(each.key, key) ? new Keyed(key, header.applyTo(each.listing)) : each);
  }
}
