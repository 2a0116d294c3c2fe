package io.evenkeel.sim.cluster;

import io.evenkeel.fanout.DirectAsks;
import io.evenkeel.index.Share;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.result.Hit;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.cluster.RaceHistory.Look;
import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Searches one group at a time, and takes each share from any member, as of any recent map. Routers
 * may do all that, but seldom do: they prefer owners, and mostly name the same map.
 */
final class ShareSearches {
  static final String WHOLE = "groups searched in full";

  private static final Duration SPREAD = Duration.ofMillis(300);
  private static final Plan NUMBERS =
      new Plan(
          Node.ALL,
          null,
          List.of(new SortKey.Numeric("number", false, false, -1)),
          List.of(),
          2_000,
          false,
          List.of());

  private final SimCluster cluster;
  private final Tally tally;
  private final ApiIndex index;
  private final long indexId;
  private final DirectAsks asks;

  /** The newest map, last, and those that servers may still keep. */
  private final List<ClusterMap> recent = new ArrayList<>();

  ShareSearches(SimCluster cluster, Tally tally, ApiIndex index, long indexId) {
    this.cluster = cluster;
    this.tally = tally;
    this.index = index;
    this.indexId = indexId;
    SimNode node = cluster.world.boot(new Address("searcher", 1));
    asks = new DirectAsks(node, node.calls());
    recent.add(cluster.map());
  }

  /** Searches the id's group. Its shares are asked for at once, or else at different moments. */
  void search(RaceHistory id, boolean atOnce) {
    ClusterMap asOf = anyRecentMap();
    Group group = asOf.groupOf(Hashes.of(id.id));
    var search = new Search(asOf, group);
    for (int owner : group.owners()) {
      cluster.world.after(atOnce ? Duration.ZERO : cluster.upTo(SPREAD), () -> search.ask(owner));
    }
  }

  /** Searches the id's group at one server, in one request. */
  void searchAt(RaceHistory id, ServerInfo server, ClusterMap asOf) {
    Group group = asOf.groupOf(Hashes.of(id.id));
    new Search(asOf, group).ask(server, group.owners());
  }

  ClusterMap anyRecentMap() {
    if (cluster.map().version() > recent.getLast().version()) {
      recent.add(cluster.map());
      cluster.world.after(MapSource.KEPT, recent::removeFirst);
    }
    return cluster.random().nextBoolean() ? recent.getLast() : cluster.any(recent);
  }

  private final class Search {
    private final ClusterMap asOf;
    private final Group group;
    private final long fromNanos = cluster.world.nowNanos();
    private final Map<String, Look> found = new HashMap<>();
    private final List<Look> answered = new ArrayList<>();
    private int sharesAnswered;

    Search(ClusterMap asOf, Group group) {
      this.asOf = asOf;
      this.group = group;
    }

    void ask(int owner) {
      int asked = cluster.random().nextInt(3) == 0 ? owner : cluster.any(group.members());
      ask(asOf.server(asked), List.of(owner));
    }

    void ask(ServerInfo server, List<Integer> owners) {
      List<Share> shares = owners.stream().map(owner -> new Share(group.id(), owner)).toList();
      long askedNanos = cluster.world.nowNanos();
      String what = shares + " from " + server.name() + " as of map " + asOf.version();
      // In an event of its own, because a future would swallow the violation.
      var reply = asks.ask(server.address(), shares, indexId, asOf.version(), NUMBERS);
      Runnable check =
          () -> reply.join().ifPresent(hits -> take(shares, hits, since(askedNanos, what)));
      var _ = reply.whenComplete((_, _) -> cluster.world.after(Duration.ZERO, check));
    }

    private void take(List<Share> shares, List<Hit> hits, Look look) {
      for (Hit hit : hits) {
        Look other = found.put(hit.id(), look);
        Violation.unless(other == null, () -> hit.id() + " is found twice: " + other + ", " + look);
        index.byId.get(hit.id()).counted((int) hit.sort().getFirst().number(), look);
      }
      answered.add(look);
      sharesAnswered += shares.size();
      if (sharesAnswered == group.owners().size()) {
        Look whole = since(fromNanos, answered.stream().map(Look::what).toList().toString());
        index.byId.values().stream()
            .filter(
                id ->
                    asOf.groupOf(Hashes.of(id.id)).id() == group.id() && !found.containsKey(id.id))
            .forEach(id -> id.absent(whole));
        tally.count(WHOLE);
      }
    }

    private Look since(long nanos, String what) {
      return new Look(what, true, nanos, cluster.world.nowNanos());
    }
  }
}
