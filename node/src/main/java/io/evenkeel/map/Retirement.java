package io.evenkeel.map;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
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

  /** Below this feature level, the leading coordinator may be one that ends no retirement. */
  static final int SURE_LEVEL = 18;

  private final Duration leastDown;
  private final Map<Replica, Long> downSinceNanos = new HashMap<>();
  private final Map<Replica, Long> wholeSinceNanos = new HashMap<>();

  /**
   * Takes the time for which a server may be down before its groups are copied. One that had no
   * groups gets that too.
   */
  public Retirement(Duration grace) {
    leastDown = grace.plus(LENGTH);
  }

  /**
   * The servers whose time is up.
   *
   * @param unheard the servers that have yet to show that they know no later map. If a retired
   *     server has returned in such a map, those that gave it a copy know, so they are waited for
   */
  public List<Integer> ended(ClusterMap map, List<ServerInfo> unheard, long nowNanos) {
    List<Replica> down =
        map.servers().stream()
            .filter(each -> each.state() == ServerInfo.State.DOWN)
            .map(ServerInfo::replica)
            .toList();
    List<Integer> retired = Health.retired(map);
    boolean whole =
        !retired.isEmpty()
            && unheard.stream().map(ServerInfo::id).allMatch(retired::contains)
            && Health.of(map, 0).status() == Health.Status.GREEN;
    List<Replica> spare =
        whole ? retired.stream().map(id -> map.server(id).replica()).toList() : List.of();
    List<Replica> longDown = lasting(down, downSinceNanos, leastDown, nowNanos);
    return lasting(spare, wholeSinceNanos, LENGTH, nowNanos).stream()
        .filter(longDown::contains)
        .map(Replica::server)
        .toList();
  }

  /** Those of the runs that have been given in every call for that long. */
  private static List<Replica> lasting(
      List<Replica> runs, Map<Replica, Long> sinceNanos, Duration time, long nowNanos) {
    sinceNanos.keySet().retainAll(new HashSet<>(runs));
    return runs.stream()
        .filter(run -> nowNanos - sinceNanos.computeIfAbsent(run, _ -> nowNanos) >= time.toNanos())
        .toList();
  }
}
