package io.evenkeel.fanout;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Detours;
import io.evenkeel.map.MapSource;
import io.evenkeel.query.result.AnswerRoom;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.FailureDetector;
import io.evenkeel.runtime.HedgeBudget;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.PeerState;
import io.evenkeel.runtime.WatchedClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** What all the frames of a fan-out share. Only {@link #figures} may be called off the loop. */
final class Peers {
  /** A link that brings no reply for this long is forgotten. */
  private static final long FORGOTTEN_NANOS = Duration.ofMinutes(10).toNanos();

  /** A server is slow for certain if it has less than this part of the median's capacity. */
  private static final double SLOW = 0.7;

  /** What is kept about a server or a relay. */
  static final class Link {
    long heardAtNanos;

    /** How many of its last replies all travelled for far longer than the median one. */
    int delayedInARow;

    private Link(long nowNanos) {
      heardAtNanos = nowNanos - FORGOTTEN_NANOS / 2;
    }
  }

  private record Report(Load load, long atNanos) {}

  final FanOutTiming timing = FanOutTiming.CONFIGURED;
  final Loop loop;
  final WatchedClock watched;
  final Calls calls;
  final MapSource maps;
  final FailureDetector detector;
  final Outages outages;
  final Detours detours;
  final Credit credit;
  final HedgeBudget budget;
  final Glossaries glossaries;
  final AnswerRoom inbox;
  final AnswerRoom room;
  final Lag lag;
  final Stride ownStride;

  /** A moving average of the time until most requests of a frame are answered. */
  long usualNanos;

  /** The same, as far as it {@linkplain Stride#countedNanos counts} for the stride. */
  final RecentTime usualCounted;

  /** A moving average of the median request's {@linkplain FanOutTimes.Stage#TRAVEL travel}. */
  long travelNanos;

  /** {@link Load#capacity} of the median peer. */
  double medianCapacity = Load.UNKNOWN.capacity();

  /** That of the median peer. */
  CoverCost coverCost = CoverCost.USUAL;

  /** How many have left. */
  long frames;

  final Rota rota = new Rota();
  final FanOutTimes times = new FanOutTimes();

  private final Map<Address, Link> links = new LinkedHashMap<>();

  /**
   * By the first server that each tells of. A range has one, whoever answers for it, or a spare
   * would have its slow servers counted twice.
   */
  private final Map<Integer, Report> reports = new LinkedHashMap<>();

  private final Map<Integer, Peer> byServer = new ConcurrentHashMap<>();
  private final long loadLastsNanos;
  private final Lane lane;
  private long heardOfAllAtNanos;
  private boolean saturated;
  private boolean hasNewLoads;
  private long nextNumber;

  Peers(Loop loop, Calls calls, MapSource maps, Lane lane, AnswerMemory memory) {
    glossaries = memory.glossaries();
    inbox = memory.inbox();
    room = memory.room();
    this.lane = lane;
    this.loop = loop;
    this.calls = calls;
    this.maps = maps;
    detector = calls.detector();
    outages = new Outages(loop, detector);
    detours = new Detours(loop, calls, maps);
    lag = new Lag(loop);
    ownStride = new Stride(loop, timing);
    usualCounted = new RecentTime(loop);
    watched = new WatchedClock(loop);
    budget = new HedgeBudget(loop);
    credit = new Credit(loop, lane);
    loadLastsNanos = lane.demandWindow().toNanos();
    heardOfAllAtNanos = loop.nowNanos() - lane.capacityWindow().toNanos();
  }

  /** Names a job or a request. Counting from a random start, no two fan-outs' numbers meet. */
  long newNumber() {
    loop.requireInLoop();
    nextNumber = nextNumber == 0 ? loop.random().nextLong() : nextNumber + 1;
    return nextNumber;
  }

  Link link(Address address) {
    loop.requireInLoop();
    return links.computeIfAbsent(address, _ -> new Link(loop.nowNanos()));
  }

  /**
   * Notes the load of that server, or of the range that begins with it. Servers that a search has
   * named may be the slowest of all, so they count only while no search asks every server.
   */
  void heard(int server, Load load, boolean named) {
    loop.requireInLoop();
    long now = loop.nowNanos();
    boolean knowsAll = now - heardOfAllAtNanos < lane.capacityWindow().toNanos();
    if (!load.isKnown() || (named && knowsAll)) {
      return;
    }
    if (!named) {
      if (!knowsAll) {
        reports.clear();
      }
      heardOfAllAtNanos = now;
    }
    reports.put(server, new Report(load, now));
    hasNewLoads = true;
  }

  /** Passes on what the servers have lately said of their load. */
  void updateCredit(boolean fromRelays, int mostRouters) {
    loop.requireInLoop();
    long now = loop.nowNanos();
    saturated = credit.grant(now).isSaturated();
    if (hasNewLoads) {
      hasNewLoads = false;
      links.values().removeIf(link -> now - link.heardAtNanos > FORGOTTEN_NANOS);
      reports.values().removeIf(report -> now - report.atNanos >= loadLastsNanos);
      List<Load> loads = new ArrayList<>(reports.size());
      reports.values().forEach(report -> loads.add(report.load));
      int mostOthers = Math.max(0, mostRouters - credit.demand(now).routers());
      credit.heard(Load.ofBottleneck(loads, fromRelays).among(mostOthers));
      medianCapacity =
          loads.isEmpty() ? Load.UNKNOWN.capacity() : Load.median(loads, Load::capacity);
      coverCost = credit.load().coverCost();
      budget.setSlack(credit.load().slack());
      budget.setDoubt(detector.doubt());
      if (lane == Lane.CHEAP) {
        calls.readHedges().setSlack(budget.slack());
      }
    }
  }

  /** The longest that this node or any below it needs. Any thread may ask. */
  int stride() {
    return Math.max(ownStride.ticks(), credit.load().stride());
  }

  /** Whether a new request goes to a spare instead of that router. */
  boolean avoids(Address peer) {
    PeerState state = detector.stateOf(peer);
    return state != PeerState.HEALTHY
        && timing.hedging().avoids(state, quietNanos(peer), usualNanos, budget.funds());
  }

  Set<Address> stoppedAmong(List<Integer> owners) {
    Set<Address> stopped = new HashSet<>();
    for (int owner : owners) {
      if (hasStopped(address(owner))) {
        stopped.add(address(owner));
      }
    }
    return stopped;
  }

  boolean hasStopped(Address peer) {
    PeerState state = detector.stateOf(peer);
    return state != PeerState.HEALTHY
        && timing.hedging().hasStopped(state, quietNanos(peer), usualNanos);
  }

  /** For how long it has sent no reply. */
  long quietNanos(Address peer) {
    return loop.nowNanos() - link(peer).heardAtNanos;
  }

  /** About how many searches a second the servers get. */
  double perSecond() {
    Load load = credit.load();
    return Math.min(
        load.capacity(), (double) credit.demand(loop.nowNanos()).plus(load.others()).perSecond());
  }

  boolean areSaturated() {
    return saturated;
  }

  long checkNanos() {
    return timing.hedging().checkNanos(budget.slack());
  }

  Peer get(int server) {
    return byServer.computeIfAbsent(server, _ -> new Peer());
  }

  double capacityOf(int server) {
    return get(server).capacity(loop.nowNanos(), medianCapacity);
  }

  boolean isSlow(int server) {
    return capacityOf(server) < SLOW * medianCapacity;
  }

  ClusterMap map() {
    return maps.current();
  }

  Address address(int server) {
    return map().server(server).address();
  }

  List<PeerFigures> figures() {
    var known = new TreeMap<>(byServer);
    double[] usual = known.values().stream().mapToDouble(p -> p.usualNanos).sorted().toArray();
    List<PeerFigures> figures = new ArrayList<>();
    known.forEach(
        (id, peer) -> {
          double millis = Math.max(0, peer.usualNanos - usual[usual.length / 2]) / 1e6;
          boolean late = !detector.isHealthy(address(id));
          figures.add(new PeerFigures(id, millis, late, peer.asked, peer.overdue, peer.covered));
        });
    return figures;
  }
}
