package io.evenkeel.fanout;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;

import com.carrotsearch.hppc.FloatArrayList;
import io.evenkeel.runtime.Tunable;
import io.evenkeel.wire.Since;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;

/**
 * What a server tells an asker about one lane, in searches a second. Every server answers every
 * search, so both rates are the whole cluster's.
 *
 * @param capacity how many it could answer if its threads were never idle
 * @param busyThreads how many of its threads have had a frame of late, on average
 * @param threads how many it has
 * @param others the demand of all routers but the asker, or those that it relays for
 * @param range from a relay, the capacity of each of its servers, and otherwise none
 * @param stride the {@link Stride} that the sender needs, or half of the relays that it asks
 * @param slack as the {@link io.evenkeel.runtime.HedgePolicy} means it. A relay's is that of its
 *     median server
 * @param coverCost a relay's is that of its median server too
 */
record Load(
    float capacity,
    float busyThreads,
    int threads,
    Demand others,
    List<Float> range,
    int stride,
    @Since(17) Float slack,
    @Since(17) CoverCost coverCost) {
  static final Load UNKNOWN = new Load(Float.POSITIVE_INFINITY, 0, Demand.NONE);

  // A server has no slack while less of its machine is idle than the first of these, and full slack
  // from the second on.
  private static final double LEAST_IDLE = Tunable.number("leastIdlePercent", 20) / 100;
  private static final double AMPLY_IDLE = LEAST_IDLE + 0.3;

  /** A cover costs more than its owner's work, so neighbours can make up for few servers. */
  private static final int SERVERS_PER_SLOW = 8;

  private static final Comparator<Load> SLOWEST_FIRST = comparingDouble(Load::capacity);
  private static final Comparator<Load> LEAST_OTHERS_FIRST =
      comparingLong(load -> load.others.perSecond());

  Load {
    slack = Objects.requireNonNullElse(slack, 0f);
    coverCost = Objects.requireNonNullElse(coverCost, CoverCost.USUAL);
  }

  Load(float capacity, float busyThreads, Demand others) {
    this(capacity, busyThreads, 1, others, List.of(), 1, 0f, CoverCost.USUAL);
  }

  /** {@code idle} is that part of its machine's time, or NaN. Its threads must have time too. */
  static Load ofServer(
      float capacity, float busyThreads, int threads, double idle, CoverCost coverCost) {
    double free = Math.min(1 - busyThreads / threads, Double.isNaN(idle) ? 1 : idle);
    float slack = (float) Math.clamp((free - LEAST_IDLE) / (AMPLY_IDLE - LEAST_IDLE), 0, 1);
    return new Load(capacity, busyThreads, threads, Demand.NONE, List.of(), 1, slack, coverCost);
  }

  Load plus(Demand demand) {
    return new Load(
        capacity, busyThreads, threads, others.plus(demand), range, stride, slack, coverCost);
  }

  Load withStride(int ticks) {
    return new Load(capacity, busyThreads, threads, others, range, ticks, slack, coverCost);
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
            stride,
            slack,
            coverCost);
  }

  /** The part of its time that the server has had work. */
  double busy() {
    return busyThreads / threads;
  }

  boolean isKnown() {
    return Float.isFinite(capacity) || !withStride(1).equals(UNKNOWN);
  }

  /**
   * The load of the slowest server that its neighbours cannot make up for. A range may have many
   * slow servers or none, so whoever asks the relays picks that server from among them all.
   */
  static Load ofBottleneck(List<Load> peers, boolean fromRelays) {
    if (peers.isEmpty()) {
      return UNKNOWN;
    }
    Load[] sorted = peers.toArray(Load[]::new);
    Arrays.sort(sorted, SLOWEST_FIRST);
    Load slow = sorted[unrelieved(sorted.length)];
    peers.toArray(sorted);
    Arrays.sort(sorted, LEAST_OTHERS_FIRST);
    float[] servers = capacities(peers);
    return new Load(
        servers[unrelieved(servers.length)],
        slow.busyThreads,
        slow.threads,
        sorted[(sorted.length - 1) / 2].others,
        fromRelays ? List.of() : boxed(servers),
        (int) -median(peers, each -> -each.stride),
        (float) median(peers, Load::slack),
        new CoverCost((float) median(peers, each -> each.coverCost.ofOneShare())));
  }

  /** Those of all their servers, in order. A root may have thousands, every few milliseconds. */
  private static float[] capacities(List<Load> peers) {
    var all = new FloatArrayList(peers.size());
    for (Load peer : peers) {
      if (peer.range.isEmpty()) {
        all.add(peer.capacity);
      }
      for (int i = 0; i < peer.range.size(); i++) {
        all.add(peer.range.get(i));
      }
    }
    float[] sorted = all.toArray();
    Arrays.sort(sorted);
    return sorted;
  }

  private static List<Float> boxed(float[] figures) {
    var boxed = new Float[figures.length];
    Arrays.setAll(boxed, i -> figures[i]);
    return Arrays.asList(boxed);
  }

  /** The lower one, if there are two. */
  static double median(List<Load> loads, ToDoubleFunction<Load> figure) {
    double[] figures = new double[loads.size()];
    Arrays.setAll(figures, i -> figure.applyAsDouble(loads.get(i)));
    Arrays.sort(figures);
    return figures[(figures.length - 1) / 2];
  }

  /** Its place among so many, the slowest first. */
  private static int unrelieved(int count) {
    return Math.min((count - 1) / 2, Math.max(1, count / SERVERS_PER_SLOW));
  }
}
