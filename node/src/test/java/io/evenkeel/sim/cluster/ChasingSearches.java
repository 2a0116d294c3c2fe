package io.evenkeel.sim.cluster;

import static java.util.stream.Collectors.toMap;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.replication.ShareGuard;
import io.evenkeel.replication.SimIndex;
import io.evenkeel.store.Listing;
import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Searches a group's shares at owners and covers while a write is under way, asking each guard as a
 * server does. A hit counts as a read, so nothing that begins later may show an older version.
 */
final class ChasingSearches {
  static final String HITS = "hits checked as reads";

  private static final int SEARCHES = 8;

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

  private void search(Ledger ledger, IdHistory id) {
    long version = cluster.any(cluster.routers).maps.current().version();
    ClusterMap asOf = cluster.maps.atMost(Math.max(0, version - cluster.random().nextInt(2)));
    if (!id.busy() || !ledger.isCurrentIn(asOf)) {
      return;
    }
    Group group = asOf.groupOf(Hashes.of(id.id));
    for (int owner : group.owners()) {
      int asked = cluster.random().nextInt(3) == 0 ? owner : cluster.any(group.members());
      ServerProcess server = cluster.at(asOf.server(asked));
      if (server.answers(ledger, group.id(), asOf)) {
        new Visit(ledger, asOf, group, owner, server).start();
      }
    }
  }

  private final class Visit {
    private final Ledger ledger;
    private final ClusterMap asOf;
    private final Group group;
    private final int owner;
    private final ServerProcess server;
    private final ShareGuard.Pass pass;
    private final Map<String, Integer> floors;

    Visit(Ledger ledger, ClusterMap asOf, Group group, int owner, ServerProcess server) {
      this.ledger = ledger;
      this.asOf = asOf;
      this.group = group;
      this.owner = owner;
      this.server = server;
      pass = server.run().replication().pass(ledger.indexId, asOf);
      floors = ids().stream().collect(toMap(each -> each.id, IdHistory::floor));
    }

    private List<IdHistory> ids() {
      return ledger.inGroup(group.id(), asOf.ranges());
    }

    void start() {
      ifPassed(pass.confirm(group.id(), owner), this::search);
    }

    private void search() {
      if (server.answers(ledger, group.id(), asOf)) {
        SimIndex.View view =
            server.run().index().open(group.id(), ledger.indexId, asOf.ranges(), pass);
        ifPassed(pass.clear(group.id(), owner, view.shown()), () -> keep(view.listings()));
      }
    }

    /** As an asker does. No simulated clock is 1% slower than the true one. */
    private void keep(List<Listing> hits) {
      long nanos = pass.earlyNanos();
      if (nanos <= 0) {
        show(hits);
      } else {
        cluster.world.after(Duration.ofNanos(nanos + nanos / 100), () -> show(hits));
      }
    }

    private void show(List<Listing> hits) {
      for (Listing hit : hits) {
        if (!ledger.closed && hit.owner().at(group.generation()) == owner) {
          for (IdHistory id : ids()) {
            if (id.id.equals(hit.id())) {
              id.found(hit, floors.get(id.id), this);
              tally.count(HITS);
            }
          }
        }
      }
    }

    /** In an event of its own, because a future would swallow the violation. */
    private void ifPassed(CompletableFuture<Boolean> verdict, Runnable next) {
      Runnable step =
          () -> {
            if (verdict.join() && !ledger.closed) {
              next.run();
            }
          };
      var _ = verdict.whenComplete((_, _) -> cluster.world.after(Duration.ZERO, step));
    }

    @Override
    public String toString() {
      return "a search of share %d of %s at %s, map %d"
          .formatted(owner, group, server, asOf.version());
    }
  }
}
