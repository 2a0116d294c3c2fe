package io.evenkeel.fanout;

import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.groupingBy;

import com.carrotsearch.hppc.IntDoubleHashMap;
import io.evenkeel.fanout.FanOutTimes.Event;
import io.evenkeel.index.Share;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.PeerState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * When each server would finish with one frame, by its speed and what it has yet to answer. An
 * owner sits the frame out if its neighbours would finish its shares well before it. So work flows
 * by each machine's speed, from frame to frame, and never to a server with a longer queue. See
 * journal/routing-by-forecast.md.
 */
final class Forecast {
  /** A cover costs more than its owner's work, so only one owner in this many sits a frame out. */
  private static final int OWNERS_PER_RELIEVED = 4;

  /** A server is slow for certain if it has less than this part of the median's capacity. */
  private static final double SLOW = 0.7;

  // What a cover costs, against a search of the server's own shares: one pass, and each share.
  private static final double PASS_WORK = 0.4;
  private static final double SHARE_WORK = 0.05;

  private final Peers peers;
  private final ScopeCutter.Cut cut;
  private final int searches;
  private final boolean starting;
  private final long nowNanos;
  private final IntDoubleHashMap finishNanos = new IntDoubleHashMap();

  private final Map<Integer, List<Share>> sharesByOwner = new HashMap<>();
  private long medianNanos;

  /** If {@code starting}, the owners have yet to be asked for their own shares. */
  Forecast(Gather gather, boolean starting) {
    peers = gather.peers;
    cut = gather.cut;
    searches = gather.frame.searches();
    this.starting = starting;
    nowNanos = peers.loop.nowNanos();
  }

  /**
   * A server of another range gets the frame from its own relay too. Its queue cannot be seen, and
   * is taken to be as long as this range's median.
   */
  private double finishNanos(int server) {
    if (!finishNanos.containsKey(server)) {
      Peer peer = peers.get(server);
      double queued = peer.queuedNanos(nowNanos, capacityOf(server), peers.travelNanos);
      finishNanos.put(
          server,
          cut.has(server)
              ? queued + (starting ? frameNanos(server) : 0)
              : Math.max(
                  peer.lastHeldNanos(nowNanos),
                  queued + Math.max((double) medianNanos, frameNanos(server))));
    }
    return finishNanos.get(server);
  }

  private double frameNanos(int server) {
    return searches * 1e9 / capacityOf(server);
  }

  private double capacityOf(int server) {
    return peers.get(server).capacity(nowNanos, peers.medianCapacity);
  }

  /**
   * Puts first the server that would finish soonest. One that needs a further pass counts as later
   * still, and the more so if it can take few of the shares, since that work is lost to others.
   */
  Comparator<Integer> soonest(CoverChoice covers) {
    return Comparator.<Integer>comparingDouble(
            server ->
                finishNanos(server)
                    + (covers.has(server)
                        ? 0
                        : PASS_WORK * frameNanos(server) * (2 + 4.0 / covers.reach(server))))
        .thenComparing(server -> !covers.has(server))
        .thenComparingInt(server -> -covers.reach(server));
  }

  /** Notes that the server takes one of those shares, and returns when it will then finish. */
  double cover(int server, CoverChoice covers) {
    double work = SHARE_WORK + (covers.has(server) ? 0 : PASS_WORK);
    covers.add(server);
    finishNanos.put(server, finishNanos(server) + work * frameNanos(server));
    return finishNanos.get(server);
  }

  /**
   * Whom to ask first for the shares of owners that are avoided, and of a few that would be late.
   * One of those may still cover for another. Call it once.
   */
  Map<Share, Integer> standIns(Set<Address> avoided) {
    Map<Share, Integer> standIns = new HashMap<>();
    List<Integer> latestFirst =
        cut.owners().stream().sorted(comparingDouble(owner -> -finishNanos(owner))).toList();
    medianNanos =
        latestFirst.isEmpty() ? 0 : (long) finishNanos(latestFirst.get(latestFirst.size() / 2));
    for (int owner : avoided.isEmpty() ? List.<Integer>of() : latestFirst) {
      if (avoided.contains(peers.address(owner))) {
        var _ = relieves(owner, Double.MAX_VALUE, avoided, standIns);
      }
    }
    double soonestNanos = latestFirst.isEmpty() ? 0 : finishNanos(latestFirst.getLast());
    int left = Math.max(1, latestFirst.size() / OWNERS_PER_RELIEVED);
    for (int owner : latestFirst) {
      boolean eager = peers.budget.slack() > 0 || capacityOf(owner) < SLOW * peers.medianCapacity;
      double byNanos = finishNanos(owner) - peers.timing.hedging().marginNanos(medianNanos, eager);
      if (left > 0
          && byNanos > soonestNanos
          && !avoided.contains(peers.address(owner))
          && !peers.get(owner).isDueForTrial(nowNanos)
          && relieves(owner, byNanos, avoided, standIns)) {
        left--;
      }
    }
    return standIns;
  }

  /**
   * Gives all of the owner's shares away if they would be done by then, since one costs it as much.
   */
  private boolean relieves(
      int owner, double byNanos, Set<Address> avoided, Map<Share, Integer> standIns) {
    ClusterMap map = peers.map();
    if (sharesByOwner.isEmpty()) {
      sharesByOwner.putAll(cut.shares().stream().collect(groupingBy(Share::owner)));
    }
    List<Share> shares = sharesByOwner.getOrDefault(owner, List.of());
    var covers = new CoverChoice(map, shares);
    IntDoubleHashMap before = finishNanos.clone();
    Map<Share, Integer> chosen = new HashMap<>();
    for (Share share : shares) {
      Optional<Integer> best =
          map.serving(map.group(share.group())).stream()
              .filter(server -> server != owner && !avoided.contains(peers.address(server)))
              .filter(
                  server ->
                      !peers.detector.stateOf(peers.address(server)).isAtLeast(PeerState.SUSPECT))
              .min(soonest(covers));
      if (best.isEmpty() || cover(best.get(), covers) >= byNanos) {
        finishNanos.clear();
        finishNanos.putAll(before);
        return false;
      }
      chosen.put(share, best.get());
    }
    finishNanos.put(owner, finishNanos(owner) - frameNanos(owner));
    standIns.putAll(chosen);
    peers.get(owner).covered++;
    peers.times.count(Event.RELIEVED, 1);
    return true;
  }

  /** What a request for those shares costs that server for each search. */
  static double workOf(int server, List<Share> shares) {
    var covered = new HashSet<Integer>();
    double work = 0;
    boolean own = false;
    for (Share share : shares) {
      own |= share.owner() == server;
      work +=
          share.owner() == server ? 0 : SHARE_WORK + (covered.add(share.owner()) ? PASS_WORK : 0);
    }
    return work + (own ? 1 : 0);
  }
}
