package io.evenkeel.placement;

import io.evenkeel.index.Edition;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.placement.steering.Tally;
import io.evenkeel.runtime.SharedCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Tells a router's health whether the words of redefined indexes are level yet. No write claimed
 * room for them before the switch, so each edition is in doubt until one whole count has found its
 * words level, or as level as they can be. Claims keep them so from then on. Thread-safe.
 */
public final class RedefinedWords {
  private static final double PROMISED_RATIO = 1.3;
  private static final int NAMES_SHOWN = 10;
  private static final long PATIENCE_SECONDS = 3;

  private final SharedCall<Balance> reports;
  private final Set<Edition> seenLevel = ConcurrentHashMap.newKeySet();

  public RedefinedWords(BalanceClient client) {
    reports = new SharedCall<>(() -> client.balance(Tally.TRACKED_WORDS));
  }

  /** A problem for each index of the map that is in doubt. It asks only then, and never fails. */
  public CompletableFuture<List<String>> problems(ClusterMap map) {
    seenLevel.removeIf(edition -> edition.hasEnded(map));
    List<IndexInfo> doubtful = map.indexes().stream().filter(this::isInDoubt).toList();
    if (doubtful.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    return reports
        .get()
        .thenApply(report -> judge(map, doubtful, report))
        .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
        .exceptionally(_ -> uncounted(doubtful));
  }

  private boolean isInDoubt(IndexInfo index) {
    Edition edition = Edition.searched(index);
    return edition.number() > 0 && !seenLevel.contains(edition);
  }

  private List<String> judge(ClusterMap map, List<IndexInfo> doubtful, Balance report) {
    if (map.servers().stream()
        .filter(ServerInfo::live)
        .anyMatch(server -> report.missing().contains(server.name()))) {
      return uncounted(doubtful);
    }
    var problems = new ArrayList<String>();
    for (IndexInfo index : doubtful) {
      String over =
          report.words().stream()
              .filter(word -> word.index().equals(index.name()) && word.ratio() > PROMISED_RATIO)
              .filter(word -> !word.nearItsBest())
              .map(Balance.Word::word)
              .limit(NAMES_SHOWN)
              .collect(Collectors.joining(", "));
      if (over.isEmpty()) {
        seenLevel.add(Edition.searched(index));
      } else {
        problems.add(
            "The index [%s] was redefined, and moves have yet to level these of its words: %s."
                .formatted(index.name(), over));
      }
    }
    return problems;
  }

  private static List<String> uncounted(List<IndexInfo> doubtful) {
    return doubtful.stream()
        .map(
            index ->
                "The index [%s] was redefined, and its words have yet to be counted. They may be uneven."
                    .formatted(index.name()))
        .toList();
  }
}
