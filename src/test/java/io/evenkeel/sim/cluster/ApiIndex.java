package io.evenkeel.sim.cluster;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

  void check() {
    byId.values().forEach(RaceHistory::check);
  }
}
