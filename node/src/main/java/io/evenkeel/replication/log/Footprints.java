package io.evenkeel.replication.log;

import io.evenkeel.replication.Timing;
import io.evenkeel.replication.log.Footprint.Commit;
import io.evenkeel.store.Listing;
import io.evenkeel.store.ListingId;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The footprints of the ids that a leader has written last. Only they say what a later request did,
 * so a late write of any other id is refused. They never outlive the leader, because the group's
 * clock can lose time between two, and a write could then seem to precede one that it followed.
 */
final class Footprints {
  /** Some 12,000 ids. */
  private static final long MOST_BYTES = 4 << 20;

  /** The longest unwritten first. */
  private final LinkedHashMap<ListingId, Footprint> byId = new LinkedHashMap<>();

  private final ArrayDeque<Commit> awaited = new ArrayDeque<>();
  private long bytes;

  /** That of the entry which is being made. */
  Commit commitOf(long position) {
    if (awaited.isEmpty() || awaited.getLast().position != position) {
      awaited.add(new Commit(position, Long.MAX_VALUE));
    }
    return awaited.getLast();
  }

  /** Call before anybody learns of it. */
  void committed(long position, long now) {
    while (!awaited.isEmpty() && awaited.getFirst().position <= position) {
      awaited.removeFirst().at = now;
    }
  }

  /** That of an id, given what is stored under it. */
  Footprint of(ListingId id, @Nullable Listing stored) {
    Footprint known = byId.get(id);
    return known != null && stored != null && known.stamps().equals(stored.stamps())
        ? known
        : Footprint.of(stored == null ? null : stored.stamps());
  }

  void put(ListingId id, Footprint footprint) {
    Footprint replaced = byId.putLast(id, footprint);
    bytes += bytesOf(id, footprint) - (replaced == null ? 0 : bytesOf(id, replaced));
    while (bytes > MOST_BYTES) {
      forgetOldest();
    }
  }

  void forgetOld(long now) {
    while (!byId.isEmpty()
        && now - byId.firstEntry().getValue().stamps().loggedAt() > Timing.BALANCE_DEADLINE) {
      forgetOldest();
    }
  }

  private void forgetOldest() {
    var oldest = byId.pollFirstEntry();
    bytes -= bytesOf(oldest.getKey(), oldest.getValue());
  }

  private static long bytesOf(ListingId id, Footprint footprint) {
    return 104 + id.id().length() + footprint.bytes();
  }
}
