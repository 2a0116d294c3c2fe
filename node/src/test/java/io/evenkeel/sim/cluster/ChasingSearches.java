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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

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
    Group group = asOf.groupOf(Hashes.of(id.id));
    for (int owner : group.owners()) {
      int asked = cluster.random().nextInt(3) == 0 ? owner : cluster.any(group.members());
      ServerProcess server = cluster.at(asOf.server(asked));
      if (server.answers(ledger, group.id(), asOf)) {
        new Visit(ledger, asOf, group, List.of(owner), server).start(Duration.ZERO);
      }
    }
  }

  /**
   * Searches the id's group at one server: in one request, which can also show a delete, or in one
   * for each share. Now and then the search's thread stalls between its steps.
   */
  void searchAt(Ledger ledger, IdHistory id, ServerInfo member, ClusterMap asOf) {
    ServerProcess server = cluster.at(member);
    if (server.run() == null || !ledger.isCurrentIn(asOf)) {
      return;
    }
    Group group = asOf.groupOf(Hashes.of(id.id));
    Duration stall = cluster.random().nextInt(8) == 0 ? cluster.upTo(LONGEST_STALL) : Duration.ZERO;
    List<List<Integer>> requests =
        cluster.random().nextBoolean()
            ? List.of(group.owners())
            : group.owners().stream().map(List::of).toList();
    requests.forEach(owners -> new Visit(ledger, asOf, group, owners, server).start(stall));
  }

  private final class Visit {
    private final Ledger ledger;
    private final ClusterMap asOf;
    private final Group group;
    private final List<Integer> owners;
    private final ServerProcess server;
    private final SimServer run;
    private final ShareGuard.Pass pass;
    private final long cameNanos = cluster.world.nowNanos();
    private final List<Floor> floors;

    Visit(Ledger ledger, ClusterMap asOf, Group group, List<Integer> owners, ServerProcess server) {
      this.ledger = ledger;
      this.asOf = asOf;
      this.group = group;
      this.owners = owners;
      this.server = server;
      run = server.run();
      pass = run.replication().pass(ledger.indexId, asOf);
      floors =
          ledger.inGroup(group.id(), asOf.ranges()).stream()
              .map(id -> new Floor(id, id.floor(), id.mayBeNew()))
              .toList();
    }

    void start(Duration stall) {
      ifPassed(owner -> pass.confirm(group.id(), owner), stall, () -> search(stall));
    }

    private boolean isAllowed() {
      return run.equals(server.run()) && server.answers(ledger, group.id(), asOf);
    }

    private void search(Duration stall) {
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
      for (Floor floor : ledger.closed ? List.<Floor>of() : floors) {
        Listing hit =
            hits.stream()
                .filter(each -> each.id().equals(floor.id.id))
                .filter(each -> owners.contains(each.owner().at(group.generation())))
                .findAny()
                .orElse(null);
        if (hit != null || (owners.equals(group.owners()) && !floor.mayBeNew)) {
          floor.id.found(hit, floor.number, this);
          tally.count(HITS);
        }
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
      return "a search from %s of shares %s of %s at %s, map %d"
          .formatted(Attempt.millis(cameNanos), owners, group, server, asOf.version());
    }
  }
}
