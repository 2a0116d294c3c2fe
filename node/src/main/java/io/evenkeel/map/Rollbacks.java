package io.evenkeel.map;

import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the map's registry says of acknowledged writes that the disks have lost: a period that a
 * shipped log has shown to be missing, and when an operator last gave up on such writes. Times are
 * in milliseconds since 1970.
 */
public final class Rollbacks {
  /** From this feature level on, these entries take none of the registry's room. */
  static final int APART_LEVEL = 18;

  static final String KEYS = "rollback/";

  private static final String MISSING = KEYS + "missing";
  private static final String ACCEPTED = KEYS + "accepted";

  private Rollbacks() {}

  /** Why the cluster waits for an operator, or null if no log has writes that it lacks. */
  public static @Nullable String problem(ClusterMap map) {
    String missing = map.registry().get(MISSING);
    return missing == null
        ? null
        : "The cluster's disks have gone back in time, and lack writes that it shipped to a repository %s. It takes no writes now. Start every node on its newest disk, or use accept-rollback to go on. A restore with --given-up brings back those writes."
            .formatted(missing);
  }

  /** When an operator last gave up on writes, or 0. It differs after each time. */
  public static long acceptedMillis(ClusterMap map) {
    return Long.parseLong(map.registry().getOrDefault(ACCEPTED, "0"));
  }

  /** Has the cluster wait for an operator. The period's start is 0 if it is not known. */
  public static Command missing(long fromMillis, long untilMillis) {
    String from = fromMillis == 0 ? "" : "from " + Instant.ofEpochMilli(fromMillis) + " ";
    return new Command.SetEntry(MISSING, null, from + "until " + Instant.ofEpochMilli(untilMillis));
  }

  /** Notes that an operator gives up on some writes from before that time. */
  public static Command giveUp(ClusterMap map, long nowMillis) {
    return new Command.SetEntry(
        ACCEPTED,
        map.registry().get(ACCEPTED),
        Long.toString(Math.max(nowMillis, acceptedMillis(map) + 1)));
  }

  /** Lets the cluster go on, if it waits. */
  public static Optional<Command> endOfWait(ClusterMap map) {
    return Optional.ofNullable(map.registry().get(MISSING))
        .map(missing -> new Command.SetEntry(MISSING, missing, null));
  }
}
