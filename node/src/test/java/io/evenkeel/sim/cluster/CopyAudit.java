package io.evenkeel.sim.cluster;

import io.evenkeel.index.Edition;
import io.evenkeel.index.HeldListings;
import io.evenkeel.index.ServerIndexes;
import io.evenkeel.index.segment.Identity;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.store.Listing;
import io.evenkeel.store.RecordReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Compares servers' search indexes with their record stores, listing by listing. That includes the
 * standby listings, which no client sees until their owner fails.
 */
final class CopyAudit {
  static final String COMPARED = "copies compared with their stores";

  private record Version(String id, long seqNo, long stamp) {}

  private final SimCluster cluster;
  private final Tally tally;
  private final Edition edition;

  CopyAudit(SimCluster cluster, Tally tally, long indexId) {
    this.cluster = cluster;
    this.tally = tally;
    edition = new Edition(indexId, 0);
  }

  /** How many groups the server's index has reconciled. */
  int readyGroups(ServerProcess server) {
    return measure(server, held -> held.positions().size());
  }

  int segments(ServerProcess server) {
    return measure(server, held -> held.segments().size());
  }

  private int measure(ServerProcess server, ToIntFunction<HeldListings> measure) {
    int[] result = {0};
    readHeld(server, held -> result[0] = measure.applyAsInt(held));
    return result[0];
  }

  /** Checks each group of which the index says that it has all that the store has. */
  void check(ServerProcess server) {
    var _ = checkedCopies(server);
  }

  /** For a cluster at rest. Every member's copy must come to be checked, and all must be equal. */
  void awaitAgreement() {
    cluster.await(
        () -> unequalGroups().isEmpty(),
        SeededRun.RECOVERY_LIMIT,
        () -> "copies differ, or are not indexed, in groups " + unequalGroups());
  }

  private List<Integer> unequalGroups() {
    ClusterMap map = cluster.map();
    Map<ServerProcess, Map<Integer, Set<Version>>> copies = new HashMap<>();
    cluster.servers.forEach(server -> copies.put(server, checkedCopies(server)));
    List<Integer> unequal = new ArrayList<>();
    for (Group group : map.groups()) {
      Set<Set<Version>> forms = new HashSet<>();
      group
          .members()
          .forEach(id -> forms.add(copies.get(cluster.at(map.server(id))).get(group.id())));
      if (forms.size() > 1 || forms.contains(null)) {
        unequal.add(group.id());
      }
    }
    return unequal;
  }

  private Map<Integer, Set<Version>> checkedCopies(ServerProcess server) {
    Map<Integer, Set<Version>> checked = new HashMap<>();
    ClusterMap map = server.maps.current();
    readHeld(
        server,
        held -> {
          Map<Integer, List<Version>> indexed = byGroup(held, map);
          for (Group group : map.groupsOf(server.run().self().server())) {
            int id = group.id();
            try (var scan = server.run().store().scan(id, edition.indexId())) {
              if (group.inSync().contains(server.run().self())
                  && scan.depth() == map.ranges().depth(id)
                  && scan.position() == held.positions().getOrDefault(id, -1L)) {
                checked.put(id, stored(scan));
                compare(
                    server + "'s index of group " + id,
                    indexed.getOrDefault(id, List.of()),
                    checked.get(id));
              }
            }
          }
        });
    return checked;
  }

  private void compare(String what, List<Version> indexed, Set<Version> stored) {
    Set<Version> hidden = new HashSet<>(stored);
    List<Version> extra = indexed.stream().filter(version -> !hidden.remove(version)).toList();
    Violation.unless(
        hidden.isEmpty() && extra.isEmpty(),
        () ->
            "%s differs from its store: it lacks %s, and has besides %s"
                .formatted(what, hidden, extra));
    tally.count(COMPARED);
  }

  private void readHeld(ServerProcess server, Consumer<HeldListings> reading) {
    if (server.run() != null) {
      ServerIndexes indexes = cluster.whole.indexesOf(server);
      server
          .node
          .threads()
          .within(() -> indexes.readHeld(List.of(edition), held -> held.values().forEach(reading)));
    }
  }

  private static Map<Integer, List<Version>> byGroup(HeldListings held, ClusterMap map) {
    Map<Integer, List<Version>> groups = new HashMap<>();
    var buffer = new BytesRefBuilder();
    for (LiveSegment live : held.segments()) {
      var segment = live.segment();
      live.forEachLive(
          slot ->
              groups
                  .computeIfAbsent(
                      map.groupOf(segment.hash(slot, buffer)).id(), _ -> new ArrayList<>())
                  .add(
                      new Version(
                          segment.id(slot, buffer).utf8ToString(),
                          segment.seqNo(slot),
                          segment.stamp(slot))));
    }
    return groups;
  }

  private static Set<Version> stored(RecordReader.Scan scan) {
    Set<Version> stored = new HashSet<>();
    for (Listing each = scan.next(); each != null; each = scan.next()) {
      if (!each.deleted()) {
        stored.add(new Version(each.id(), each.seqNo(), Identity.stamp(each)));
      }
    }
    return stored;
  }
}
