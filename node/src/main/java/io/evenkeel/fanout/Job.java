package io.evenkeel.fanout;

import io.evenkeel.query.plan.Plan;

/**
 * A plan, and how many hits each owner is to return.
 *
 * <p>The best hits are scattered over the owners as if at random, so no owner is likely to hold
 * more than a few. Asking each for only those few saves scoring, sending and merging the rest. The
 * guess never costs a right answer: a merge keeps only hits that no unseen one could outrank, and
 * whoever is left short asks again {@linkplain #inFull in full}.
 */
public record Job(Plan plan, int hitsPerOwner) {
  /** The chance that some owner holds so many of the needed hits that the answer falls short. */
  private static final double RISK = 0.002;

  private record Spared(int most, int needed, int owners, int hits) {}

  /** Most searches ask what the last one did. Threads race for it harmlessly. */
  private static Spared lastSpared = new Spared(0, 0, 0, 0);

  public static Job inFull(Plan plan) {
    return new Job(plan, plan.topN());
  }

  /** Asks each of that many owners for as few hits as will almost always yield the best needed. */
  public static Job sparing(Plan plan, int needed, int owners) {
    Spared known = lastSpared;
    if (known.most != plan.topN() || known.needed != needed || known.owners != owners) {
      known = new Spared(plan.topN(), needed, owners, fewestHits(plan.topN(), needed, owners));
      lastSpared = known;
    }
    return new Job(plan, known.hits);
  }

  private static int fewestHits(int most, int needed, int owners) {
    // Poisson terms, which overstate the binomial's tail. Past the mean each is at most `ratio`
    // times the one before, so the tail is within the geometric series that starts at this one.
    double mean = (double) needed / owners;
    double logChance = -mean;
    for (int hits = 1; hits < most; hits++) {
      logChance += Math.log(mean / hits);
      double ratio = mean / (hits + 1);
      if (ratio < 1 && owners * Math.exp(logChance) / (1 - ratio) < RISK) {
        return hits;
      }
    }
    return most;
  }
}
