package io.evenkeel.fanout;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.List;

/**
 * What a server tells an asker about one lane, in searches a second. Every server answers every
 * search, so both rates are the whole cluster's.
 *
 * @param capacity how many it could answer if its threads were never idle
 * @param busyThreads how many of its threads have had a frame of late, on average
 * @param threads how many it has
 * @param others the demand of all routers but the asker, or those that it relays for
 * @param range from a relay, the capacity of each of its servers, and otherwise none
 * @param stride the longest {@link Stride} that a relay or root on the way needs
 */
record Load(
    float capacity, float busyThreads, int threads, Demand others, List<Float> range, int stride) {
  static final Load UNKNOWN = new Load(Float.POSITIVE_INFINITY, 0, Demand.NONE);

  Load(float capacity, float busyThreads, Demand others) {
    this(capacity, busyThreads, 1, others, List.of(), 1);
  }

  Load plus(Demand demand) {
    return new Load(capacity, busyThreads, threads, others.plus(demand), range, stride);
  }

  Load withStride(int ticks) {
    return new Load(capacity, busyThreads, threads, others, range, ticks);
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
            threads,
            new Demand(others.perSecond() * otherRouters / others.routers(), otherRouters),
            range,
            stride);
  }

  /** The part of its time that the server has had work. */
  double busy() {
    return busyThreads / threads;
  }

  boolean isKnown() {
    return !withStride(1).equals(UNKNOWN);
  }

  /**
   * The load of the slowest server that gets no {@link Relief}. A range may have many slow servers
   * or none, so whoever asks the relays picks that server from among them all.
   */
  static Load ofBottleneck(List<Load> peers, boolean fromRelays) {
    if (peers.isEmpty()) {
      return UNKNOWN;
    }
    List<Load> slowestFirst = peers.stream().sorted(comparingDouble(Load::capacity)).toList();
    List<Demand> demands =
        peers.stream().map(Load::others).sorted(comparingLong(Demand::perSecond)).toList();
    List<Float> servers = new ArrayList<>();
    slowestFirst.forEach(
        each -> servers.addAll(each.range.isEmpty() ? List.of(each.capacity) : each.range));
    servers.sort(null);
    return new Load(
        unrelieved(servers),
        unrelieved(slowestFirst).busyThreads,
        unrelieved(slowestFirst).threads,
        demands.get((peers.size() - 1) / 2),
        fromRelays ? List.of() : servers,
        peers.stream().mapToInt(Load::stride).max().orElseThrow());
  }

  private static <T> T unrelieved(List<T> slowestFirst) {
    int count = slowestFirst.size();
    return slowestFirst.get(Math.min((count - 1) / 2, Relief.few(count)));
  }
}
