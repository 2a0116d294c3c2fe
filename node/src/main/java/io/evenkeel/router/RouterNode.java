package io.evenkeel.router;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.config.NodeConfig;
import io.evenkeel.fanout.ShareServer;
import io.evenkeel.http.Departure;
import io.evenkeel.http.HttpServer;
import io.evenkeel.http.HttpSettings;
import io.evenkeel.http.HttpWarmUp;
import io.evenkeel.map.MapFollower;
import io.evenkeel.net.NettyNetwork;
import io.evenkeel.rest.Traffic;
import io.evenkeel.rest.cluster.Monitoring;
import io.evenkeel.rest.search.DressRehearsal;
import io.evenkeel.rest.search.MockSearches;
import io.evenkeel.rest.search.Searcher;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.DetourNetwork;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.SystemThreads;
import io.evenkeel.runtime.Threads;
import io.evenkeel.runtime.WarmUps;
import io.evenkeel.snapshot.blob.Storage;
import io.evenkeel.tasks.Tasks;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running router. */
public final class RouterNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RouterNode.class);

  /** The most that a start is delayed to spare the first clients. See journal/router-cpu.md. */
  private static final Duration REHEARSAL = WarmUps.longest(Duration.ofSeconds(4));

  /** A method that runs once a search has reached the optimizing compiler by then. */
  private static final int REHEARSED_SEARCHES = 16_000;

  private final NettyNetwork network;
  private final Threads threads;
  private final HttpServer http;
  private final Tasks tasks;

  private RouterNode(NettyNetwork network, Threads threads, HttpServer http, Tasks tasks) {
    this.tasks = tasks;
    this.network = network;
    this.threads = threads;
    this.http = http;
  }

  /** Returns once it listens. Until it has a map, requests that need one get a 503. */
  public static RouterNode start(ClusterConfig cluster, NodeConfig node, HttpSettings settings)
      throws IOException {
    Files.createDirectories(node.data());
    Monitoring.watchProcess(node.data());
    ShareServer.refuseFramesForNow();
    NettyNetwork network =
        NettyNetwork.open(
            cluster,
            node,
            RouterWiring.networkThreads(cluster, Runtime.getRuntime().availableProcessors()));
    var threads = new SystemThreads();
    Executor workers = Thread::startVirtualThread;
    MemoryBudget memory = MemoryBudget.ofHeap();
    try {
      var departure = new Departure(Clock.SYSTEM);
      RouterApi.Host host = host(cluster, node, threads, network, memory, settings.port());
      var api =
          RouterApi.start(
              cluster,
              node.name(),
              host,
              departure,
              new Storage(node.settings()),
              InstantSource.system());
      rehearse(settings, api.searcher(), api.searches());
      HttpServer http = HttpServer.start(settings, api.routes(), workers, memory, departure);
      api.searcher().coordination().checkups().findProblemsWith(http::userProblems);
      http.onUserRemoved(user -> workers.execute(() -> api.endViewsOf(user)));
      return new RouterNode(network, threads, http, api.tasks());
    } catch (IOException | RuntimeException e) {
      network.close();
      threads.close();
      throw e;
    }
  }

  private static void rehearse(HttpSettings settings, Searcher searcher, Traffic clients)
      throws IOException {
    if (REHEARSAL.isPositive()) {
      var searches = new MockSearches();
      int count =
          HttpWarmUp.run(settings.security(), searches.script(REHEARSED_SEARCHES), REHEARSAL);
      LOG.info("Warmed up on {} made-up searches", count);
      new DressRehearsal(searcher, clients, settings.security()).start();
    }
  }

  private static RouterApi.Host host(
      ClusterConfig cluster,
      NodeConfig node,
      Threads threads,
      NettyNetwork direct,
      MemoryBudget memory,
      int httpPort) {
    Loop loop = threads.loop("router");
    var network = new DetourNetwork(direct);
    var calls = new Calls(network, loop);
    var maps = MapFollower.forRouter(cluster, node.data(), loop, network);
    return new RouterApi.Host(threads, loop, network, calls, maps, memory, httpPort);
  }

  /** First finishes the requests and tasks in hand, for up to 20 s. */
  @Override
  public void close() {
    http.finish(tasks::isIdle);
    http.close();
    network.close();
    threads.close();
  }
}
