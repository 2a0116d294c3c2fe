package io.evenkeel.placement;

import static io.evenkeel.placement.SteeredWords.TOTAL;

import com.carrotsearch.hppc.IntIntHashMap;
import java.util.Arrays;

/**
 * The neighbours' counts and the means as they will be once the unreported writes are counted, if
 * every other leader has taken writes like this one's. It runs under the lock of the {@link Loads}.
 */
final class Forecast {
  /** The groups that a server is in, each of which may be changing its counts. */
  private static final float GROUPS_PER_SERVER = 12;

  private static final float USUAL_FULLNESS = 1.1f;

  /**
   * A report frees this leader's room while other leaders' writes may still be on their way. So
   * each takes only part of its share of the room at a time.
   */
  private static final float CAUTION = 3;

  private final Means means;
  private final Unreported unreported;
  private final float floor;
  private final boolean placed;
  private final int[] servers;
  private final View[] views;
  private final int[][] changes;

  /** For each server, how many of its groups there are for each that this leader leads. */
  private final float[] weights;

  private final float[] discounts;
  private final float[] counts;
  private float mean;

  /**
   * Creates a forecast for the servers that have reported.
   *
   * @param seats how many of the leader's groups each server is in
   * @param floor the mean below which no word is held to a limit
   * @param placed whether the write to be judged is a new listing, which could go elsewhere
   */
  Forecast(Loads loads, Unreported unreported, IntIntHashMap seats, float floor, boolean placed) {
    this.placed = placed;
    this.means = loads.means();
    this.unreported = unreported;
    this.floor = floor;
    servers = loads.reporters();
    views = new View[servers.length];
    changes = new int[servers.length][];
    weights = new float[servers.length];
    counts = new float[servers.length];
    discounts = new float[servers.length];
    Arrays.fill(discounts, 1);
    for (int i = 0; i < servers.length; i++) {
      views[i] = loads.view(servers[i]);
      changes[i] = unreported.on(servers[i]);
      weights[i] = GROUPS_PER_SERVER / Math.clamp(seats.get(servers[i]), 1, GROUPS_PER_SERVER);
    }
  }

  /** Leaves out what a server has of every word because others are empty. No wait cures that. */
  void discountTotals(Handovers handovers) {
    for (int i = 0; i < views.length; i++) {
      float fullness = views[i].total() / Math.max(1, means.mean[TOTAL]);
      discounts[i] = 1 / Math.max(handovers.swelling(fullness), fullness / USUAL_FULLNESS);
    }
  }

  /** Whether one of these words is past its limit on the server. */
  boolean isOver(int server, int[] slots) {
    int at = indexOf(server);
    if (at < 0) {
      return false;
    }
    for (int slot : slots) {
      if (slot != TOTAL && mayReachFloor(at, slot)) {
        predict(slot);
        if (counts[at] > means.limit(slot, mean, floor)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Whether one of these words is past its limit on another server, and higher than on this. */
  boolean isOverElsewhere(int server, int[] slots) {
    int at = indexOf(server);
    for (int slot : slots) {
      if (slot != TOTAL && servers.length > 0) {
        predict(slot);
        float limit = Math.max(means.limit(slot, mean, floor), at < 0 ? 0 : counts[at] + 1);
        for (float count : counts) {
          if (count > limit) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private boolean mayReachFloor(int at, int slot) {
    float most = Math.abs(changes[at][slot]) + Math.abs(share(slot) * changes[at][TOTAL]);
    return views[at].reported[slot] + weights[at] * most > Math.max(floor, means.trackedFrom[slot]);
  }

  private void predict(int slot) {
    float share = share(slot);
    boolean shared = unreported.standsOut(slot, share);
    float reported = 0;
    float rise = 0;
    for (int i = 0; i < counts.length; i++) {
      // A word that came up by chance says nothing of other leaders, beyond the number of writes.
      int own = changes[i][slot];
      float weight = shared && !placed ? CAUTION * weights[i] : weights[i];
      float others = (weight - 1) * (shared ? own : share * changes[i][TOTAL]);
      // Placement spreads a burst, so one more listing in each group is only rounding.
      float rounding = placed && shared && own > 0 ? weights[i] - 1 : 0;
      counts[i] = discounts[i] * (views[i].reported[slot] + own + others - rounding);
      rise += own + others;
      reported += views[i].reported[slot] - views[i].atMeans[slot];
    }
    // Other writes fall where they may, and other leaders' may be waiting instead of rising too.
    float counted = placed ? rise : Math.min(0, rise);
    mean = means.mean[slot] + (reported + counted) / counts.length;
  }

  private float share(int slot) {
    return means.mean[slot] / Math.max(1, means.mean[TOTAL]);
  }

  private int indexOf(int server) {
    for (int i = 0; i < servers.length; i++) {
      if (servers[i] == server) {
        return i;
      }
    }
    return -1;
  }
}
