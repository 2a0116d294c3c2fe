package io.evenkeel.replication.log;

import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.store.RequestId;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps a write that was held up on its way from undoing a newer one. An attempt is overtaken if
 * one of its ids was written or settled after it was sent: its client may have given up on it, and
 * made that write through another router. It is declined, and its router sends it again only if the
 * client still waits.
 *
 * <p>So that a slow router gets its turn at a busy id, a declined part takes a place in a queue,
 * and later parts with any of its ids wait behind it. Only progress depends on the queue.
 */
final class Overtaking {
  private record Key(long indexId, String id) {}

  private record Place(Set<Key> keys, long askedNanos) {}

  /** When each id was last written or settled, oldest first. */
  private final LinkedHashMap<Key, Long> touchedNanos = new LinkedHashMap<>();

  private final LinkedHashMap<RequestId, Place> queue = new LinkedHashMap<>();

  /** When all ids were last settled, or may have been written under another leader. */
  private long allTouchedNanos;

  Overtaking(long leadsSinceNanos) {
    allTouchedNanos = leadsSinceNanos;
  }

  /** Whether an attempt with that expiry may be logged now. If not, its part keeps a place. */
  boolean lets(Part part, long expiresNanos, long nowNanos) {
    long sentNanos = expiresNanos - Timing.ADMISSION + Timing.drift(Timing.ADMISSION);
    List<Key> keys = keys(part, part.ops().size());
    boolean overtaken = !part.ops().isEmpty() && touchedSince(keys, sentNanos);
    if (overtaken || waitsBehindAnother(part.request(), keys)) {
      queue.put(part.request(), new Place(new HashSet<>(keys), nowNanos));
      return false;
    }
    queue.remove(part.request());
    return true;
  }

  /** Notes that the part is in the log, with that many of its writes. */
  void logged(Part part, int writes, long nowNanos) {
    if (part.settlesAll()) {
      allTouchedNanos = nowNanos;
    }
    keys(part, writes).forEach(key -> touchedNanos.putLast(key, nowNanos));
  }

  void forgetOld(long nowNanos) {
    queue.values().removeIf(place -> nowNanos - place.askedNanos > Timing.PLACE_KEPT);
    while (!touchedNanos.isEmpty()
        && nowNanos - touchedNanos.firstEntry().getValue() > Timing.ADMISSION) {
      touchedNanos.pollFirstEntry();
    }
  }

  private boolean touchedSince(List<Key> keys, long sentNanos) {
    return allTouchedNanos - sentNanos > 0
        || keys.stream().anyMatch(key -> touchedNanos.getOrDefault(key, sentNanos) - sentNanos > 0);
  }

  private boolean waitsBehindAnother(RequestId request, List<Key> keys) {
    return queue.entrySet().stream()
        .takeWhile(each -> !each.getKey().equals(request))
        .map(Map.Entry::getValue)
        .anyMatch(place -> keys.stream().anyMatch(place.keys::contains));
  }

  private static List<Key> keys(Part part, int writes) {
    return Stream.concat(
            part.ops().stream().limit(writes).map(WriteOp::id), part.settled().stream())
        .map(id -> new Key(part.indexId(), id))
        .toList();
  }
}
