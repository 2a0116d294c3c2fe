package io.evenkeel.sim.cluster;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.replication.ShareGuard;
import io.evenkeel.replication.SimIndex;
import io.evenkeel.replication.SimServer;
import io.evenkeel.runtime.Futures;
import io.evenkeel.store.Listing;
import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Searches a group's shares at owners and covers while a write is under way, asking each guard as a
 * server does. A hit counts as a read, so nothing that begins later may show an older version.
 */
final class ChasingSearches {
  static final String HITS = "hits checked as reads";
  static final String HIDDEN = "searches that left an edit out";
  static final String EARLY = "answers kept until they were due";

  private static final int SEARCHES = 8;
  private static final Duration LONGEST_STALL = Duration.ofMillis(200);

  /** An id's floor when a search came. */
  private record Floor(IdHistory id, int number, boolean mayBeNew) {}

  private final SimCluster cluster;
  private final Tally tally;

  ChasingSearches(SimCluster cluster, Tally tally) {
    this.cluster = cluster;
    this.tally = tally;
  }

  /** The pauses double, since indexes differ for anything from a millisecond to seconds. */
  void chase(Ledger ledger, IdHistory id) {
    for (int i = 0; i < SEARCHES; i++) {
      cluster.world.after(cluster.upTo(Duration.ofMillis(4L << i)), () -> search(ledger, id));
    }
  }

  /** That of some router, or the one before. */
  ClusterMap anyRecentMap() {
    long version = cluster.any(cluster.routers).maps.current().version();
    return cluster.maps.atMost(Math.max(0, version - cluster.random().nextInt(2)));
  }

  private void search(Ledger ledger, IdHistory id) {
    ClusterMap asOf = anyRecentMap();
    if (!id.busy() || !ledger.isCurrentIn(asOf)) {
      return;
    }
    var search = new Search(ledger, id, asOf);
    for (int owner : search.group.owners()) {
      ServerProcess server = search.anyMember(owner);
      if (server.answers(ledger, search.group.id(), asOf)) {
        new Visit(search, List.of(owner), server).start(Duration.ZERO);
      }
    }
  }

  /** Searches the id's group at one server, in one request or in one for each share. */
  void searchAt(Ledger ledger, IdHistory id, ServerInfo member, ClusterMap asOf) {
    var search = new Search(ledger, id, asOf);
    if (cluster.random().nextBoolean()) {
      search.ask(cluster.at(member), search.group.owners());
    } else {
      search.group.owners().forEach(owner -> search.ask(cluster.at(member), List.of(owner)));
    }
  }

  /** Takes each share of the id's group from any member, at any moment within that time. */
  void searchAcross(Ledger ledger, IdHistory id, ClusterMap asOf, Duration spread) {
    var search = new Search(ledger, id, asOf);
    for (int owner : search.group.owners()) {
      cluster.world.after(
          cluster.upTo(spread), () -> search.ask(search.anyMember(owner), List.of(owner)));
    }
  }

  /** One search of one group. Once it has all the shares, it has also shown the deletes. */
  private final class Search {
    final Ledger ledger;
    final ClusterMap asOf;
    final Group group;
    final long fromNanos = cluster.world.nowNanos();
    private final Map<String, Floor> unseen = new LinkedHashMap<>();
    private final Map<String, Visit> seen = new HashMap<>();
    private final List<Visit> answered = new ArrayList<>();

    Search(Ledger ledger, IdHistory id, ClusterMap asOf) {
      this.ledger = ledger;
      this.asOf = asOf;
      group = asOf.groupOf(Hashes.of(id.id));
      for (IdHistory each : ledger.inGroup(group.id(), asOf.ranges())) {
        unseen.put(each.id, new Floor(each, each.floor(), each.mayBeNew()));
      }
    }

    ServerProcess anyMember(int owner) {
      int asked = cluster.random().nextInt(3) == 0 ? owner : cluster.any(group.members());
      return cluster.at(asOf.server(asked));
    }

    /** Now and then the search's thread stalls between its steps. */
    void ask(ServerProcess server, List<Integer> owners) {
      if (server.run() != null) {
        boolean stalls = cluster.random().nextInt(8) == 0;
        new Visit(this, owners, server).start(stalls ? cluster.upTo(LONGEST_STALL) : Duration.ZERO);
      }
    }

    void take(Visit visit, List<Listing> listings) {
      for (Listing hit : listings) {
        if (visit.owners.contains(hit.owner().at(group.generation()))) {
          Visit other = seen.put(hit.id(), visit);
          Violation.unless(other == null, () -> hit.id() + " is in " + other + " and in " + visit);
          Floor floor = unseen.remove(hit.id());
          if (floor != null) {
            found(floor, hit, visit);
          }
        }
      }
      answered.add(visit);
      if (answered.stream().mapToInt(each -> each.owners.size()).sum() == group.owners().size()) {
        unseen.values().stream()
            .filter(it -> !it.mayBeNew)
            .forEach(it -> found(it, null, answered));
      }
    }

    private void found(Floor floor, @Nullable Listing hit, Object where) {
      floor.id.found(hit, floor.number, where);
      tally.count(HITS);
    }
  }

  /** One request of a search, on its way through a server. */
  private final class Visit {
    private final Search search;
    private final Ledger ledger;
    private final ClusterMap asOf;
    private final Group group;
    private final List<Integer> owners;
    private final ServerProcess server;
    private final SimServer run;
    private final ShareGuard.Pass pass;

    Visit(Search search, List<Integer> owners, ServerProcess server) {
      this.search = search;
      this.owners = owners;
      this.server = server;
      ledger = search.ledger;
      asOf = search.asOf;
      group = search.group;
      run = server.run();
      pass = run.replication().pass(ledger.indexId, asOf);
    }

    void start(Duration stall) {
      ifPassed(owner -> pass.confirm(group.id(), owner), stall, () -> open(stall));
    }

    private boolean isAllowed() {
      return run.equals(server.run()) && server.answers(ledger, group.id(), asOf);
    }

    private void open(Duration stall) {
      if (!isAllowed()) {
        return;
      }
      SimIndex.View view = run.index().open(group.id(), ledger.indexId, asOf.ranges(), pass);
      tally.add(HIDDEN, view.hidesAnEdit() ? 1 : 0);
      Runnable clear =
          () -> {
            if (isAllowed()) {
              ifPassed(
                  owner -> pass.clear(group.id(), owner, view.shown()),
                  Duration.ZERO,
                  () -> keep(view.listings()));
            }
          };
      after(stall, clear);
    }

    /** As an asker does. No simulated clock is 1% slower than the true one. */
    private void keep(List<Listing> hits) {
      long nanos = pass.earlyNanos();
      tally.add(EARLY, nanos > 0 ? 1 : 0);
      after(Duration.ofNanos(nanos + nanos / 100), () -> show(hits));
    }

    private void after(Duration delay, Runnable task) {
      if (delay.isPositive()) {
        cluster.world.after(delay, task);
      } else {
        task.run();
      }
    }

    private void show(List<Listing> hits) {
      if (!ledger.closed) {
        search.take(this, hits);
      }
    }

    /** In an event of its own, because a future would swallow the violation. */
    private void ifPassed(
        Function<Integer, CompletableFuture<Boolean>> test, Duration stall, Runnable next) {
      List<CompletableFuture<Boolean>> verdicts = owners.stream().map(test).toList();
      Runnable step =
          () -> {
            if (verdicts.stream().allMatch(CompletableFuture::join) && !ledger.closed) {
              next.run();
            }
          };
      var _ = Futures.all(verdicts).whenComplete((_, _) -> cluster.world.after(stall, step));
    }

    @Override
    public String toString() {
      return "a search from %s of shares %s of group %d at %s, map %d"
          .formatted(Attempt.millis(search.fromNanos), owners, group.id(), server, asOf.version());
    }
  }
}
