package io.evenkeel.coordinator;

import io.evenkeel.runtime.DiskSpace.Level;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * How full each server's disk was at its last probe. Only the leader knows this, so a report makes
 * no version of the map. A server that has not answered yet counts as having ample room.
 */
final class DiskLevels {
  private static final int MOST_GRACES = 64;

  private final long graceNanos;
  private final Map<Integer, Level> levels = new HashMap<>();
  private final Map<Integer, Long> leftOutSinceNanos = new HashMap<>();
  private final Map<Integer, Long> freedNanos = new HashMap<>();
  private final Map<Integer, Integer> graces = new HashMap<>();

  DiskLevels(Duration grace) {
    graceNanos = grace.toNanos();
  }

  /** Takes a report, and says whether the level has changed. */
  boolean note(int server, Level level, long nowNanos) {
    if (level == reported(server)) {
      return false;
    }
    if (isFull(server) && !level.isFull()) {
      freedNanos.put(server, nowNanos);
      if (isOverdue(server, nowNanos)) {
        graces.put(server, Math.min(2 * gracesOf(server), MOST_GRACES));
      }
      leftOutSinceNanos.remove(server);
    }
    levels.put(server, level);
    return true;
  }

  void observe(Census census, long nowNanos) {
    levels.keySet().stream()
        .filter(server -> isFull(server) && census.isBehind(server))
        .forEach(server -> leftOutSinceNanos.putIfAbsent(server, nowNanos));
  }

  /**
   * The level to plan by. A server counts as low on room for a grace period after it was full, or
   * the first to delete its old copies would be filled from those that are about to delete theirs.
   */
  Level of(int server, long nowNanos) {
    return !isFull(server) && wasJustFreed(server, nowNanos) ? Level.LOW : reported(server);
  }

  boolean isFull(int server) {
    return reported(server).isFull();
  }

  private boolean wasJustFreed(int server, long nowNanos) {
    Long freed = freedNanos.get(server);
    return freed != null && nowNanos - freed < graceNanos;
  }

  private Level reported(int server) {
    return levels.getOrDefault(server, Level.AMPLE);
  }

  /**
   * Whether it has stayed full for a grace period since a group left it out. That doubles each time
   * it runs out, or a disk that is too small would be emptied and filled without a pause.
   */
  boolean isOverdue(int server, long nowNanos) {
    Long since = leftOutSinceNanos.get(server);
    return since != null && nowNanos - since >= gracesOf(server) * graceNanos;
  }

  private int gracesOf(int server) {
    return graces.getOrDefault(server, 1);
  }

  /** Whether time alone can change nothing here. */
  boolean isIdle(long nowNanos) {
    return leftOutSinceNanos.keySet().stream().allMatch(server -> isOverdue(server, nowNanos))
        && freedNanos.keySet().stream().noneMatch(server -> wasJustFreed(server, nowNanos));
  }
}
