package io.evenkeel.sim.cluster;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.store.Listing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Searches as the share protocol allows them, at their most awkward: each share of a group is
 * answered at another moment, by any server whose guard permits it. A server that is cut off or
 * whose loop is paused is asked too, since a client and a search thread may still reach it.
 */
final class Searches {
  /** The promised 2 seconds, as the slowest simulated clock counts them. */
  static final long VISIBILITY_NANOS = Duration.ofMillis(2_015).toNanos();

  private static final Duration LONGEST_SHARE_DELAY = Duration.ofMillis(1_500);

  private final SimCluster cluster;
  private final Tally tally;
  private int turn;

  Searches(SimCluster cluster, Tally tally) {
    this.cluster = cluster;
    this.tally = tally;
  }

  /** Searches one group, as of a random router's map or one that is many versions older. */
  void search(Ledger ledger) {
    long version = cluster.any(cluster.routers).maps.current().version();
    int behind = cluster.random().nextInt(4) == 0 ? cluster.random().nextInt(30) : 0;
    ClusterMap map = cluster.maps.atMost(Math.max(0, version - behind));
    if (ledger.isCurrentIn(map)) {
      var search = new Search(ledger, map, cluster.any(map.groups()));
      for (int owner : search.group.owners()) {
        cluster.world.after(cluster.upTo(LONGEST_SHARE_DELAY), () -> search.answerShare(owner));
      }
    }
  }

  /** Checks one server's index of one group, taking each pair in turn. It runs after each event. */
  void checkNextIndex(Ledger... ledgers) {
    turn++;
    ServerProcess server = cluster.servers.get(turn % cluster.servers.size());
    ClusterMap map = server.maps.current();
    int groups = Math.max(1, map.groups().size());
    Ledger ledger = ledgers[turn / cluster.servers.size() / groups % ledgers.length];
    int group = turn / cluster.servers.size() % groups;
    List<Listing> listings = answer(server, ledger, group, map);
    if (listings != null) {
      long dueNanos = cluster.world.nowNanos() - VISIBILITY_NANOS;
      for (IdHistory id : ledger.inGroup(group, map.ranges())) {
        id.searched(find(listings, id.id), dueNanos, server);
      }
    }
  }

  private static @Nullable Listing find(List<Listing> listings, String id) {
    for (Listing listing : listings) {
      if (listing.id().equals(id)) {
        return listing;
      }
    }
    return null;
  }

  private static @Nullable List<Listing> answer(
      ServerProcess server, Ledger ledger, int group, ClusterMap map) {
    return server.answers(ledger, group, map)
        ? server.run().index().searchable(group, ledger.indexId, map.ranges())
        : null;
  }

  private final class Search {
    private final Ledger ledger;
    private final ClusterMap map;
    private final Group group;
    private final long dueNanos = cluster.world.nowNanos() - VISIBILITY_NANOS;
    private final Map<String, Listing> hits = new HashMap<>();
    private final List<String> answers = new ArrayList<>();

    Search(Ledger ledger, ClusterMap map, Group group) {
      this.ledger = ledger;
      this.map = map;
      this.group = group;
    }

    void answerShare(int owner) {
      var candidates = new ArrayList<>(cluster.servers);
      Collections.shuffle(candidates, cluster.random());
      for (ServerProcess server : candidates) {
        List<Listing> listings = answer(server, ledger, group.id(), map);
        if (listings != null) {
          answers.add("share " + owner + " from " + server);
          listings.stream()
              .filter(listing -> listing.owner().at(group.generation()) == owner)
              .forEach(this::hit);
          finishIfComplete();
          return;
        }
      }
      tally.count("shares missing");
    }

    private void hit(Listing listing) {
      Listing twin = hits.put(listing.id(), listing);
      Violation.unless(
          twin == null,
          () ->
              "%s shows %s twice: %s, %s"
                  .formatted(this, listing.id(), twin.owner(), listing.owner()));
    }

    private void finishIfComplete() {
      if (answers.size() == group.owners().size()) {
        ledger
            .inGroup(group.id(), map.ranges())
            .forEach(id -> id.searched(hits.get(id.id), dueNanos, this));
        tally.count(Tally.SEARCHED);
      }
    }

    @Override
    public String toString() {
      return "a search of " + group + " at map " + map.version() + " " + answers;
    }
  }
}
