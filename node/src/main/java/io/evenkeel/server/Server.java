package io.evenkeel.server;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.config.NodeConfig;
import io.evenkeel.store.StoreException;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server process. When its record store fails, it ends that run and starts another, which
 * replaces a damaged store or finds that a full disk has room again.
 */
public final class Server implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Server.class);
  private static final Duration FIRST_PAUSE = Duration.ofSeconds(1);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(30);

  private final ClusterConfig cluster;
  private final NodeConfig node;
  private final CompletableFuture<Long> joined = new CompletableFuture<>();
  private final Standby standby;
  private volatile @Nullable ServerNode run;
  private volatile boolean closed;

  private Server(ClusterConfig cluster, NodeConfig node) {
    this.cluster = cluster;
    this.node = node;
    standby = new Standby(cluster, node);
  }

  /**
   * Returns once it listens, or has found its disk full or failing. It joins the cluster in the
   * background.
   */
  public static Server start(ClusterConfig cluster, NodeConfig node) throws IOException {
    var server = new Server(cluster, node);
    try {
      server.startRun(FIRST_PAUSE);
    } catch (StoreException e) {
      if (e.isRefusal()) {
        throw e;
      }
      LOG.error("{} cannot start: {}", node.name(), e.getMessage());
      server.restartSoon(FIRST_PAUSE, e);
    }
    return server;
  }

  /**
   * Completes with a map version that names a run of this process, once one has started to serve.
   */
  public CompletableFuture<Long> joined() {
    return joined;
  }

  /** Whether it is in sync in all its groups and warm, so that another server may be stopped. */
  public boolean isReady() {
    ServerNode now = run;
    return !closed && now != null && now.isInSync() && !now.isCold();
  }

  private synchronized void startRun(Duration pauseAfterFailure) throws IOException {
    if (closed) {
      return;
    }
    ServerNode started = ServerNode.start(cluster, node, standby::freeAddress);
    run = started;
    started.joined().thenAccept(joined::complete);
    started.failure().thenAccept(cause -> restartSoon(pauseAfterFailure, cause));
  }

  private void restartSoon(Duration firstPause, StoreException cause) {
    Thread.ofPlatform().name("restart").start(() -> restart(firstPause, cause));
  }

  private void restart(Duration firstPause, StoreException cause) {
    endRun();
    standBy(cause);
    for (Duration pause = firstPause; !closed; pause = longer(pause)) {
      LOG.warn("{} will open its record store again in {} s", node.name(), pause.toSeconds());
      try {
        Thread.sleep(pause);
        Clearing.attempt(cluster, node, standby::freeAddress);
        startRun(longer(pause));
        return;
      } catch (IOException | StoreException e) {
        LOG.error("{} cannot start: {}", node.name(), e.getMessage());
        standBy(e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return;
      }
    }
  }

  private synchronized void standBy(Exception cause) {
    if (!closed) {
      standby.answerWith(cause);
    }
  }

  private static Duration longer(Duration pause) {
    Duration doubled = pause.multipliedBy(2);
    return doubled.compareTo(LONGEST_PAUSE) < 0 ? doubled : LONGEST_PAUSE;
  }

  private synchronized void endRun() {
    ServerNode ending = run;
    run = null;
    if (ending != null) {
      ending.close();
    }
  }

  @Override
  public void close() {
    closed = true;
    Optional.ofNullable(run).ifPresent(ServerNode::handOverLeads);
    endRun();
    standby.freeAddress();
  }
}
