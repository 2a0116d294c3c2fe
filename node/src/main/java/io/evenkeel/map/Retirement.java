package io.evenkeel.map;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Says when a {@linkplain Health#retired retired} server is to be declared lost. Until then the
 * feature level waits for it, and so do coordinators that have restarted. The leading coordinator
 * keeps one, on its loop.
 */
public final class Retirement {
  /** For so long every group must have been whole without the server. */
  public static final Duration LENGTH = Duration.ofSeconds(30);

  private final Map<Replica, Long> sinceNanos = new HashMap<>();

  /**
   * The servers whose time is up.
   *
   * @param unheard the servers that have yet to show that they know no later map. If a retired
   *     server has returned in such a map, those that gave it a copy know, so they are waited for
   */
  public List<Integer> ended(ClusterMap map, List<ServerInfo> unheard, long nowNanos) {
    List<Integer> retired = Health.retired(map);
    if (retired.isEmpty()
        || !unheard.stream().map(ServerInfo::id).allMatch(retired::contains)
        || Health.of(map, 0).status() != Health.Status.GREEN) {
      sinceNanos.clear();
      return List.of();
    }
    List<Replica> runs = retired.stream().map(id -> map.server(id).replica()).toList();
    sinceNanos.keySet().retainAll(runs);
    return runs.stream()
        .filter(
            run -> nowNanos - sinceNanos.computeIfAbsent(run, _ -> nowNanos) >= LENGTH.toNanos())
        .map(Replica::server)
        .toList();
  }
}
