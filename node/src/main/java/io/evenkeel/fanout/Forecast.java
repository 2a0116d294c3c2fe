package io.evenkeel.fanout;

import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.groupingBy;

import io.evenkeel.fanout.FanOutTimes.Event;
import io.evenkeel.index.Share;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Tunable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * When each server would finish with one frame, by its speed and what it has yet to answer. An
 * owner sits the frame out if its neighbours would finish its shares well before it. So work flows
 * by each machine's speed, from frame to frame, and never to a server with a longer queue. See
 * journal/routing-by-forecast.md.
 */
final class Forecast {
  /** A cover costs more than its owner's work, so only one owner in this many sits a frame out. */
  static final int OWNERS_PER_RELIEVED = Math.max(1, (int) Tunable.number("ownersPerRelieved", 4));

  /** A server with a queue covers only if that is under this part of the owner's. */
  private static final double SOONER = Tunable.number("coverSoonerPercent", 50) / 100;

  /** In nanoseconds from now. */
  final Schedule schedule;

  private final Peers peers;
  private final ScopeCutter.Cut cut;
  private final int searches;
  private final double queueNanos;
  private final long nowNanos;

  /** By server, what it is about to be asked for. */
  private final Map<Integer, List<Share>> coming;

  private long medianNanos;

  /** If {@code starting}, the frame's first requests have yet to be sent. */
  Forecast(Gather gather, boolean starting) {
    peers = gather.peers;
    schedule = new Schedule(peers.coverCost, this::finishNanos, this::frameNanos);
    cut = gather.cut;
    searches = gather.frame.searches();
    queueNanos = (double) peers.timing.coverQueueNanos() * gather.stride();
    nowNanos = peers.loop.nowNanos();
    coming =
        starting
            ? cut.shares().stream()
                .collect(groupingBy(share -> cut.standIns().getOrDefault(share, share.owner())))
            : Map.of();
  }

  /**
   * A server of another range gets the frame from its own relay too. Its queue cannot be seen, and
   * is taken to be as long as this range's median. A silence is taken to last as long again.
   */
  private double finishNanos(int server) {
    Peer peer = peers.get(server);
    double queued = peer.queuedNanos(nowNanos, peers.capacityOf(server), peers.travelNanos);
    queued += peers.detector.silentNanos(peers.address(server));
    return cut.has(server)
        ? queued + peers.coverCost.workOf(server, comingTo(server)) * frameNanos(server)
        : Math.max(
            peer.lastHeldNanos(nowNanos),
            queued + Math.max((double) medianNanos, frameNanos(server)));
  }

  private List<Share> comingTo(int server) {
    return coming.getOrDefault(server, List.of());
  }

  private double frameNanos(int server) {
    return searches * 1e9 / peers.capacityOf(server);
  }

  /**
   * Whom to ask first for the shares of owners that are avoided, and of a few that would be late.
   * One of those may still cover for another. Call it once.
   */
  Map<Share, Integer> standIns(Set<Address> avoided) {
    Map<Share, Integer> standIns = new HashMap<>();
    List<Integer> latestFirst =
        cut.owners().stream().sorted(comparingDouble(owner -> -schedule.finishOf(owner))).toList();
    if (latestFirst.isEmpty()) {
      return standIns;
    }
    medianNanos = (long) schedule.finishOf(latestFirst.get(latestFirst.size() / 2));
    for (int owner : avoided.isEmpty() ? List.<Integer>of() : latestFirst) {
      if (avoided.contains(peers.address(owner))) {
        var _ = relieves(owner, Double.MAX_VALUE, avoided, standIns);
      }
    }
    double soonestNanos = schedule.finishOf(latestFirst.getLast());
    int left = Math.max(1, latestFirst.size() / OWNERS_PER_RELIEVED);
    for (int owner : latestFirst) {
      double byNanos = schedule.finishOf(owner) - marginNanos(owner);
      if (left > 0
          && byNanos > soonestNanos
          && !avoided.contains(peers.address(owner))
          && !peers.get(owner).isDue(peers.frames, nowNanos)
          && relieves(owner, byNanos, avoided, standIns)) {
        left--;
      }
    }
    return standIns;
  }

  /** An owner with nothing to do has time for the frame, and its work costs more elsewhere. */
  private long marginNanos(int owner) {
    boolean eager = !peers.get(owner).isIdle() && (peers.budget.slack() > 0 || peers.isSlow(owner));
    return peers.timing.hedging().marginNanos(medianNanos, eager);
  }

  private boolean relieves(
      int owner, double byNanos, Set<Address> avoided, Map<Share, Integer> standIns) {
    List<Share> own = comingTo(owner).stream().filter(share -> share.owner() == owner).toList();
    double withinNanos = Math.max(queueNanos, byNanos * SOONER);
    List<Cover> covers =
        schedule.relieve(
            peers.map(),
            own,
            server -> isFit(server, avoided),
            server -> hasTime(server, withinNanos),
            byNanos);
    covers.forEach(cover -> standIns.put(cover.share(), cover.server()));
    peers.get(owner).covered += covers.isEmpty() ? 0 : 1;
    peers.times.count(Event.RELIEVED, covers.isEmpty() ? 0 : 1);
    return !covers.isEmpty();
  }

  private boolean isFit(int server, Set<Address> avoided) {
    Address address = peers.address(server);
    return !avoided.contains(address) && !peers.hasStopped(address);
  }

  /**
   * How long until each share has another member with time for it, if they get no more work and the
   * server, which is now so late, stays silent. It is 0 if they have time now.
   */
  double untilOthersHaveTime(List<Share> shares, int server, long lateNanos) {
    ClusterMap map = peers.map();
    double excessNanos = 0;
    for (Share share : shares) {
      double least = Double.POSITIVE_INFINITY;
      for (int other : map.serving(map.group(share.group()))) {
        least = other == server ? least : Math.min(least, excessNanos(other, lateNanos * SOONER));
      }
      excessNanos = Math.max(excessNanos, least);
    }
    return excessNanos / (1 + SOONER);
  }

  /**
   * A cover costs more than its owner's work. So one that is not needed goes only into time that
   * would be idle, or servers with queues would lengthen each other's without end.
   */
  private boolean hasTime(int server, double withinNanos) {
    return excessNanos(server, withinNanos) <= 0;
  }

  private double excessNanos(int server, double withinNanos) {
    return schedule.finishOf(server)
        - Math.max(withinNanos, 3 * searches * 1e9 / peers.medianCapacity);
  }
}
