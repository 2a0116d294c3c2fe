package io.evenkeel.map;

import java.time.Duration;

/** How quickly batches of moves become map versions. */
public final class Publications {
  private Publications() {}

  /**
   * The least time between two versions that only publish moves. Writes may be waiting for those
   * moves, but every node handles every version, so the gap grows with the cluster.
   */
  public static Duration gap(int servers) {
    return Duration.ofMillis(Math.clamp(2L * servers, 10, 500));
  }
}
