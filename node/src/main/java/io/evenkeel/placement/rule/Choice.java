package io.evenkeel.placement.rule;

import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.replication.Placer;

/**
 * The two-choice rule: take the candidate whose largest load over the listing's steered words is
 * smallest. A word's load on a server is {@code (count - mean) / max(mean, 32)}. A tie goes to the
 * candidate with the least <b>cost</b>, a smooth form of the worst load that weighs every word.
 */
public final class Choice {
  /** How sharply the cost favours the worst word. */
  private static final float SHARPNESS = 30;

  private static final double TWOS_PER_E = 1 / Math.log(2);

  /** How far other leaders' choices of a server go with this one's, outside a burst. */
  private static final float IN_STEP = 0.3f;

  private final Loads loads;

  public Choice(Loads loads) {
    this.loads = loads;
  }

  /** The candidate that should serve a new listing. Thread-safe. */
  public int best(int[] candidates, WordChange listing) {
    synchronized (loads) {
      return best(candidates, listing.resolve(loads.means().words()).gained);
    }
  }

  /** The same, but by the hash of its id where the counts are no guide. */
  public int best(int[] candidates, WordChange listing, long idHash) {
    return loads.isBlindTo(listing) ? Placer.byHash(idHash, candidates) : best(candidates, listing);
  }

  /** Places anew a listing whose server is leaving. */
  public int replace(int group, long generation, int[] candidates, int server, long[] words) {
    WordChange listing = WordChange.adding(words);
    synchronized (loads) {
      int target = best(candidates, listing);

      loads.chargeMove(group, generation, server, target, listing);
      return target;
    }
  }

  private int best(int[] candidates, int[] slots) {
    Levels levels = loads.levels();
    float[] worst = new float[candidates.length];
    int first = 0;
    for (int i = 0; i < candidates.length; i++) {
      ServerView view = loads.view(candidates[i]);
      worst[i] = view == null ? Float.MAX_VALUE : worstLoad(levels, view, slots);
      first = worst[i] < worst[first] ? i : first;
    }
    int best = first;
    double least = Double.NaN;
    float floor = levels.usualFloor[SteeredWords.TOTAL];
    for (int slot : slots) {
      floor = Math.min(floor, levels.usualFloor[slot]);
    }
    for (int i = 0; i < candidates.length; i++) {
      // Worst loads that differ by less than one listing of the rarest tracked word are a tie.
      if (i != first && worst[i] - worst[first] <= 1 / floor) {
        least = Double.isNaN(least) ? costOfPlacing(levels, candidates[first], slots) : least;
        double cost = costOfPlacing(levels, candidates[i], slots);
        best = cost < least ? i : best;
        least = Math.min(least, cost);
      }
    }
    return candidates[best];
  }

  private float worstLoad(Levels levels, ServerView view, int[] slots) {
    float worst = -Float.MAX_VALUE;
    float growth = othersGrowth(view);
    for (int slot : slots) {
      worst = Math.max(worst, load(levels, slot, estimate(levels, view, slot, growth) + 1));
    }
    return worst;
  }

  private double costOfPlacing(Levels levels, int server, int[] slots) {
    ServerView view = loads.view(server);
    double sum = 0;
    float growth = view == null ? 0 : othersGrowth(view);
    for (int at = 0; view != null && at < slots.length; at++) {
      sum +=
          cost(
              levels,
              slots[at],
              load(levels, slots[at], estimate(levels, view, slots[at], growth) + 1));
    }
    return sum;
  }

  /** The cost that a listing with these words adds to the server by arriving. */
  double costOfAdding(ServerView view, int[] slots) {
    Levels levels = loads.levels();
    double sum = 0;
    for (int slot : slots) {
      float count = Math.max(view.counts[slot], estimate(view, slot)) + 1;
      sum += cost(levels, slot, load(levels, slot, count));
    }
    return sum;
  }

  /** The cost that it takes away by leaving. A guess can stop a move, but never start one. */
  double costOfKeeping(ServerView view, int[] slots) {
    Levels levels = loads.levels();
    double sum = 0;
    for (int slot : slots) {
      float count = Math.min(view.counts[slot], estimate(view, slot));
      sum += cost(levels, slot, load(levels, slot, count));
    }
    return sum;
  }

  /**
   * The count once all that is in flight has landed. The other leaders are taken to be choosing as
   * this one is, or all of them would pick the same server. But only in a burst do their listings
   * have the same words as its own. Otherwise they are taken to have the usual ones.
   */
  float estimate(ServerView view, int slot) {
    return estimate(loads.levels(), view, slot, othersGrowth(view));
  }

  private float estimate(Levels levels, ServerView view, int slot, float growth) {
    int own = view.gains[slot] - view.losses[slot];
    return view.counts[slot]
        + (own != 0 && loads.isBursting(slot)
            ? view.leaders * own
            : own + growth * levels.mean[slot]);
  }

  /** The part by which the other leaders are thought to have added to the server's listings. */
  private float othersGrowth(ServerView view) {
    int own = view.gains[SteeredWords.TOTAL] - view.losses[SteeredWords.TOTAL];
    return IN_STEP * (view.leaders - 1) * own * loads.levels().perListing;
  }

  private static float load(Levels levels, int slot, float count) {

    return (count - levels.level[slot]) * levels.step[slot];
  }

  private static double cost(Levels levels, int slot, float load) {
    return roughExp(SHARPNESS * load) * levels.step[slot];
  }

  /**
   * Within 7% of {@code Math.exp}, and several times quicker. A double's bits, read as a number,
   * are nearly its logarithm.
   */
  private static double roughExp(float x) {
    double twos = Math.max(-900, Math.min(900, x * TWOS_PER_E));
    return Double.longBitsToDouble((long) ((twos + Double.MAX_EXPONENT) * (1L << 52)));
  }
}
