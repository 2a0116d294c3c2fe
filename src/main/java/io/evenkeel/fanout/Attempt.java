package io.evenkeel.fanout;

import static java.util.Comparator.comparing;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Lateness;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One try at getting some units answered: all of a frame's, or again those of an {@link Ask} that
 * is in doubt. So attempts and asks make a tree. An attempt needs all its asks, and an ask needs
 * either its own reply or its second attempt.
 *
 * <p>Invariant: each unit is in exactly one ask, or postponed, or given up. That is why no share is
 * ever counted twice.
 */
final class Attempt {
  private static final int NOBODY = -1;

  private final Gather gather;
  private final Peers peers;
  private final @Nullable Ask parent;
  private final List<Ask> asks = new ArrayList<>();
  private final List<Unit> postponed = new ArrayList<>();
  private final List<Unit> givenUp = new ArrayList<>();
  private long postponedAtNanos;
  private int unsettledAsks;

  Attempt(Gather gather, @Nullable Ask parent) {
    this.gather = gather;
    this.parent = parent;
    peers = gather.peers;
  }

  /** Returns how many requests it sent. */
  int start(List<Unit> units) {
    assign(units);
    reportIfSettled();
    return asks.size();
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

  /** Notes that an ask has its outcome, and takes back the units that this leaves to others. */
  void settled(List<Unit> returned) {
    unsettledAsks--;
    assign(returned);
    reportIfSettled();
  }

  void check() {
    for (int i = 0; i < asks.size() && matters(); i++) {
      asks.get(i).check();
    }
    long waitedNanos = gather.ageNanos() - postponedAtNanos;
    if (!postponed.isEmpty() && waitedNanos >= 5 * Lateness.GRACE_NANOS && matters()) {
      List<Unit> units = List.copyOf(postponed);
      postponed.clear();
      units.forEach(gather::forgiveFailures);
      var _ = start(units);
    }
  }

  /** Adds the asks whose replies count, and the units that those leave out. */
  void collect(List<Ask> counted, List<Unit> leftOut) {
    asks.forEach(ask -> ask.collect(counted, leftOut));
    leftOut.addAll(postponed);
    leftOut.addAll(givenUp);
  }

  boolean isComplete() {
    List<Unit> leftOut = new ArrayList<>();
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

  /** First choices go first, so that covers can join their requests and cost no second pass. */
  private void assign(List<Unit> units) {
    ClusterMap map = peers.map();
    Map<Integer, List<Unit>> byServer = new LinkedHashMap<>();
    List<Unit> displaced = new ArrayList<>();
    for (Unit unit : units) {
      int first = unit.firstChoice();
      if (mayAsk(first, unit) && unit.expects(first, map) && !isRelieved(first)) {
        byServer.computeIfAbsent(first, _ -> new ArrayList<>()).add(unit);
      } else {
        displaced.add(unit);
      }
    }
    Set<Integer> covered = new HashSet<>();
    Set<Integer> covering = new HashSet<>();
    for (Unit unit : displaced) {
      int server = choose(unit, map, covering);
      if (server == NOBODY) {
        postponeOrGiveUp(unit);
        continue;
      }
      byServer.computeIfAbsent(server, _ -> new ArrayList<>()).add(unit);
      covering.add(server);
      if (server != unit.firstChoice() && covered.add(unit.firstChoice())) {
        peers.get(unit.firstChoice()).covered++;
      }
    }
    byServer.forEach(this::send);
  }

  /** Each range is a request of its own, and all the shares are one. */
  private void send(int server, List<Unit> units) {
    units.stream().filter(Unit.Range.class::isInstance).forEach(each -> ask(server, List.of(each)));
    units.removeIf(Unit.Range.class::isInstance);
    if (!units.isEmpty()) {
      ask(server, units);
    }
  }

  private void ask(int server, List<Unit> units) {
    unsettledAsks++;
    asks.add(new Ask(gather, this, server, units));
    asks.getLast().send();
  }

  /**
   * Prefers a server that is not late, then one that should be able to answer, and then for a share
   * the quickest. So a slow machine's work goes to those with time to spare.
   */
  private int choose(Unit unit, ClusterMap map, Set<Integer> covering) {
    int best = NOBODY;
    int bestRank = Integer.MAX_VALUE;
    List<Integer> candidates = unit.candidates(map);
    int most = gather.outdated ? unit.regulars() : candidates.size();
    for (int place = 0; place < Math.min(most, candidates.size()); place++) {
      int server = candidates.get(place);
      Address address = peers.address(server);
      int rank =
          (place < unit.regulars() ? 0 : 4)
              + (isRelieved(server) || peers.lateness.isLate(address) ? 2 : 0)
              + (unit.expects(server, map) ? 0 : 1);
      boolean better =
          rank < bestRank
              || (rank == bestRank
                  && unit instanceof Unit.Single
                  && quickest(unit, covering).compare(server, best) < 0);
      if (better && mayAsk(server, unit) && !peers.lateness.isLost(address)) {
        best = server;
        bestRank = rank;
      }
    }
    return best;
  }

  /** The owner first. Among equals, neighbours in one zone need the fewest covers between them. */
  private Comparator<Integer> quickest(Unit unit, Set<Integer> covering) {
    return comparing((Integer server) -> server != unit.firstChoice())
        .thenComparingInt(server -> peers.get(server).usualMillis(covering.contains(server)))
        .thenComparing(server -> peers.map().server(server).zone());
  }

  private boolean isRelieved(int server) {
    return !gather.relieved.isEmpty() && gather.relieved.contains(peers.address(server));
  }

  private boolean mayAsk(int server, Unit unit) {
    return !gather.hasFailed(server, unit) && (parent == null || !parent.isAwaiting(server, unit));
  }

  /**
   * An outdated frame, or one of a deleted index, waits only for this node to get a newer map, with
   * which to search again. A share that a relay left out has been waited for already.
   */
  private void postponeOrGiveUp(Unit unit) {
    boolean hopeless =
        ((gather.outdated || peers.map().hasDeleted(gather.frame.indexId()))
                && peers.map().version() > gather.frame.mapVersion())
            || (unit instanceof Unit.Single && gather.cut.relayed())
            || peers.outages.meet(gather.frame.indexId(), unit)
            || gather.ageNanos() >= peers.lateness.patienceNanos();
    (hopeless ? givenUp : postponed).add(unit);
    postponedAtNanos = gather.ageNanos();
  }
}
