package io.evenkeel.rest.snapshot;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.runtime.Lists;
import io.evenkeel.snapshot.IndexId;
import io.evenkeel.snapshot.Log;
import io.evenkeel.snapshot.Stretch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * The definitions that indexes have had since the log's last round. With them, a round that was
 * held up is stored as several, so that each moment gets the definitions of its time. Thread-safe.
 */
final class Definitions {
  private static final int MOST_KEPT = 1_000;

  /** These have every change that was acknowledged by that time. */
  private record Seen(long nanos, Map<IndexId, String> byIndex) {}

  private final List<Seen> seen = new ArrayList<>();

  synchronized void note(long askedNanos, ClusterMap latest) {
    Map<IndexId, String> byIndex =
        latest.indexes().stream().collect(Collectors.toMap(IndexId::of, IndexInfo::definition));
    if (seen.size() == MOST_KEPT || (!seen.isEmpty() && seen.getLast().byIndex.equals(byIndex))) {
      seen.removeLast();
    }
    seen.add(new Seen(askedNanos, byIndex));
  }

  synchronized void forgetBefore(long nanos) {
    seen.removeIf(each -> each.nanos - nanos < 0);
  }

  /**
   * Cuts a round that has just been shipped wherever a definition changed. The first piece has all
   * the writes. Times are counted back from the leaders' own, so the router's clock plays no part.
   */
  synchronized List<Log.Round> cut(List<Log.Part> round, long nowNanos) {
    OptionalLong leadersMillis =
        round.stream()
            .flatMap(part -> part.stretches().stream())
            .filter(stretch -> !stretch.isLast())
            .mapToLong(Stretch::throughMillis)
            .max();
    var rounds = new ArrayList<Log.Round>();
    List<Log.Part> rest = round;
    for (Seen each : seen) {
      if (leadersMillis.isPresent() && round.stream().anyMatch(part -> differs(part, each))) {
        long millis =
            leadersMillis.getAsLong() - TimeUnit.NANOSECONDS.toMillis(nowNanos - each.nanos) - 1;
        rounds.add(new Log.Round(Lists.map(rest, part -> asOf(part, each, millis))));
        rest = Lists.map(round, Log.Part::withoutWrites);
      }
    }
    rounds.add(new Log.Round(rest));
    return rounds;
  }

  private static boolean differs(Log.Part part, Seen seen) {
    return !part.definition().equals(seen.byIndex.getOrDefault(part.index(), part.definition()));
  }

  private static Log.Part asOf(Log.Part part, Seen seen, long millis) {
    return part.isLast() && !seen.byIndex.containsKey(part.index())
        ? part
        : part.until(millis, seen.byIndex.getOrDefault(part.index(), part.definition()));
  }
}
