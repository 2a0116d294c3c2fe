package io.evenkeel.placement;

import static io.evenkeel.placement.SteeredWords.TOTAL;

import java.util.Arrays;

/**
 * Judges which of a group's servers hold too much, and which moves would help. Every method runs
 * under the lock of the {@link Loads}.
 */
final class Excess {

  /** The load from which moves are not held to the gentle pace. */
  static final float URGENT = 0.24f;

  /**
   * A move must cut the listing's part of the smooth worst load to this, so it never comes back.
   */
  private static final double MARGIN = 0.7;

  /** Totals this far apart are levelled, whatever the words. That is how a new server fills. */
  private static final float UNEVEN = 0.06f;

  private static final int UNEVEN_LISTINGS = 100;

  /**
   * Past this load in total, all of a server's words are over for the same reason. Levelling the
   * totals cures that, so only a word's excess on top of it counts.
   */
  private static final float CROWDED = 0.10f;

  /** A word far below the floor has time to level by itself before it carries a promise. */
  private static final float LEAST_MEAN = 0.75f * Means.FLOOR;

  /** Handovers place many listings by the rule, which cures a lesser excess at no extra cost. */
  private static final float HOT_IN_HANDOVERS = 0.20f;

  /** Unless one server has nearly all that it may have at the floor. */
  private static final float FULL_AT_FLOOR = 1.2f * Means.FLOOR;

  private final Loads loads;
  private final int[] servers;
  private final float leastHot;
  private final float uneven;
  private final Handovers handovers;

  /**
   * Judges by the usual limits, or by wider ones.
   *
   * @param bulkLoad then only what threatens the promise counts: placement will cure the rest
   */
  Excess(Loads loads, int[] candidates, boolean bulkLoad, Handovers handovers) {
    this.handovers = handovers;
    this.loads = loads;
    float usual = handovers.underWay() ? HOT_IN_HANDOVERS : 0;
    this.leastHot = bulkLoad ? Means.MOST_HOT : usual;
    this.uneven = bulkLoad ? Means.MOST_HOT : UNEVEN;
    this.servers = Arrays.stream(candidates).filter(server -> loads.view(server).known).toArray();
  }

  /** The server's worst load in a word that another member could relieve, or 0 if none is hot. */
  float worstOn(int server) {
    return loads.view(server).known ? worstOf(server, loads.suspects(server)) : 0;
  }

  /** The same over one listing's words. */
  float worstOf(int server, int[] slots) {
    View source = loads.view(server);
    float worst = 0;
    float crowding = crowding(source);
    float swelling = swelling(source);
    for (int slot : slots) {
      worst = Math.max(worst, heat(source, slot, crowding, swelling));
    }
    return worst;
  }

  /** Whether another member serves clearly fewer listings in all. */
  boolean isFuller(int server) {
    View source = loads.view(server);
    int gap = source.atLeast(TOTAL) - leastCount(TOTAL);
    return source.known && gap > Math.max(UNEVEN_LISTINGS, uneven * loads.mean(TOTAL));
  }

  /** Whether the server's total is far enough over the mean to add to every word's load. */
  boolean isCrowded(int server) {
    return crowding(loads.view(server)) > 0;
  }

  /** Chooses where a listing should go and counts the move, or returns its present server. */
  int relocate(int server, int[] slots) {
    View source = loads.view(server);
    double least = 0;
    for (int slot : slots) {
      least += MARGIN * loads.cost(source.atLeast(slot), slot);
    }
    int best = server;
    for (int other : servers) {
      double cost = other == server ? least : costOfAdding(loads.view(other), slots);
      if (cost < least) {
        least = cost;
        best = other;
      }
    }
    if (best != server) {
      loads.moved(source, loads.view(best), slots);
    }
    return best;
  }

  private double costOfAdding(View target, int[] slots) {
    double cost = 0;
    for (int slot : slots) {
      cost += loads.cost(target.atMost(slot) + 1, slot);
    }
    return cost;
  }

  private float heat(View source, int slot, float crowding, float swelling) {
    int count = source.atLeast(slot);
    float load = (loads.load(count, slot) - (swelling - 1)) / swelling - crowding;
    boolean relievable =
        load > Math.max(leastHot, loads.hot(slot))
            && (loads.mean(slot) >= LEAST_MEAN || count > FULL_AT_FLOOR)
            && loads.load(leastCount(slot) + 1, slot) < loads.load(count, slot) - UNEVEN;
    return relievable ? load : 0;
  }

  private float crowding(View source) {
    return Math.max(0, fullness(source) / swelling(source) - 1 - CROWDED);
  }

  private float swelling(View source) {
    return handovers.swelling(fullness(source));
  }

  private float fullness(View source) {
    return 1 + loads.load(source.atLeast(TOTAL), TOTAL);
  }

  private int leastCount(int slot) {
    int least = Integer.MAX_VALUE - 1;
    for (int server : servers) {
      least = Math.min(least, loads.view(server).atMost(slot));
    }
    return least;
  }
}
