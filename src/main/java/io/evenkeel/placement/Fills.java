package io.evenkeel.placement;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides when a server has finished filling: no group has been changing hands for a round of
 * moves, and the server has nearly the mean number of listings or has stopped gaining on it. No
 * word's count is looked at, so a cluster that is not level cannot hide behind this state.
 */
public final class Fills {
  private static final double FULL_SHARE = 0.95;

  /** The least gain in a server's share of the mean that counts, and how long it may take. */
  private static final double LEAST_GAIN = 0.01;

  private static final long PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

  /** Writes went on while no listing could move to or from the server. Moves first get a turn. */
  private static final long FIRST_MOVES_NANOS = Duration.ofSeconds(3).toNanos();

  private record Progress(double share, long sinceNanos) {}

  private final Map<Integer, Long> readySinceNanos = new HashMap<>();
  private final Map<Integer, Progress> progress = new HashMap<>();

  /**
   * The servers that are done, in rising order.
   *
   * @param listings how many listings each filling server serves
   * @param groupsChanging whether any group is being copied or handed over
   */
  public List<Integer> finished(
      Map<Integer, Integer> listings, double mean, boolean groupsChanging, long nowNanos) {
    progress.keySet().retainAll(listings.keySet());
    readySinceNanos.keySet().retainAll(listings.keySet());
    if (groupsChanging) {
      readySinceNanos.clear();
      progress.clear();
      return List.of();
    }
    var done = new ArrayList<Integer>();
    new TreeMap<>(listings)
        .forEach(
            (server, count) -> {
              long ready = nowNanos - readySinceNanos.computeIfAbsent(server, _ -> nowNanos);
              // One that was away while the others lost listings has too many.
              double share = 1 - Math.abs(1 - count / mean);
              // Below the floor no word is tracked, and there is nothing to wait for.
              if (mean < Means.FLOOR
                  || (share >= FULL_SHARE && ready >= FIRST_MOVES_NANOS)
                  || hasStalled(server, share, nowNanos)) {
                done.add(server);
              }
            });
    return done;
  }

  private boolean hasStalled(int server, double share, long nowNanos) {
    Progress last = progress.get(server);
    if (last == null || share >= last.share() + LEAST_GAIN) {
      progress.put(server, new Progress(share, nowNanos));
      return false;
    }
    return nowNanos - last.sinceNanos() >= PATIENCE_NANOS;
  }
}
