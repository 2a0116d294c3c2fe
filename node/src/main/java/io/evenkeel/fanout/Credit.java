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
 *
 * <p>News of the others takes a round trip, so the part is that of the last frame to be answered.
 * If all routers' demand rose at once, each would otherwise think that its part had risen.
 */
public final class Credit {
  /**
   * What the servers give this node now.
   *
   * @param part this node's part of the demand that it knows of, above 0 and up to 1
   * @param perSecond the searches that the servers have time to answer for this node
   * @param utilization this node's demand over that, which may be well above 1
   * @param ifAlone what {@code perSecond} will be, if no other router's demand has changed
   * @param busy the part of their time that the slower servers have lately had searches, or 1 if
   *     they have not said
   */
  public record Grant(
      double part, double perSecond, double utilization, double ifAlone, double busy) {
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
  private Demand answered = new Demand(1, 1);
  private long activeAtNanos;
  private volatile boolean metOutage;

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

  /**
   * After an idle spell it forgets the servers' figures, and sets no limit until the next reply.
   */
  public synchronized Grant grant(long nowNanos) {
    if (nowNanos - activeAtNanos > forgottenNanos) {
      load = Load.UNKNOWN;
    }
    Demand own = demand(nowNanos);
    double perSecond = partOf(answered) * load.capacity();
    return new Grant(
        partOf(own),
        perSecond,
        own.perSecond() / perSecond,
        partOf(own) * load.capacity(),
        load.busy() > 0 ? load.busy() : 1);
  }

  private double partOf(Demand own) {
    Demand all = own.plus(load.others());
    return Math.max(
        (double) own.perSecond() / all.perSecond(), (double) own.routers() / all.routers());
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

  /** Notes that most servers have answered a frame which stated that demand. */
  synchronized void answered(Demand stated) {
    answered = stated.equals(Demand.NONE) ? answered : stated;
  }

  void meetOutage() {
    metOutage = true;
  }

  /** Whether a frame of this node has ever had a share that nobody could answer. */
  public boolean hasMetOutage() {
    return metOutage;
  }

  synchronized Load load() {
    return load;
  }
}
