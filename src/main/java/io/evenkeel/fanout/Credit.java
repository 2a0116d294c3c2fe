package io.evenkeel.fanout;

import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Rate;

/**
 * A router's or a relay's part of the servers' time in one lane. Thread-safe.
 *
 * <p>Each frame tells the servers this node's demand, and each reply gives their {@link Load}. The
 * node's part of their capacity is its part of all the demand. So the parts add up to the whole
 * however many routers there are, and no router needs to know of another. But no part is less than
 * an equal one, so that a flood through one router does not starve the rest. That can at most
 * double the sum.
 */
public final class Credit {
  /**
   * What the servers give this node now.
   *
   * @param part this node's part of the servers' time, above 0 and up to 1
   * @param perSecond the searches that the servers have time to answer for this node
   * @param utilization this node's demand over that, which may be well above 1
   */
  public record Grant(double part, double perSecond, double utilization) {
    /** Whether the servers have next to no time to spare. */
    public boolean isSaturated() {
      return utilization > 0.95;
    }
  }

  /** The routers for which this node is a relay. */
  final Askers relayed;

  private final Clock clock;
  private final long forgottenNanos;
  private final Rate offered;
  private Load load = Load.UNKNOWN;
  private long activeAtNanos;

  Credit(Clock clock, Lane lane) {
    this.clock = clock;
    relayed = new Askers(clock, lane);
    forgottenNanos = lane.capacityWindow().toNanos();
    activeAtNanos = clock.nowNanos();
    offered = new Rate(lane.demandWindow(), activeAtNanos);
  }

  /** Counts searches that clients have asked for, whether they are admitted or not. */
public synchronized void offered(long nowNanos, int searches) {
offered.add(nowNanos, searches);
activeAtNanos = nowNanos - activeAtNanos > 0 ? nowNanos : activeAtNanos;
}

/** After an idle spell it forgets the servers' figures, and sets no limit until the next reply. */
public synchronized Grant grant(long nowNanos) {
if (nowNanos - activeAtNanos > forgottenNanos) {
load = Load.UNKNOWN;
}
Demand own = demand(nowNanos);
    Demand all = own.plus(load.others());
    double part =
        Math.max(
            (double) own.perSecond() / all.perSecond(), (double) own.routers() / all.routers());
    double perSecond = part * load.capacity();
    return new Grant(part, perSecond, own.perSecond() / perSecond);
  }

  /** A relay's is that of its routers. A router's is at least one search a second. */
  synchronized Demand demand(long nowNanos) {
    Demand routers = relayed.total();
    return routers.routers() > 0 ? routers : new Demand(1 + (long) offered.perSecond(nowNanos), 1);
  }

  synchronized void heard(Load newest) {
    load = newest;
    activeAtNanos = clock.nowNanos();
  }

  synchronized Load load() {
    return load;
  }
}
