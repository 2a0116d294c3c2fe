package io.evenkeel.search;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Cuts waits short when the map shows that a server is away. Thread-safe. */
final class AbsenceWatch {
  private static final Duration CHECK_PERIOD = Duration.ofMillis(100);

  private final Loop loop;
  private final MapSource maps;

  // Confined to the loop.
  private long asOfVersion = -1;
  private boolean away;

  AbsenceWatch(Loop loop, MapSource maps) {
    this.loop = loop;
    this.maps = maps;
  }

  void completeOnceAServerIsAway(CompletableFuture<Void> wait) {
    loop.schedule(
        CHECK_PERIOD,
        () -> {
          if (wait.isDone() || isAServerAway(maps.current())) {
            wait.complete(null);
          } else {
            completeOnceAServerIsAway(wait);
          }
        });
  }

  /** Many may be waiting, so the groups are read once for each version. */
  private boolean isAServerAway(ClusterMap map) {
    if (map.version() != asOfVersion) {
      asOfVersion = map.version();
      away =
          map.servers().stream().anyMatch(ServerInfo::fillsNow)
              || !map.groups().stream().allMatch(map::allMembersServe);
    }
    return away;
  }
}
