package io.evenkeel.router;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.config.NodeConfig;
import io.evenkeel.fanout.Relay;
import io.evenkeel.map.MapFollower;
import io.evenkeel.net.NettyNetwork;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.ThreadLoop;
import java.io.IOException;
import java.nio.file.Files;

/** A relay that is a process of its own. Like a router, it holds nothing that matters. */
public record RelayNode(NettyNetwork network, ThreadLoop loop) implements AutoCloseable {
  /** Returns once it listens. It answers for whichever ranges routers ask it about. */
  public static RelayNode start(ClusterConfig cluster, NodeConfig node) throws IOException {
    Files.createDirectories(node.data());
    NettyNetwork network = NettyNetwork.open(cluster.clusterId(), node);
    var loop = new ThreadLoop("relay");
    var maps = MapFollower.forRouter(cluster, node.data(), loop, network);
    Relay.serve(loop, new Calls(network, loop), maps);
    return new RelayNode(network, loop);
  }

  @Override
  public void close() {
    network.close();
    loop.close();
  }
}
