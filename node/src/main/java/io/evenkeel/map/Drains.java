package io.evenkeel.map;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A drain cannot be cancelled, so it starts only if running machines can take the groups. */
public final class Drains {
  /** Below this feature level the coordinators count machines that are down, so routers check. */
  static final int CHECKED_LEVEL = 18;

  private Drains() {}

  /** Why that server cannot be drained until others run, if it cannot. */
  public static Optional<String> lackOfTakers(ClusterMap map, int server, int groupSize) {
    List<ServerInfo> others =
        map.servers().stream().filter(each -> each.id() != server && stays(each)).toList();
    long needed = Math.min(machines(others.stream()), groupSize);
    if (!stays(map.server(server))
        || machines(others.stream().filter(ServerInfo::live)) >= needed) {
      return Optional.empty();
    }
    List<String> down = others.stream().filter(each -> !each.live()).map(ServerInfo::name).toList();
    return Optional.of(
        "draining %s would leave fewer than %d running machines; start %s or add a server first"
            .formatted(map.server(server).name(), needed, Health.names(down)));
  }

  private static boolean stays(ServerInfo server) {
    return server.state() == ServerInfo.State.UP || server.state() == ServerInfo.State.DOWN;
  }

  private static long machines(Stream<ServerInfo> servers) {
    return servers.map(ServerInfo::machine).distinct().count();
  }
}
