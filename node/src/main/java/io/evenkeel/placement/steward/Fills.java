package io.evenkeel.placement.steward;

import io.evenkeel.placement.steering.Caps;
import io.evenkeel.placement.steering.Means;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides when a server has finished filling: it has nearly the mean number of listings, and the
 * words are level again. Either is given up when it stops improving although no group is changing
 * hands, and no word's count ever starts a filling. So a cluster that is not level cannot hide
 * behind this state.
 */
public final class Fills {
  private static final double FULL_SHARE = 0.95;
  private static final double LEAST_GAIN = 0.01;

  /** So many are a gain too, since moves take minutes over a hundredth of a large server. */
  private static final double ENOUGH_LISTINGS = 200;

  private final Map<Integer, Fill> fills = new HashMap<>();

  /** Hears that moves cannot make progress for now, so that their time begins again. */
  void interrupt() {
    fills.clear();
  }

  /**
   * The servers that are done, in rising order.
   *
   * @param listings how many listings each filling server serves
   * @param worstRatio that of the least level word, on any server
   * @param groupsChanging whether any group is being copied or handed over, or may be about to
   */
  public List<Integer> finished(
      Map<Integer, Integer> listings,
      double mean,
      double worstRatio,
      boolean groupsChanging,
      long nowNanos) {
    fills.keySet().retainAll(listings.keySet());
    var done = new ArrayList<Integer>();
    new TreeMap<>(listings)
        .forEach(
            (server, count) -> {
              Fill fill = fills.computeIfAbsent(server, _ -> new Fill());
              // One that was away while the others lost listings has too many.
              double share = 1 - Math.abs(1 - count / mean);
              // Below the floor no word is tracked, but writes would wait for one that is over its
              // cap.
              boolean tiny = mean < Means.FLOOR;
              if ((tiny && Math.round(worstRatio * Means.FLOOR) <= Caps.LEAST)
                  || fill.isOver(tiny ? 1 : share, mean, worstRatio, groupsChanging, nowNanos)) {
                done.add(server);
              }
            });
    return done;
  }

  private static final class Fill {
    private final Gap total = new Gap();
    private final Gap words = new Gap();

    boolean isOver(
        double share, double mean, double worstRatio, boolean groupsChanging, long nowNanos) {
      double gain = Math.min(LEAST_GAIN, ENOUGH_LISTINGS / mean);
      boolean filling = total.isClosing(FULL_SHARE - share, gain, groupsChanging, nowNanos);
      boolean levelling =
          words.isClosing(worstRatio - Caps.LIMIT, LEAST_GAIN, groupsChanging, nowNanos);
      return !filling && !levelling;
    }
  }

  /** The distance to a goal, which is worth waiting for only while it shrinks. */
  private static final class Gap {

    private static final long PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

    private double least = Double.POSITIVE_INFINITY;
    private long gainedAtNanos;

    boolean isClosing(double size, double leastGain, boolean groupsChanging, long nowNanos) {
      if (size <= 0) {
        least = Double.POSITIVE_INFINITY;
        return false;
      }
      if (groupsChanging || size <= least - leastGain) {
        least = size;
        gainedAtNanos = nowNanos;
      }
      return nowNanos - gainedAtNanos < PATIENCE_NANOS;
    }
  }
}
