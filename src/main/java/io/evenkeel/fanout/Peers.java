package io.evenkeel.fanout;

import static java.util.Comparator.comparingDouble;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.query.result.AnswerRoom;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Lateness;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.RetryBudget;
import io.evenkeel.runtime.WatchedClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** What all the frames of a fan-out share. Only {@link #figures} may be called off the loop. */
final class Peers {
  /** A link that brings no reply for this long is forgotten, with its glossary. */
  private static final long FORGOTTEN_NANOS = Duration.ofMinutes(10).toNanos();

  /** A server's usual time is a moving average over about this many frames. */
  private static final int FRAMES_AVERAGED = 16;

  /**
   * A cover costs several times its owner's work, so few owners are covered just for being slow.
   */
  private static final int OWNERS_PER_RELIEVED = 12;

  /**
   * A relay's covers are mostly outside its range, where each takes a request of its own. If every
   * relay relieved one server, that would add two fifths to all the servers' work.
   */
  private static final double BUSIEST_FOR_RELAYS_TO_RELIEVE = 0.7;

  /**
   * A server's rest rises by this with each overdue answer, and falls as much in 30 punctual ones.
   */
  private static final double REST_STEP = 0.1;

  /** What is kept about a server or a relay. */
  static final class Link {
    long heardAtNanos;
    private Load load = Load.UNKNOWN;
    private long loadAtNanos;

    private Link(long nowNanos) {
      heardAtNanos = nowNanos;
    }
  }

  /** How one server has done. Other threads may read stale figures. */
  static final class Peer {

    long asked;
    long overdue;
    long overdueAtNanos;
    long covered;
    double usualNanos;

    /** The part of all frames that it should sit out. It settles where the server keeps up. */
    private double rest;

    /** The part of its recent answers that came well after their frame's median. */
    private double behind;

    /** How many of its last answers all did, which shows a lasting change sooner. */
    private int behindInARow;

    /**
     * A cover costs a server less if it has a request of this frame already, and less again if that
     * has a cover. For each, it counts as a third quicker.
     */
    int usualMillis(boolean isAsked, boolean isCovering) {
      return (int) (usualNanos / 1e6 / (isAsked ? 1.5 : 1) / (isCovering ? 1.5 : 1));
    }

    /** Any server stalls now and then, and resting one that is mostly quick would gain nothing. */
    void answered(long tookNanos, long medianNanos, boolean wasOverdue) {
      usualNanos += (tookNanos - usualNanos) / FRAMES_AVERAGED;
      boolean isBehind = medianNanos >= 0 && tookNanos > 1.25 * medianNanos;
      behind += ((isBehind ? 1 : 0) - behind) / FRAMES_AVERAGED;
      behindInARow = isBehind ? Math.min(behindInARow + 1, FRAMES_AVERAGED) : 0;
      boolean mostlySlow = behind > 2 / 3.0 || behindInARow >= FRAMES_AVERAGED / 2;
      double step = wasOverdue && mostlySlow ? REST_STEP : -REST_STEP / 30;
      rest = Math.clamp(rest + step, 0, 1 - REST_STEP);
    }
  }

  final Loop loop;
  final WatchedClock watched;
  final Calls calls;
  final MapSource maps;
  final Lateness lateness;
  final Outages outages;
  final Credit credit;
  final RetryBudget budget;
  final Glossaries glossaries;
  final AnswerRoom room;

  private final Map<Address, Link> links = new LinkedHashMap<>();
  private final Map<Integer, Peer> byServer = new ConcurrentHashMap<>();
  private final long loadLastsNanos;
  private boolean hasNewLoads;
  private long nextNumber;

  Peers(Loop loop, Calls calls, MapSource maps, Lane lane, AnswerRoom room, Glossaries glossaries) {
    this.glossaries = glossaries;
    this.room = room;
    this.loop = loop;
    this.calls = calls;
    this.maps = maps;
    lateness = calls.lateness();
    outages = new Outages(loop, lateness);
    watched = new WatchedClock(loop);
    budget = new RetryBudget(loop);
    credit = new Credit(loop, lane);
    loadLastsNanos = lane.demandWindow().toNanos();
  }

  /** How many of that many owners may be covered just for being slow. */
  static int mostRelieved(int owners) {
    return Math.max(1, owners / OWNERS_PER_RELIEVED);
  }

  /** Names a job or a request. Counting from a random start, no two fan-outs' numbers meet. */
  long newNumber() {
    nextNumber = nextNumber == 0 ? loop.random().nextLong() : nextNumber + 1;
    return nextNumber;
  }

  Link link(Address address) {
    return links.computeIfAbsent(address, _ -> new Link(loop.nowNanos()));
  }

  void heard(Link link, Load load) {
    link.heardAtNanos = loop.nowNanos();
    if (load.isKnown()) {
      link.load = load;
      link.loadAtNanos = link.heardAtNanos;
      hasNewLoads = true;
    }
  }

  /** Passes on what the servers have lately said of their load. */
  void updateCredit(boolean fromRelays, int mostOtherRouters) {
    long now = loop.nowNanos();
    if (hasNewLoads) {
      hasNewLoads = false;
      forgetSilentLinks(now);
      credit.heard(
          Load.ofBottleneck(
                  links.values().stream()
                      .filter(
                          link -> link.load.isKnown() && now - link.loadAtNanos < loadLastsNanos)
                      .map(link -> link.load)
                      .toList(),
                  fromRelays)
              .among(mostOtherRouters));
    }
  }

  private void forgetSilentLinks(long nowNanos) {
    for (var each = links.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<Address, Link> link = each.next();
      if (nowNanos - link.getValue().heardAtNanos > FORGOTTEN_NANOS) {
        glossaries.forget(link.getKey());
        each.remove();
      }
    }
  }

  boolean areSaturated() {
    return credit.grant(loop.nowNanos()).isSaturated();
  }

  Peer get(int server) {
    return byServer.computeIfAbsent(server, _ -> new Peer());
  }

  ClusterMap map() {
    return maps.current();
  }

  Address address(int server) {
    return map().server(server).address();
  }

  /**
   * Whose work goes to others in the next frame: the late, and then in turn the lastingly slow that
   * were overdue in the last second.
   */
  Set<Address> toRelieve(Cuts.Cut cut, boolean asRelay) {
    if (cut.tiers() > 0) {
      return Set.of();
    }
    boolean tooBusy =
        asRelay && credit.grant(loop.nowNanos()).utilization() > BUSIEST_FOR_RELAYS_TO_RELIEVE;
    int most = tooBusy ? 0 : mostRelieved(cut.owners().size());
    Set<Address> relieved = lateness.toRelieve(cut.owners().stream().map(this::address), most);
    byServer.entrySet().stream()
        .filter(
            each -> each.getValue().rest > 2 * REST_STEP && cut.owners().contains(each.getKey()))
        .filter(each -> loop.nowNanos() - each.getValue().overdueAtNanos < 1e9)
        .sorted(comparingDouble(each -> -each.getValue().rest))
        .limit(Math.max(0, most - relieved.size()))
        .filter(each -> loop.random().nextDouble() < each.getValue().rest)
        .forEach(each -> relieved.add(address(each.getKey())));
    return relieved;
  }

  List<PeerFigures> figures() {
    var known = new TreeMap<>(byServer);
    double[] usual = known.values().stream().mapToDouble(p -> p.usualNanos).sorted().toArray();
    List<PeerFigures> figures = new ArrayList<>();
    known.forEach(
        (id, peer) -> {
          double millis = Math.max(0, peer.usualNanos - usual[usual.length / 2]) / 1e6;
          boolean late = lateness.isLate(address(id));
          figures.add(new PeerFigures(id, millis, late, peer.asked, peer.overdue, peer.covered));
        });
    return figures;
  }
}
