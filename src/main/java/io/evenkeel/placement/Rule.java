package io.evenkeel.placement;

/**
 * How a leader weighs its choices.
 *
 * @param herdingWeight the lead that one of its own choices gives the chosen server over the others
 *     in the leader's estimate, until reports include it. It stands for the other leaders that
 *     share the server and may be choosing alike
 */
public record Rule(int herdingWeight) {
  public static final Rule DEFAULT = new Rule(6);

  /** What a choice takes from each of the other candidates, so that the mean stays put. */
  int othersWeight(int candidates) {
    return herdingWeight / candidates;
  }
}
