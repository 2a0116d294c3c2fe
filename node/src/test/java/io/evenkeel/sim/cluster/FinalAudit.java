package io.evenkeel.sim.cluster;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.Ranges;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.SimServer;
import io.evenkeel.store.GroupImage;
import io.evenkeel.store.Listing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;

/** What must hold once a cluster has recovered: every id reads and writes, and all copies agree. */
final class FinalAudit {
  private static final Duration LIMIT = Duration.ofSeconds(60);

  /** Stands for the contents of a copy that has not followed the map. It never passes. */
  private static final List<String> YET_TO_SPLIT = List.of("it has yet to split");

  private final SimCluster cluster;
  private final Clients clients;
  private final Ledger ledger;

  FinalAudit(SimCluster cluster, Clients clients, Ledger ledger) {
    this.cluster = cluster;
    this.clients = clients;
    this.ledger = ledger;
  }

  void run() {
    cluster.await(
        () -> ledger.ids.stream().noneMatch(IdHistory::busy), LIMIT, () -> "a write has no reply");
    cluster.await(this::readsEverything, LIMIT, () -> "some id cannot be read");
    cluster.await(this::copiesAgree, LIMIT, () -> "the copies differ: " + differences());
    cluster.await(this::holdsOnlyLiveIndexes, LIMIT, () -> "a deleted index is still stored");
    List<Integer> floors = ledger.ids.stream().map(IdHistory::next).toList();
    cluster.await(() -> writesEverything(floors), LIMIT, () -> "some id cannot be written");
  }

  private boolean readsEverything() {
    var reply = clients.read(ledger, ledger.ids);
    cluster.await(reply::isDone, LIMIT, () -> "a read has no reply");
    return !reply.join().contains(ReadResult.UNCONFIRMED);
  }

  private boolean writesEverything(List<Integer> floors) {
    var unwritten = new ArrayList<IdHistory>();
    for (int i = 0; i < floors.size(); i++) {
      if (ledger.ids.get(i).floor() < floors.get(i)) {
        unwritten.add(ledger.ids.get(i));
      }
    }
    clients.overwrite(ledger, unwritten.stream().filter(id -> !id.busy()).toList());
    return unwritten.isEmpty();
  }

  private boolean holdsOnlyLiveIndexes() {
    ClusterMap map = cluster.map();
    for (Group group : map.groups()) {
      for (int server : group.inSyncServers()) {
        try (var image = new GroupImage(cluster.at(map.server(server)).run().store(), group.id())) {
          if (image.state().shares().keySet().stream().anyMatch(map::hasDeleted)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  private boolean copiesAgree() {
    return differences().isEmpty();
  }

  /** An entry may be on its way to being applied, so a difference counts only if it lasts. */
  private List<Object> differences() {
    ClusterMap map = cluster.map();
    var found = new ArrayList<Object>();
    for (Group group : map.groups()) {
      var copies = new LinkedHashSet<List<String>>();
      for (int server : group.inSyncServers()) {
        copies.add(contents(cluster.at(map.server(server)).run(), group));
      }
      if (copies.size() != 1 || copies.contains(YET_TO_SPLIT)) {
        found.add(copies);
      }
    }
    return found;
  }

  private List<String> contents(SimServer server, Group group) {
    var contents = new ArrayList<String>();
    var shares = new HashMap<Integer, Long>();
    try (var scan = server.store().scan(group.id(), ledger.indexId)) {
      for (Listing listing = scan.next(); listing != null; listing = scan.next()) {
        Listing stored = listing;
        Violation.unless(
            group.owners().contains(stored.owner().server())
                || (stored.deleted() && !stored.isOwnedTombstone()),
            () ->
                stored.id() + " is served by " + stored.owner() + ", which is no owner: " + group);
        Ranges ranges = cluster.map().ranges();
        boolean belongs = ranges.groupOf(stored.hash()) == group.id();
        if (!belongs
            && scan.depth() < ranges.depth(group.id())
            && ranges.atDepth(scan.depth()).groupOf(stored.hash()) == group.id()) {
          return YET_TO_SPLIT;
        }
        Violation.unless(belongs, () -> stored.id() + " does not belong in " + group);
        shares.merge(stored.owner().server(), 1L, Long::sum);
        contents.add(
            "%s v%d #%d %s"
                .formatted(stored.id(), stored.version(), stored.seqNo(), stored.owner()));
      }
    }
    try (var image = new GroupImage(server.store(), group.id())) {
      Violation.unless(
          shares.equals(image.state().shares().getOrDefault(ledger.indexId, Map.of())),
          () -> "the listings of " + group + " are " + shares + ", not as in " + image.state());
    }
    return contents;
  }
}
