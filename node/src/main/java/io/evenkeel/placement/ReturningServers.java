package io.evenkeel.placement;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.Replica;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The servers that have lately said that they are being {@linkplain Readmission readmitted}.
 * Placement treats them as if they were in sync already. Any thread may read.
 */
final class ReturningServers {
  /** Writes claim room on such a server, so they wait this long if it fails again. */
  static final Duration TRUSTED = Duration.ofSeconds(1);

  private record Word(Replica run, Loop.Timer lapse) {}

  private final Loop loop;
  private final Runnable onChange;
  private final Map<Integer, Word> byServer = new ConcurrentSkipListMap<>();

  ReturningServers(Loop loop, Runnable onChange) {
    this.loop = loop;
    this.onChange = onChange;
  }

  void heard(Replica run) {
    loop.requireInLoop();
    Word last = byServer.put(run.server(), new Word(run, loop.schedule(TRUSTED, () -> lapse(run))));
    if (last != null) {
      last.lapse.cancel();
    }
    if (last == null || !last.run.equals(run)) {
      onChange.run();
    }
  }

  private void lapse(Replica run) {
    byServer.remove(run.server());
    onChange.run();
  }

  boolean include(Replica run) {
    Word word = byServer.get(run.server());
    return word != null && word.run.equals(run);
  }

  /** The map as it will be once they have joined the groups whose listings they serve. */
  ClusterMap joined(ClusterMap map) {
    ClusterMap joined = map;
    for (Word word : byServer.values()) {
      joined = joined(joined, word.run);
    }
    return joined;
  }

  private static ClusterMap joined(ClusterMap map, Replica run) {
    if (run.server() >= map.servers().size() || !map.server(run.server()).replica().equals(run)) {
      return map;
    }
    var groups = new ArrayList<Group>(map.groups());
    groups.replaceAll(group -> group.awaits(run.server()) ? group.joinedBy(run) : group);
    if (groups.equals(map.groups())) {
      return map;
    }
    var servers = new ArrayList<ServerInfo>(map.servers());
    servers.set(run.server(), map.server(run.server()).withFilling(true));
    return map.withServers(servers).withGroups(groups);
  }
}
