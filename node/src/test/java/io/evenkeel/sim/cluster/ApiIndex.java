package io.evenkeel.sim.cluster;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The histories of one index's ids. It is closed when the index is about to be deleted. */
final class ApiIndex {
  static final String DEFINITION =
      """
      {"mappings": {"properties": {
        "kind": {"type": "keyword"}, "key": {"type": "keyword"}, "tag": {"type": "keyword"},
        "number": {"type": "long"}, "base": {"type": "long"}, "title": {"type": "text"}}}}
      """;

  /** Titles are made of these. */
  static final List<String> WORDS = List.of("nurse", "driver", "remote", "senior");

  final String name;

  /** The few ids on which writers race. */
  final List<RaceHistory> contested;

  /** Enough other ids for the words to be tracked. */
  final List<RaceHistory> crowd;

  final Map<String, RaceHistory> byId = new LinkedHashMap<>();
  boolean open;

  ApiIndex(String name, int contested, int crowd) {
    this.name = name;
    this.contested = histories("contested", contested);
    this.crowd = histories("crowd", crowd);
  }

  private List<RaceHistory> histories(String kind, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> byId.computeIfAbsent(kind + "-" + i, RaceHistory::new))
        .toList();
  }

  /** Runs the cluster until the index exists, and returns its id. */
  long create(SimCluster cluster, Operator operator) {
    var id = new CompletableFuture<Long>();
    operator.createIndex(name, DEFINITION, id::complete);
    cluster.await(id::isDone, SeededRun.RECOVERY_LIMIT, () -> "no index");
    open = true;
    return id.join();
  }

  /** An id that no client has used. */
  RaceHistory newId() {
    return byId.computeIfAbsent("new-" + byId.size(), RaceHistory::new);
  }

  void check() {
    byId.values().forEach(RaceHistory::check);
  }
}
