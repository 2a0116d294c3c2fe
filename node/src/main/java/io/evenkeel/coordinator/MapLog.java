package io.evenkeel.coordinator;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.ServerInfo;
import java.util.List;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the leader's log what a version of the map changed. */
final class MapLog {
  private static final Logger LOG = LoggerFactory.getLogger(MapLog.class);

  private MapLog() {}

  static void describe(ClusterMap before, ClusterMap after) {
    if (!LOG.isInfoEnabled()) {
      return;
    }
    for (ServerInfo server : after.serversChangedSince(before)) {
      String state = server.state().name().toLowerCase(Locale.ROOT);
      LOG.info("Map {}: {} at {} is {}.", after.version(), server.name(), server.address(), state);
    }
    if (before.laidOut()) {
      for (Group group : after.groupsChangedSince(before)) {
        if (group.id() < before.groups().size()) {
          describe(before.group(group.id()), group, after);
        } else {
          LOG.info(
              "Map {}: group {} is split from group {}.",
              after.version(),
              group.id(),
              after.ranges().parentOf(group.id()));
        }
      }
    } else if (after.laidOut()) {
      LOG.info("Map {}: {} groups are laid out.", after.version(), after.groups().size());
    }
    for (IndexInfo index : before.indexes()) {
      if (after.index(index.id()) == null) {
        LOG.info("Map {}: index {} is deleted.", after.version(), index.name());
      }
    }
    for (IndexInfo index : after.indexes()) {
      if (!index.equals(before.index(index.id()))) {
        LOG.info(
            "Map {}: index {} has mapping version {}.",
            after.version(),
            index.name(),
            index.mappingVersion());
      }
    }
  }

  private static void describe(Group before, Group after, ClusterMap map) {
    if (!before.members().equals(after.members())) {
      LOG.info(
          "Map {}: group {} should be on {}.",
          map.version(),
          after.id(),
          names(map, after.members()));
    }
    if (before.epoch() != after.epoch()) {
      LOG.info(
          "Map {}: group {} is in sync on {}, led by {}.",
          map.version(),
          after.id(),
          names(map, after.inSyncServers()),
          map.server(after.leader()).name());
    }
  }

  private static List<String> names(ClusterMap map, List<Integer> servers) {
    return servers.stream().map(id -> map.server(id).name()).toList();
  }
}
