package io.evenkeel.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.replication.SimServer;
import io.evenkeel.store.Listing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Who serves which listing at one instant, from the leaders' record stores and not from placement's
 * counts.
 */
final class WordAudit {
  static final String AUDITED = "tracked words audited";

  private static final double PROMISED_RATIO = 1.3;
  private static final int LEAST_TRACKED_MEAN = 32;

  record Served(String id, int server, String source) {
    boolean has(String word) {
      return source.contains(word);
    }
  }

  final List<Served> listings = new ArrayList<>();
  final List<Integer> servers;

  WordAudit(SimCluster cluster, String indexName) {
    ClusterMap map = cluster.map();
    servers =
        map.servers().stream()
            .filter(server -> server.state() == ServerInfo.State.UP)
            .map(ServerInfo::id)
            .toList();
    for (IndexInfo index : map.indexes()) {
      for (Group group : map.groups()) {
        SimServer leader = cluster.at(map.server(group.leader())).run();
        if (leader != null && index.name().equals(indexName)) {
          read(leader, group, index);
        }
      }
    }
  }

  private void read(SimServer leader, Group group, IndexInfo index) {
    try (var scan = leader.store().scan(group.id(), index.id())) {
      for (Listing each = scan.next(); each != null; each = scan.next()) {
        if (!each.deleted()) {
          listings.add(
              new Served(
                  each.id(),
                  each.owner().at(group.generation()),
                  new String(each.source(), UTF_8)));
        }
      }
    }
  }

  /** For a healthy cluster. It excuses no word. */
  void check(Tally tally) {
    for (String word : ApiIndex.WORDS) {
      List<Integer> holders =
          listings.stream().filter(each -> each.has(word)).map(Served::server).toList();
      List<Integer> counts =
          servers.stream().map(id -> Collections.frequency(holders, id)).toList();
      double mean = (double) holders.size() / servers.size();
      if (mean >= LEAST_TRACKED_MEAN) {
        Violation.unless(
            Collections.max(counts) <= PROMISED_RATIO * mean,
            () -> "a word is above 1.3x: %s has %s on servers %s".formatted(word, counts, servers));
        tally.count(AUDITED);
      }
    }
  }
}
