package io.evenkeel.fanout;

import static java.util.Comparator.comparing;

import io.evenkeel.index.Share;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.ColdStandby;
import io.evenkeel.map.Group;
import io.evenkeel.runtime.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One try at getting some shares answered: all of a frame's, or again those of an {@link Ask} that
 * is suspected. So attempts and asks make a tree. An attempt needs all its asks, and an ask needs
 * either its own reply or its second attempt.
 *
 * <p>Invariant: each share is in exactly one ask, or postponed, or given up. That is why no share
 * is ever counted twice.
 */
final class Attempt {
  private static final int NOBODY = -1;

  /** A cold member takes about this long to read its bases, and then holds them for minutes. */
  private static final long COLD_READ_NANOS = Duration.ofMillis(500).toNanos();

  private record Detour(int server, Address address) {}

  private final Gather gather;
  private final Peers peers;
  private final @Nullable Ask parent;
  private final List<Ask> asks = new ArrayList<>();
  private final List<Share> postponed = new ArrayList<>();
  private final List<Share> givenUp = new ArrayList<>();
  private long firstPostponedAtNanos = Long.MAX_VALUE;
  private long postponedAtNanos;
  private int unsettledAsks;

  Attempt(Gather gather, @Nullable Ask parent) {
    this.gather = gather;
    this.parent = parent;
    peers = gather.peers;
  }

  /** Returns how many requests it sent. */
  int start(List<Share> shares) {
    assign(shares);
    reportIfSettled();
    return asks.size();
  }

  /**
   * Waits for that many ranges too, each of which is {@linkplain #settled settled} as an ask is.
   */
  void await(int ranges) {
    peers.loop.requireInLoop();
    unsettledAsks += ranges;
  }

  /** The ask that this is a second attempt at, if any. */
  @Nullable Ask parent() {
    return parent;
  }

  boolean isSettled() {
    return unsettledAsks == 0 && postponed.isEmpty();
  }

  /** Whether its outcome can still count. */
  boolean matters() {
    return parent == null ? !gather.done : parent.matters();
  }

  /** Notes that an ask has its outcome, and takes back the shares that this leaves to others. */
  void settled(List<Share> returned) {
    peers.loop.requireInLoop();
    unsettledAsks--;
    assign(returned);
    reportIfSettled();
  }

  void check() {
    peers.loop.requireInLoop();
    if (parent == null && !givenUp.isEmpty() && gather.outdated && hasNewerMap() && matters()) {
      gather.finish(); // The search starts again, so the other answers are of no use.
      return;
    }
    for (int i = 0; i < asks.size() && matters(); i++) {
      asks.get(i).check();
    }
    long waitedNanos = gather.ageNanos() - postponedAtNanos;
    if (!postponed.isEmpty() && waitedNanos >= peers.timing.retryNanos() && matters()) {
      List<Share> shares = List.copyOf(postponed);
      postponed.clear();
      shares.forEach(gather::forgiveFailures);
      var _ = start(shares);
    }
  }

  /** Adds the requests whose replies count, and the shares that those leave out. */
  void collect(List<Exchange> counted, List<Share> leftOut) {
    peers.loop.requireInLoop();
    asks.forEach(ask -> ask.collect(counted, leftOut));
    leftOut.addAll(postponed);
    leftOut.addAll(givenUp);
  }

  /** Spares the servers what they have yet to search of it. */
  void cancel() {
    asks.forEach(Ask::cancel);
  }

  boolean isComplete() {
    List<Share> leftOut = new ArrayList<>();
    collect(new ArrayList<>(), leftOut);
    return leftOut.isEmpty();
  }

  private void reportIfSettled() {
    if (isSettled() && parent == null) {
      gather.finish();
    } else if (isSettled() && parent != null) {
      parent.decide();
    }
  }

  /** Owners go first, so that covers can join their requests and cost no second pass. */
  private void assign(List<Share> shares) {
    ClusterMap map = peers.map();
    Map<Integer, List<Share>> byServer = new LinkedHashMap<>();
    List<Share> displaced = new ArrayList<>();
    for (Share share : shares) {
      int first = gather.standIns.getOrDefault(share, share.owner());
      if (mayAsk(peers.address(first), share)
          && map.serves(first, map.group(share.group()))
          && !isCovered(first, map.group(share.group()), map)
          && !isAvoided(first)) {
        byServer.computeIfAbsent(first, _ -> new ArrayList<>()).add(share);
      } else {
        displaced.add(share);
      }
    }
    Map<Detour, List<Share>> byDetour = new LinkedHashMap<>();
    Map<Integer, CoverChoice> choices = new HashMap<>();
    Schedule schedule = new Forecast(gather, gather.isStarting() && !displaced.isEmpty()).schedule;
    for (Share share : displaced) {
      CoverChoice covers =
          choices.computeIfAbsent(
              share.owner(),
              owner ->
                  new CoverChoice(
                      map, displaced.stream().filter(it -> it.owner() == owner).toList()));
      int server = choose(share, map, quickest(share, schedule, covers));
      if (server == NOBODY) {
        Detour detour = detourFor(share, map);
        if (detour == null) {
          postponeOrGiveUp(share);
        } else {
          byDetour.computeIfAbsent(detour, _ -> new ArrayList<>()).add(share);
        }
        continue;
      }
      byServer.computeIfAbsent(server, _ -> new ArrayList<>()).add(share);
      if (server != share.owner()) {
        peers.get(share.owner()).covered += covers.isEmpty() ? 1 : 0;
        schedule.cover(server, covers);
      }
    }
    byServer.forEach((server, some) -> ask(server, peers.address(server), some));
    byDetour.forEach((detour, some) -> ask(detour.server, detour.address, some));
  }

  private @Nullable Detour detourFor(Share share, ClusterMap map) {
    for (int server : candidates(map.group(share.group()))) {
      Address address = peers.detours.find(server);
      if (address != null && mayAsk(address, share)) {
        return new Detour(server, address);
      }
    }
    return null;
  }

  private void ask(int server, Address address, List<Share> shares) {
    unsettledAsks++;
    asks.add(new Ask(gather, this, server, address, shares));
    asks.getLast().send();
  }

  /**
   * Prefers a server that has not stopped, then one that should be able to answer, and then the
   * quickest. So a slow machine's work goes to those with time to spare. An avoided owner comes
   * last, as one share costs it nearly as much as all.
   */
  private int choose(Share share, ClusterMap map, Comparator<Integer> quickest) {
    int best = NOBODY;
    int bestRank = Integer.MAX_VALUE;
    Group group = map.group(share.group());
    for (int server : candidates(group)) {
      Address address = peers.address(server);
      boolean unfit =
          isAvoided(server)
              || peers.hasStopped(address)
              || (server == share.owner() && gather.standIns.containsKey(share));
      int rank =
          (unfit ? 3 : 0)
              + (!map.serves(server, group) ? 2 : isCovered(server, group, map) ? 1 : 0);
      boolean better = rank < bestRank || (rank == bestRank && quickest.compare(server, best) < 0);
      if (better
          && !isSpared(server, share, map)
          && mayAsk(address, share)
          && !peers.detector.isLost(address)) {
        best = server;
        bestRank = rank;
      }
    }
    return best;
  }

  /**
   * A cold member would have to read its disk, so it is left alone while another can answer, or
   * soon will.
   */
  private boolean isSpared(int server, Share share, ClusterMap map) {
    Group group = map.group(share.group());
    return ColdStandby.isCold(server, group, share.owner())
        && (soonCatchesUp(share)
            || canAnswer(share.owner(), share, map)
            || canAnswer(ColdStandby.warmMember(group, share.owner()), share, map));
  }

  private boolean soonCatchesUp(Share share) {
    return gather.lagging.has(share.group())
        && waitedNanos(share) < COLD_READ_NANOS
        && !isHopeless(share);
  }

  private boolean canAnswer(int server, Share share, ClusterMap map) {
    Address address = peers.address(server);
    return map.serves(server, map.group(share.group()))
        && !peers.detector.isDown(address)
        && !peers.detector.isLost(address)
        && !gather.hasFailed(address, share);
  }

  /** Those out of sync come last, and are there because this node's map may be behind a rejoin. */
  private static Set<Integer> candidates(Group group) {
    var servers = new LinkedHashSet<>(group.inSyncServers());
    servers.addAll(group.members());
    return servers;
  }

  /** The owner first. A {@link Hold} needs the same choice every time. */
  private Comparator<Integer> quickest(Share share, Schedule schedule, CoverChoice covers) {
    Comparator<Integer> ownerFirst = comparing(server -> server != share.owner());
    return gather.hold.isNone() ? ownerFirst.thenComparing(schedule.soonest(covers)) : ownerFirst;
  }

  /** A {@link Hold} stays with the owner, which would take the share back in the middle of it. */
  private boolean isCovered(int server, Group group, ClusterMap map) {
    return map.isCovered(server, group) && gather.hold.isNone();
  }

  private boolean isAvoided(int server) {
    return !gather.avoided.isEmpty() && gather.avoided.contains(peers.address(server));
  }

  private boolean mayAsk(Address server, Share share) {
    return !gather.hasFailed(server, share)
        && (parent == null || !parent.isAwaiting(server, share));
  }

  private void postponeOrGiveUp(Share share) {
    postponedAtNanos = gather.ageNanos();
    firstPostponedAtNanos = Math.min(firstPostponedAtNanos, postponedAtNanos);
    if (waitsForOutages()) {
      peers.outages.meet(gather.frame.indexId(), share);
      peers.credit.meetOutage();
    }
    (isHopeless(share) ? givenUp : postponed).add(share);
  }

  private boolean isHopeless(Share share) {
    return !waitsForOutages()
        || peers.outages.hasLasted(gather.frame.indexId(), share)
        || waitedNanos(share) >= peers.detector.patienceNanos();
  }

  /**
   * An outdated frame, or one of a deleted index, waits only for this node to get a newer map, with
   * which to search again. A share that a relay left out has been waited for already. A full queue
   * is no outage.
   */
  private boolean waitsForOutages() {
    boolean outdated = gather.outdated || peers.map().hasDeleted(gather.frame.indexId());
    return !(outdated && hasNewerMap()) && gather.cut.tiers() == 0 && !gather.metFullQueue;
  }

  /**
   * Time in the queues of servers that are alive does not count as waiting for an outage to end.
   */
  private long waitedNanos(Share share) {
    boolean anyLost =
        candidates(peers.map().group(share.group())).stream()
            .anyMatch(server -> peers.detector.isLost(peers.address(server)));
    return gather.ageNanos() - (anyLost ? 0 : firstPostponedAtNanos);
  }

  private boolean hasNewerMap() {
    return peers.map().version() > gather.frame.mapVersion();
  }
}
