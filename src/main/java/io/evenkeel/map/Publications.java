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

  /**
   * How long a router has a map version before its searches name it, so that every server has it by
   * then and none keeps a search waiting.
   */
  public static Duration namedAfter(int servers) {
    return gap(servers);
  }

  /**
   * How long after one node has a version every router that is keeping up names it. A router can
   * get it as much later as any server can.
   */
  public static Duration namedWithin(int servers) {
    return namedAfter(servers).multipliedBy(2);
  }
}
