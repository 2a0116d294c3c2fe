package io.evenkeel.coordinator;

import java.time.Duration;

/**
 * The settings that a simulation shrinks, so that a short run reaches what they govern.
 *
 * @param grace how long a server may be down before its groups are copied to others
 * @param checkpointEntries how many log entries lie between two snapshots of the map
 */
public record Tuning(Duration grace, int checkpointEntries) {
  /**
   * The grace period outlasts a process restart, and leaves four minutes of five for copying. The
   * log is kept short because MicroRaft walks it back one round trip an entry for a member with an
   * old or empty disk, and until that one has caught up the coordinators have no voter to spare.
   */
  public static final Tuning DEFAULT = new Tuning(Duration.ofSeconds(60), 100);
}
