package io.evenkeel.coordinator;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.ServerInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * The servers that answer but never get in sync, nor any closer to that. One with a failing disk
 * starts again and again, so it is never down for a whole grace period, and yet it must be
 * replaced. One that reports a full disk is left to {@link DiskLevels}, which knows when that ends.
 */
final class Laggards {
  private static final int GRACES_OF_PATIENCE = 5;
  private static final int GRACES_SET_ASIDE = 20;

  private final long graceNanos;
  private final int groupSize;
  private final Map<Integer, Long> shutOutSinceNanos = new HashMap<>();
  private final Map<Integer, Long> furthest = new HashMap<>();
  private final Map<Integer, Long> setAsideNanos = new HashMap<>();

  Laggards(Duration grace, int groupSize) {
    this.groupSize = groupSize;
    graceNanos = grace.toNanos();
  }

  /**
   * Notes who is shut out now.
   *
   * @param absent the servers that have been down for a whole grace period. They start afresh
   */
  void observe(Census census, IntPredicate full, IntPredicate absent, long nowNanos) {
    setAsideNanos.keySet().removeIf(id -> census.isInSyncAnywhere(id) || absent.test(id));
    if (!setAsideNanos.isEmpty() && !othersSuffice(census.map(), full)) {
      setAsideNanos.keySet().removeIf(id -> !census.isShutOut(id));
    }
    setAsideNanos.values().removeIf(since -> nowNanos - since > GRACES_SET_ASIDE * graceNanos);
    for (int server = 0; server < census.map().servers().size(); server++) {
      if (!census.isShutOut(server) || full.test(server) || absent.test(server)) {
        shutOutSinceNanos.remove(server);
        furthest.remove(server);
      } else if (nowNanos - shutOutSinceNanos.computeIfAbsent(server, _ -> nowNanos)
          >= GRACES_OF_PATIENCE * graceNanos) {
        setAsideNanos.put(server, nowNanos);
      }
    }
  }

  /**
   * A server is waited for afresh whenever it gets further than it has yet. One that starts again
   * and again does not.
   */
  void noteProgress(int server, long progress, long nowNanos) {
    if (shutOutSinceNanos.containsKey(server) && progress > furthest.getOrDefault(server, 0L)) {
      furthest.put(server, progress);
      shutOutSinceNanos.put(server, nowNanos);
    }
  }

  /** If not, a server that may have been mended is the only hope of a missing copy. */
  private boolean othersSuffice(ClusterMap map, IntPredicate full) {
    List<Integer> others =
        map.servers().stream()
            .filter(server -> server.state() == ServerInfo.State.UP)
            .map(ServerInfo::id)
            .filter(id -> !contains(id) && !full.test(id))
            .toList();
    return map.machinesOf(others) >= groupSize;
  }

  /** Whether the server should lose its groups, and be given none for a while. */
  boolean contains(int server) {
    return setAsideNanos.containsKey(server);
  }

  /** Whether time alone can change nothing here. */
  boolean isIdle() {
    return shutOutSinceNanos.isEmpty() && setAsideNanos.isEmpty();
  }
}
