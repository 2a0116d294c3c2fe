package io.evenkeel.placement;

/**
 * How a leader places and moves listings.
 *
 * @param herdingWeight the lead that one of its own choices gives the chosen server over the others
 *     in the leader's estimate, until reports include it. It stands for the other leaders that
 *     share the server and may be choosing alike
 * @param levels whether listings move for balance. A leaving server's listings always move
 * @param waits whether a write waits at the {@link Gate} for those moves
 */
public record Rule(int herdingWeight, boolean levels, boolean waits) {
  public static final Rule DEFAULT = new Rule(6, true, true);

  public Rule withHerdingWeight(int weight) {
    return new Rule(weight, levels, waits);
  }

  public Rule withoutLevelling() {
    return new Rule(herdingWeight, false, false);
  }

  public Rule withoutWaits() {
    return new Rule(herdingWeight, levels, false);
  }
}
