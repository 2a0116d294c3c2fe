package io.evenkeel.fanout;

import static java.util.Comparator.comparingLong;

import java.util.List;

/**
 * What a server tells an asker about one lane, in searches a second. Every server answers every
 * search, so both figures are the whole cluster's.
 *
 * @param capacity how many it could answer if its threads were never idle
 * @param others the demand of all routers but the asker, or those that it relays for
 */
record Load(float capacity, Demand others) {
  static final Load UNKNOWN = new Load(Float.POSITIVE_INFINITY, Demand.NONE);

  Load plus(Demand demand) {
    return new Load(capacity, others.plus(demand));
  }

  boolean isKnown() {
    return !equals(UNKNOWN);
  }

  /**
   * The load of the slowest server that has to answer for itself. The few that are slower still can
   * be covered, so one server's stall costs no credit.
   */
  static Load ofBottleneck(List<Load> servers) {
    int count = servers.size();
    if (count == 0) {
      return UNKNOWN;
    }
    double[] capacities = servers.stream().mapToDouble(Load::capacity).sorted().toArray();
    List<Demand> demands =
        servers.stream().map(Load::others).sorted(comparingLong(Demand::perSecond)).toList();
    int median = (count - 1) / 2;
    int covered = Math.min(median, Peers.mostRelieved(count));
    return new Load((float) capacities[covered], demands.get(median));
  }
}
