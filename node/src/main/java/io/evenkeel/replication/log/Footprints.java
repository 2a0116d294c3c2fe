package io.evenkeel.replication.log;

import io.evenkeel.replication.Timing;
import io.evenkeel.replication.Trace;
import io.evenkeel.replication.log.Footprint.Step;
import io.evenkeel.store.ListingId;
import io.evenkeel.store.Stamps;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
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

  /** Those of the entries that are not committed. */
  private final ArrayDeque<Trace> traces = new ArrayDeque<>();

  private long bytes;

  void committed(long position) {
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

  /** That of an id which has those stamps. */
  Footprint of(ListingId id, @Nullable Stamps stamps) {
    Footprint known = byId.get(id);
    return known != null && Objects.equals(known.stamps(), stamps) ? known : Footprint.of(stamps);
  }

  /** Notes a step that this leader is logging at that position. */
  void log(long position, ListingId id, @Nullable Stamps before, Step step, Stamps after) {
    add(id, before, step, after);
    if (step.asked().isBounded()) {
      traces.add(
          new Trace(
              position, id, before, after, step.fields(), step.plain(), step.last(), step.asked()));
    }
  }

  void add(ListingId id, @Nullable Stamps before, Step step, Stamps after) {
    Footprint footprint = of(id, before).after(step, after);
    Footprint replaced = byId.putLast(id, footprint);
    bytes += bytesOf(id, footprint) - (replaced == null ? 0 : bytesOf(id, replaced));
    while (bytes > MOST_BYTES) {
      forgetOldest();
    }
  }

  void forgetOld(long now) {
    while (!byId.isEmpty()
        && now - byId.firstEntry().getValue().steps().getLast().loggedAt()
            > Timing.BALANCE_DEADLINE) {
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
