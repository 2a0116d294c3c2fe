package io.evenkeel.sim.cluster;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.replication.Move;
import io.evenkeel.replication.SimServer;
import io.evenkeel.store.Listing;
import java.util.ArrayList;
import java.util.List;

/** A stand-in for placement: it empties leaving owners' shares, and moves others at random. */
final class Shuffler {
  private final SimCluster cluster;
  private final Tally tally;

  Shuffler(SimCluster cluster, Tally tally) {
    this.cluster = cluster;
    this.tally = tally;
  }

  /** Has each leader log one batch per group, moving any listing with the given chance. */
  void moveSome(double chance) {
    ClusterMap map = cluster.map();
    for (Group group : map.groups()) {
      if (!map.indexes().isEmpty() && (chance > 0 || !group.leavingOwners().isEmpty())) {
        SimServer leader = cluster.at(map.server(group.leader())).run();
        if (leader != null && !leader.node().isPaused()) {
          moveSome(leader, group, map.indexes(), chance);
        }
      }
    }
  }

  private void moveSome(SimServer run, Group group, List<IndexInfo> indexes, double chance) {
    int[] candidates = run.replication().candidates(group.id());
    if (candidates.length == 0) {
      return;
    }
    var moves = new ArrayList<Move>();
    for (IndexInfo index : indexes) {
      try (var scan = run.store().scan(group.id(), index.id())) {
        for (Listing listing = scan.next(); listing != null; listing = scan.next()) {
          boolean leaving = !group.members().contains(listing.owner().server());
          if (!listing.deleted() && (leaving || cluster.random().nextDouble() < chance)) {
            moves.add(
                new Move(
                    listing.indexId(),
                    listing.id(),
                    candidates[cluster.random().nextInt(candidates.length)]));
          }
        }
      }
    }
    if (!moves.isEmpty()) {
      var _ = run.replication().move(group.id(), moves).thenAccept(n -> tally.add(Tally.MOVED, n));
    }
  }
}
