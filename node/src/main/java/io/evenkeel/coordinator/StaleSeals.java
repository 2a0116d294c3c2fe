package io.evenkeel.coordinator;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Seal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the seals whose routers have gone quiet, and which would hold writes back for ever. */
final class StaleSeals {
  private static final long LIFE_NANOS = Seal.PATIENCE.plusSeconds(2).toNanos();

  private final Map<Seal, Long> firstSeenNanos = new HashMap<>();

  List<Seal> in(ClusterMap map, long nowNanos) {
    List<Seal> seals = Seal.in(map.registry());
    firstSeenNanos.keySet().retainAll(seals);
    return seals.stream()
        .filter(seal -> nowNanos - firstSeenNanos.computeIfAbsent(seal, _ -> nowNanos) > LIFE_NANOS)
        .toList();
  }
}
