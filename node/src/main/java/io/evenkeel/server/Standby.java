package io.evenkeel.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.config.NodeConfig;
import io.evenkeel.net.NettyNetwork;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.ThreadLoop;
import io.evenkeel.vitals.DiskReport;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers at a server's address between two runs, so that routers can tell a server that waits for
 * its disk from one that is gone. Thread-safe.
 */
final class Standby {
  private static final Logger LOG = LoggerFactory.getLogger(Standby.class);

  private record Listener(NettyNetwork network, ThreadLoop loop) {}

  private final ClusterConfig cluster;
  private final NodeConfig node;
  private volatile String failure = "";
  private @Nullable Listener listener;

  Standby(ClusterConfig cluster, NodeConfig node) {
    this.cluster = cluster;
    this.node = node;
  }

  synchronized void answerWith(Exception cause) {
    failure = String.valueOf(cause.getMessage());
    if (listener != null) {
      return;
    }
    try {
      listener = new Listener(NettyNetwork.open(cluster, node), new ThreadLoop("standby"));
      new Calls(listener.network, listener.loop)
          .serve(
              DiskReport.AskWaiting.class,
              listener.loop,
              _ -> completedFuture(DiskReport.of(node.name(), ServerNode.records(node), failure)));
    } catch (IOException e) {
      LOG.warn("{} cannot listen meanwhile: {}", node.name(), e.getMessage());
    }
  }

  synchronized void freeAddress() {
    if (listener != null) {
      listener.loop.close();
      listener.network.close();
      listener = null;
    }
  }
}
