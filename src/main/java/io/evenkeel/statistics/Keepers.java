package io.evenkeel.statistics;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.tree.Succession;
import java.util.List;

/** The servers that keep published versions: the root, and those that would be the root next. */
final class Keepers {
  private static final int COUNT = 3;

  private Keepers() {}

  /** The root is first. */
  static List<ServerInfo> of(ClusterMap map) {
    return Succession.of(map).order(map.servers()).limit(COUNT).toList();
  }
}
