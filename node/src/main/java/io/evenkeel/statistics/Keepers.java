package io.evenkeel.statistics;

import io.evenkeel.map.MapSource;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.map.ShapeCache;
import io.evenkeel.runtime.Address;
import io.evenkeel.tree.Succession;
import java.util.List;

/**
 * The servers that keep published versions: the root, and those that would be the root next.
 * Thread-safe.
 */
final class Keepers {
  private static final int COUNT = 3;

  private final MapSource maps;
  private final ShapeCache<List<ServerInfo>> first =
      new ShapeCache<>(map -> Succession.of(map).order(map.servers()).limit(COUNT).toList());

  Keepers(MapSource maps) {
    this.maps = maps;
  }

  /** The root is first. */
  List<ServerInfo> now() {
    return first.in(maps.current());
  }

  /** Whether that server is one. */
  boolean include(Address server) {
    return now().stream().anyMatch(each -> each.address().equals(server));
  }

  /** Those but that one. */
  List<ServerInfo> besides(Address server) {
    return now().stream().filter(each -> !each.address().equals(server)).toList();
  }

  int featureLevel() {
    return maps.current().featureLevel();
  }
}
