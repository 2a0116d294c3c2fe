package io.evenkeel.fanout;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;

import java.util.List;

/**
 * What a server tells an asker about one lane, in searches a second. Every server answers every
 * search, so both rates are the whole cluster's.
 *
 * @param capacity how many it could answer if its threads were never idle
 * @param busyThreads how many of its threads have had a frame of late, on average
 * @param others the demand of all routers but the asker, or those that it relays for
 */
record Load(float capacity, float busyThreads, Demand others) {
  static final Load UNKNOWN = new Load(Float.POSITIVE_INFINITY, 0, Demand.NONE);

  private static final int RELAYS_PER_STALLED = 12;

  Load plus(Demand demand) {
    return new Load(capacity, busyThreads, others.plus(demand));
  }

  /**
   * The same, if there are at most that many other routers. One that changes its root or relay is
   * counted by way of both for a while, so any excess is taken to be such repeats.
   */
  Load among(int otherRouters) {
    return others.routers() <= otherRouters
        ? this
        : new Load(
            capacity,
            busyThreads,
            new Demand(others.perSecond() * otherRouters / others.routers(), otherRouters));
  }

  boolean isKnown() {
    return !equals(UNKNOWN);
  }

  /**
   * The load of the slowest server that has to answer for itself. The few that are slower still can
   * be covered, so one server's stall costs no credit. Relays have allowed for that, but among
   * many, some range has always just stalled.
   */
  static Load ofBottleneck(List<Load> servers, boolean fromRelays) {
    int count = servers.size();
    if (count == 0) {
      return UNKNOWN;
    }
    List<Load> slowestFirst = servers.stream().sorted(comparingDouble(Load::capacity)).toList();
    List<Demand> demands =
        servers.stream().map(Load::others).sorted(comparingLong(Demand::perSecond)).toList();
    int median = (count - 1) / 2;
    Load slowest =
        slowestFirst.get(
            Math.min(median, fromRelays ? count / RELAYS_PER_STALLED : Peers.mostRelieved(count)));
    return new Load(slowest.capacity, slowest.busyThreads, demands.get(median));
  }
}
