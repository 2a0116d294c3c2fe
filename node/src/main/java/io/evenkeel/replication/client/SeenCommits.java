package io.evenkeel.replication.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.CatalogHistory;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.LogPosition;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Probe;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * How far each range of hashes had committed when it last acknowledged a write to this router. The
 * coordinators ask before a group restarts, since what they know themselves is some seconds old. An
 * older map makes it forget nothing, since the map can be put back too. The other side of a fork
 * does, since its logs have other entries in the same places. Confined to the loop.
 */
final class SeenCommits {
  private record Range(long founding, int group, int depth) {}

  private final Loop loop;
  private final MapSource maps;
  private final Runnable onFork;
  private final Map<Range, LogPosition> seen = new LinkedHashMap<>();
  private ClusterMap followed = ClusterMap.EMPTY;

  SeenCommits(Loop loop, Calls calls, MapSource maps, Runnable onFork) {
    this.onFork = onFork;
    this.loop = loop;
    this.maps = maps;
    calls.serve(Probe.AskCommits.class, loop, ask -> completedFuture(answer(ask)));
    maps.subscribe(loop, this::follow);
  }

  private void follow(ClusterMap map) {
    if (!Objects.equals(CatalogHistory.endOf(followed), CatalogHistory.endOf(map))
        && CatalogHistory.haveForked(followed, map)) {
      seen.clear();
      onFork.run();
    }
    followed = map;
  }

  void note(LogPosition commit, int depth) {
    loop.requireInLoop();
    var range = new Range(maps.current().lineage().founding(), commit.group(), depth);
    seen.merge(range, commit, LogPosition::orLater);
  }

  /** Both halves of a group go on with its log, so their positions compare with the whole's. */
  private Probe.Seen answer(Probe.AskCommits ask) {
    Set<Integer> asked = Set.copyOf(ask.groups());
    var furthest = new TreeMap<Integer, LogPosition>();
    seen.forEach(
        (range, commit) -> {
          for (int heir : ask.ranges().heirsOf(range.group, range.depth)) {
            if (range.founding == ask.founding() && asked.contains(heir)) {
              furthest.merge(heir, commit.of(heir, commit.groupEpoch()), LogPosition::orLater);
            }
          }
        });
    return new Probe.Seen(List.copyOf(furthest.values()));
  }
}
