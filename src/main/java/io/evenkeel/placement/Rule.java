package io.evenkeel.placement;

/**
 * How a leader places and moves listings.
 *
 * @param herdingWeight the lead that one of its own choices gives the chosen server over the others
 *     in the leader's estimate, until reports include it. It stands for the other leaders that
 *     share the server and may be choosing alike
 * @param levels whether listings move for balance. A leaving server's listings always move
 * @param smooth whether to place by the smooth form of the worst load, as moves do
 */
public record Rule(int herdingWeight, boolean levels, boolean smooth) {
  public static final Rule DEFAULT = new Rule(6, true, false);

  /** Two choices alone, for live comparisons: no herding weight, and no moves for balance. */
  static final Rule NAIVE = new Rule(0, false, false);

  public Rule withHerdingWeight(int weight) {
    return new Rule(weight, levels, smooth);
  }

  public Rule withoutLevelling() {
    return new Rule(herdingWeight, false, smooth);
  }
}
