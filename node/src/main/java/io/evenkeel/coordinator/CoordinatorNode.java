package io.evenkeel.coordinator;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.config.NodeConfig;
import io.evenkeel.net.NettyNetwork;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.ThreadLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/** A coordinator on a real thread, socket and folder. */
public final class CoordinatorNode implements AutoCloseable {
  private final NettyNetwork network;
  private final ThreadLoop loop = new ThreadLoop("coordinator");
  private volatile boolean ready;

  private CoordinatorNode(NettyNetwork network) {
    this.network = network;
  }

  /**
   * Gives the i-th coordinator of a new cluster its first store. Only this creates a cluster: a
   * coordinator that starts on an empty folder waits to join the others.
   */
  public static void create(ClusterConfig cluster, int index, Path data) {
    Coordinator.create(cluster, index, new FileDisk(data));
  }

  /** Whether anything is stored there, even if it is damaged. */
  public static boolean hasStore(Path data) {
    return new FileDisk(data).contents().byteSize() > 0;
  }

  /** Returns once it listens. Holding the port keeps a second process off the store. */
  public static CoordinatorNode start(ClusterConfig cluster, NodeConfig node) throws IOException {
    var started = new CoordinatorNode(NettyNetwork.open(cluster, node));
    try {
      var calls = new Calls(started.network, started.loop);
      Coordinator coordinator =
          Coordinator.start(
              cluster,
              Tuning.DEFAULT,
              new FileDisk(node.data()),
              started.loop,
              started.network,
              calls);
      started.loop.every(
          Duration.ofMillis(500), () -> started.ready = coordinator.standing().working());
      return started;
    } catch (RuntimeException failure) {
      started.close();
      throw failure;
    }
  }

  /** Whether it votes, and is in touch with a leader. */
  public boolean isReady() {
    return ready;
  }

  @Override
  public void close() {
    loop.close();
    network.close();
  }
}
