package io.evenkeel.replication.log;

import io.evenkeel.replication.Timing;
import io.evenkeel.replication.Trace;
import io.evenkeel.replication.log.Footprint.Commit;
import io.evenkeel.replication.log.Footprint.Step;
import io.evenkeel.store.Listing;
import io.evenkeel.store.ListingId;
import io.evenkeel.store.Stamps;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The footprints of the ids that a leader has written last, or has inherited from its {@link
 * Trail}. Only they say what a later request did, so a late write of any other id is refused.
 */
final class Footprints {
  /** Some 12,000 ids. */
  private static final long MOST_BYTES = 4 << 20;

  /** The longest unwritten first. */
  private final LinkedHashMap<ListingId, Footprint> byId = new LinkedHashMap<>();

  private final ArrayDeque<Commit> awaited = new ArrayDeque<>();

  /** Those of the entries that are not committed. */
  private final ArrayDeque<Trace> traces = new ArrayDeque<>();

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
    while (!traces.isEmpty() && traces.getFirst().position() <= position) {
      traces.removeFirst();
    }
  }

  /** The traces of the entries after one position and up to another that are not committed. */
  List<Trace> traces(long after, long last) {
    var found = new ArrayList<Trace>();
    for (Trace trace : traces.reversed()) {
      if (trace.position() <= after) {
        break;
      }
      if (trace.position() <= last) {
        found.add(trace);
      }
    }
    return found.reversed();
  }

  /** That of an id, given what is stored under it. */
  Footprint of(ListingId id, @Nullable Listing stored) {
    return under(id, stored == null ? null : stored.stamps());
  }

  private Footprint under(ListingId id, @Nullable Stamps stamps) {
    Footprint known = byId.get(id);
    return known != null && known.stamps().equals(stamps) ? known : Footprint.of(stamps);
  }

  /** Notes a step that this leader is logging, over what is stored. */
  void log(ListingId id, @Nullable Listing stored, Step step, Stamps after) {
    Stamps before = stored == null ? null : stored.stamps();
    add(id, before, step, after);
    traces.add(
        new Trace(
            step.commit().position,
            id,
            before,
            after,
            step.fields(),
            step.plain(),
            step.creates(),
            step.asked()));
  }

  void add(ListingId id, @Nullable Stamps before, Step step, Stamps after) {
    Footprint footprint = under(id, before).after(step, after);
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
