package io.evenkeel.replication.log;

import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteOp;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps a write that was held up on its way from undoing a newer one. An attempt is overtaken if
 * one of its ids was written or settled after it was sent: its client may have given up on it, and
 * made that write through another router. It is declined, and its router sends it again only if the
 * client still waits.
 *
 * <p>So that a slow router gets its turn at a busy id, a declined part takes a place in a queue,
 * and later parts with any of its ids wait behind it. A router has one write to an id under way, so
 * its next part takes over the place of one that it gave up. Only progress depends on the queue.
 */
final class Overtaking {
  private record Key(long indexId, String id) {}

  /** With no keys, it wants them all. */
  private record Place(long router, Set<Key> keys, long askedNanos) {
    boolean wantsAny(List<Key> others) {
      return keys.isEmpty() || others.isEmpty() || others.stream().anyMatch(keys::contains);
    }
  }

  /** When each id was last written or settled, oldest first. */
  private final LinkedHashMap<Key, Long> touchedNanos = new LinkedHashMap<>();

  private final List<Place> queue = new ArrayList<>();

  /** When all ids were last settled, or may have been written under another leader. */
  private long allTouchedNanos;

  Overtaking(long leadsSinceNanos) {
    allTouchedNanos = leadsSinceNanos;
  }

  /** Whether an attempt sent at that time may be logged now. If not, its part keeps a place. */
  boolean lets(Part part, long sentNanos, long nowNanos) {
    List<Key> keys = keys(part, part.ops().size());
    boolean overtaken = !part.ops().isEmpty() && touchedSince(keys, sentNanos);
    long router = part.request().router();
    Predicate<Place> own =
        place ->
            place.router == router
                && place.keys.isEmpty() == keys.isEmpty()
                && place.wantsAny(keys);
    int ahead = (int) queue.stream().takeWhile(own.negate()).count();
    queue.removeIf(own);
    boolean waits = overtaken || queue.stream().limit(ahead).anyMatch(each -> each.wantsAny(keys));
    if (waits) {
      queue.add(ahead, new Place(router, new HashSet<>(keys), nowNanos));
    }
    return !waits;
  }

  /** Notes that the part is in the log, with that many of its writes. */
  void logged(Part part, int writes, long nowNanos) {
    if (part.settlesAll()) {
      allTouchedNanos = nowNanos;
    }
    keys(part, writes).forEach(key -> touchedNanos.putLast(key, nowNanos));
  }

  void forgetOld(long nowNanos) {
    queue.removeIf(place -> nowNanos - place.askedNanos > Timing.PLACE_KEPT);
    while (!touchedNanos.isEmpty()
        && nowNanos - touchedNanos.firstEntry().getValue() > Timing.ADMISSION) {
      touchedNanos.pollFirstEntry();
    }
  }

  private boolean touchedSince(List<Key> keys, long sentNanos) {
    return allTouchedNanos - sentNanos > 0
        || keys.stream().anyMatch(key -> touchedNanos.getOrDefault(key, sentNanos) - sentNanos > 0);
  }

  private static List<Key> keys(Part part, int writes) {
    return Stream.concat(
            part.ops().stream().limit(writes).map(WriteOp::id), part.settled().stream())
        .map(id -> new Key(part.indexId(), id))
        .toList();
  }
}
