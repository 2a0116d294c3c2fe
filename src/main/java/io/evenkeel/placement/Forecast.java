package io.evenkeel.placement;

import static io.evenkeel.placement.SteeredWords.TOTAL;

import com.carrotsearch.hppc.IntIntHashMap;

/**
 * The neighbours' counts and the means as they will be once the unreported writes are counted, if
 * every other leader has taken writes like this one's. It runs under the lock of the {@link Loads}.
 */
final class Forecast {
  /** The groups that a server is in, each of which may be changing its counts. */
  private static final float GROUPS_PER_SERVER = 12;

  private final Means means;
  private final Unreported unreported;
  private final float floor;
  private final int refuge;
  private final int[] servers;
  private final View[] views;
  private final int[][] changes;

  /** For each server, how many of its groups there are for each that this leader leads. */
  private final float[] weights;

  private final float[] counts;
  private float mean;

  /**
   * Creates a forecast for the servers that have reported.
   *
   * @param seats how many of the leader's groups each server is in
   * @param floor the mean below which no word is held to a limit
   * @param refuge for a new listing, the leader itself. With room for only a few more, no other leader gives it any of a burst, so it can take them all
   */
  Forecast(Loads loads, Unreported unreported, IntIntHashMap seats, float floor, int refuge) {
    this.refuge = refuge;
    this.means = loads.means();
    this.unreported = unreported;
    this.floor = floor;
    servers = loads.reporters();
    views = new View[servers.length];
    changes = new int[servers.length][];
    weights = new float[servers.length];
    counts = new float[servers.length];
    for (int i = 0; i < servers.length; i++) {
      views[i] = loads.view(servers[i]);
      changes[i] = unreported.on(servers[i]);
      weights[i] = GROUPS_PER_SERVER / Math.clamp(seats.get(servers[i]), 1, GROUPS_PER_SERVER);
    }
  }

  /** Whether one of these words is past its limit on the server. */
  boolean isOver(int server, int[] slots) {
    int at = indexOf(server);
    if (at < 0) {
      return false;
    }
    for (int slot : slots) {
      if (slot != TOTAL) {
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

  private void predict(int slot) {
    float share = share(slot);
    boolean shared = unreported.standsOut(slot, share);
    float reported = 0;
    float rise = 0;
    for (int i = 0; i < counts.length; i++) {
      // A word that came up by chance says nothing of other leaders, beyond the number of writes.
      int own = changes[i][slot];
      float weight = shared && servers[i] == refuge ? SELF : weights[i];
      float change = own + (weight - 1) * (shared ? own : share * changes[i][TOTAL]);
      counts[i] = views[i].reported[slot] + change;
      rise += change;
      reported += views[i].reported[slot] - views[i].atMeans[slot];
    }
    // A burst's rise of the mean is not counted on, because the other leaders may be waiting.
    mean = means.mean[slot] + (reported + (shared ? Math.min(0, rise) : rise)) / counts.length;
  }

  static final float SELF = Float.parseFloat(System.getProperty("self","1"));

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
