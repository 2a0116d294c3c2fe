package io.evenkeel.server;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.config.NodeConfig;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.MapFollower;
import io.evenkeel.map.MapMerger;
import io.evenkeel.map.Replica;
import io.evenkeel.net.NettyNetwork;
import io.evenkeel.replication.PeerMessage.AskCommit;
import io.evenkeel.rescue.DamagedStore;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.ThreadLoop;
import io.evenkeel.store.GroupState;
import io.evenkeel.store.LogPoint;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes room for a server that has none to read its damaged store back, or to take new copies
 * beside it. It deletes that store once other servers have confirmed that they hold all its groups.
 */
final class Clearing {
  private static final Logger LOG = LoggerFactory.getLogger(Clearing.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final String name;
  private final Calls calls;
  private final ClusterMap map;

  private Clearing(String name, Calls calls, ClusterMap map) {
    this.name = name;
    this.calls = calls;
    this.map = map;
  }

  /** Blocks, and meanwhile uses the server's address. */
  static void attempt(ClusterConfig cluster, NodeConfig node, Runnable freeAddress)
      throws IOException {
    List<DamagedStore> stores =
        DamagedStore.beside(
            ServerNode.records(node),
            cluster.clusterId(),
            node.name(),
            node.data().toFile().getUsableSpace());
    if (stores.isEmpty()) {
      return;
    }
    freeAddress.run();
    try (NettyNetwork network = NettyNetwork.open(cluster, node);
        var loop = new ThreadLoop("clearing")) {
      var calls = new Calls(network, loop);
      ClusterMap map =
          MapFollower.start(cluster, loop, network)
              .atLeast(1)
              .completeOnTimeout(ClusterMap.EMPTY, TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
              .join();
      for (DamagedStore store : stores) {
        new Clearing(node.name(), calls, map).deleteIfSpare(store);
      }
    }
  }

  /** A map that covers the store's has every epoch in which this server took a write. */
  private void deleteIfSpare(DamagedStore store) throws IOException {
    if (MapMerger.covers(map, store.map())
        && store.states().entrySet().stream()
            .allMatch(each -> isHeldElsewhere(each.getKey(), each.getValue()))) {
      LOG.warn("Deleting {} to make room, since other servers have all its groups", store.path());
      store.delete();
    } else {
      LOG.error(
          "{} is kept, since other servers may lack some of it. Start them, or free as much disk as"
              + " it takes",
          store.path());
    }
  }

  private boolean isHeldElsewhere(int id, GroupState state) {
    return id < map.groups().size()
        && map.ranges().heirsOf(id, state.depth()).stream()
            .allMatch(heir -> isHeldElsewhere(map.group(heir), state.applied()));
  }

  private boolean isHeldElsewhere(Group group, LogPoint applied) {
    List<Replica> others =
        group.inSync().stream()
            .filter(run -> !map.server(run.server()).name().equals(name))
            .toList();
    return others.size() >= Math.clamp(group.members().size() - 1, 1, 2)
        && others.stream().allMatch(run -> hasCommitted(run, group.id(), applied));
  }

  private boolean hasCommitted(Replica run, int group, LogPoint point) {
    return calls
        .call(
            map.server(run.server()).address(),
            new AskCommit(group, map.ranges().depth(group), run.bootId()),
            TIMEOUT)
        .handle(
            (known, _) ->
                known != null && known.point() != null && known.point().compareTo(point) >= 0)
        .join();
  }
}
