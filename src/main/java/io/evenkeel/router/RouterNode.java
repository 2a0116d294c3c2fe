package io.evenkeel.router;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.config.NodeConfig;
import io.evenkeel.forward.ForwardingNetwork;
import io.evenkeel.http.Departure;
import io.evenkeel.http.HttpServer;
import io.evenkeel.http.HttpSettings;
import io.evenkeel.http.Rehearsal;
import io.evenkeel.http.Route;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapFollower;
import io.evenkeel.map.RemoteCoordinators;
import io.evenkeel.net.NettyNetwork;
import io.evenkeel.placement.TreeBalanceClient;
import io.evenkeel.replication.client.RemoteDocuments;
import io.evenkeel.rest.Coordination;
import io.evenkeel.rest.Refresher;
import io.evenkeel.rest.Traffic;
import io.evenkeel.rest.cluster.Balances;
import io.evenkeel.rest.cluster.Cat;
import io.evenkeel.rest.cluster.ClusterHealth;
import io.evenkeel.rest.cluster.ClusterMetrics;
import io.evenkeel.rest.cluster.Identity;
import io.evenkeel.rest.cluster.Monitoring;
import io.evenkeel.rest.cluster.Operations;
import io.evenkeel.rest.cluster.Status;
import io.evenkeel.rest.cluster.TaskEndpoints;
import io.evenkeel.rest.document.Export;
import io.evenkeel.rest.document.Reads;
import io.evenkeel.rest.document.Writes;
import io.evenkeel.rest.index.Admin;
import io.evenkeel.rest.index.Aliases;
import io.evenkeel.rest.index.Analyze;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.rest.index.Inspection;
import io.evenkeel.rest.index.Redefine;
import io.evenkeel.rest.index.Upkeep;
import io.evenkeel.rest.search.ByQuery;
import io.evenkeel.rest.search.DressRehearsal;
import io.evenkeel.rest.search.MockSearches;
import io.evenkeel.rest.search.Scrolls;
import io.evenkeel.rest.search.SearchLog;
import io.evenkeel.rest.search.Searcher;
import io.evenkeel.rest.search.Searches;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.SystemThreads;
import io.evenkeel.runtime.Threads;
import io.evenkeel.search.SearchService;
import io.evenkeel.tasks.Tasks;
import io.evenkeel.tree.RollCalls;
import io.evenkeel.tree.SharedWork;
import io.evenkeel.tree.Tree;
import io.evenkeel.vitals.Reporter;
import io.evenkeel.vitals.SlowLog;
import io.evenkeel.vitals.VitalsClient;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running router. */
public final class RouterNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RouterNode.class);

  /** The most that a start is delayed to spare the first clients. See journal/router-cpu.md. */
  private static final Duration REHEARSAL =
      Duration.ofMillis(Long.getLong("evenkeel.rehearsalMillis", 4000));

  /** A method that runs once a search has reached the optimizing compiler by then. */
  private static final int REHEARSED_SEARCHES = 16_000;

  private static final Duration SLOW_SEARCH =
      Duration.ofMillis(Long.getLong("evenkeel.slowSearchMillis", 100));

  private static final Duration COORDINATOR_CHECK_PERIOD = Duration.ofSeconds(1);

  private record Api(List<Route> routes, Tasks tasks) {}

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
    NettyNetwork network = NettyNetwork.open(cluster.clusterId(), node);
    var threads = new SystemThreads();
    Executor workers = Thread::startVirtualThread;
    MemoryBudget memory = MemoryBudget.ofHeap();
    try {
      var departure = new Departure(Clock.SYSTEM);
      Api api = api(cluster, node, threads, network, settings, memory, departure);
      HttpServer http = HttpServer.start(settings, api.routes(), workers, memory, departure);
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
          Rehearsal.run(settings.security(), searches.script(REHEARSED_SEARCHES), REHEARSAL);
      LOG.info("Warmed up on {} made-up searches", count);
      new DressRehearsal(searcher, clients, settings.security()).start();
    }
  }

  private static Api api(
      ClusterConfig cluster,
      NodeConfig node,
      Threads threads,
      NettyNetwork direct,
      HttpSettings settings,
      MemoryBudget memory,
      Departure departure)
      throws IOException {
    Loop loop = threads.loop("router");
    var network = new ForwardingNetwork(direct);
    var calls = new Calls(network, loop);
    var maps = MapFollower.forRouter(cluster, node.data(), loop, network);
    network.useForwarders(loop, calls.lateness(), maps::current, ForwardingNetwork.DIRECT_SERVERS);
    var wiring = RouterWiring.start(cluster, threads, loop, network, calls, maps, memory);
    RemoteCoordinators coordinators = wiring.coordinators();
    Tree tree = wiring.tree();
    RemoteDocuments documents = wiring.documents();
    SearchService searchService = wiring.searches();
    var balance = new TreeBalanceClient(tree, maps);
    var shared = new SharedWork(tree, loop, calls, maps);
    var rollCalls = new RollCalls(tree, shared, maps);
    var coordination =
        new Coordination(cluster, maps, coordinators, coordinators::standings, tree, shared, calls);
    var indexes = new Indexes(coordination, InstantSource.system());
    var searcher = new Searcher(indexes, searchService, coordination, InstantSource.system(), null);
    var refresher = new Refresher(documents, searchService, coordination);
    var tasks =
        new Tasks(
            node.name(),
            loop,
            calls,
            tree,
            () -> coordination.latest().join().version(),
            InstantSource.system());
    var searches = new Traffic("search");
    var writes = new Traffic("write");
    loop.every(COORDINATOR_CHECK_PERIOD, coordination::checkCoordinators);
    var slowLog = new SlowLog(SLOW_SEARCH);
    var log = new SearchLog(node.name(), searches, slowLog, coordination, InstantSource.system());
    var vitals = new VitalsClient(calls, shared, maps);
    Reporter.start(
        loop,
        network,
        maps,
        new Reporter.Sources(
            node.name(),
            searches::closeWindow,
            writes::closeWindow,
            searchService::peers,
            slowLog));
    rehearse(settings, searcher, searches);
    var contact =
        new Contact(
            loop, coordinators::answers, () -> someGroupsAnswers(rollCalls, maps.current(), loop));
    loop.every(Contact.TICK, contact::tick);
    BooleanSupplier ready =
        () -> !departure.hasBegun() && maps.current().laidOut() && !contact.isLost();
    List<Route> routes =
        Stream.of(
                List.of(
                    Route.probe("live", "/_evenkeel/live", () -> true),
                    Route.probe("ready", "/_evenkeel/ready", ready)),
                Identity.routes(cluster, node.name()),
                new Admin(indexes, coordination, refresher).routes(),
                new Redefine(indexes, coordination, tasks, InstantSource.system()).routes(),
                new Upkeep(indexes, coordination, tasks).routes(),
                new Inspection(indexes).routes(),
                new Aliases(indexes, coordination).routes(),
                new Analyze(indexes).routes(),
                new Writes(indexes, documents, refresher, writes).routes(),
                new Reads(indexes, documents, refresher).routes(),
                new Export(indexes, documents, coordination).routes(),
                new Searches(searcher, log).routes(),
                ByQuery.routes(searcher, refresher, tasks),
                new TaskEndpoints(tasks).routes(),
                new Scrolls(searcher).routes(),
                new ClusterHealth(coordination, indexes).routes(),
                new Cat(coordination, searcher).routes(),
                new Status(
                        node.name(), coordination, coordinators, balance, vitals, searches, writes)
                    .routes(),
                new Balances(balance, indexes).routes(),
                new Operations(coordination, coordinators).routes(),
                Monitoring.routes(new ClusterMetrics(coordination, vitals)))
            .flatMap(List::stream)
            .map(route -> route.within(age -> contact.permit(age).and(departure.permit())))
            .toList();
    return new Api(routes, tasks);
  }

  private static List<CompletableFuture<Boolean>> someGroupsAnswers(
      RollCalls rollCalls, ClusterMap map, Loop loop) {
    if (!map.laidOut()) {
      return List.of();
    }
    return map.group(loop.random().nextInt(map.groups().size())).members().stream()
        .map(member -> rollCalls.answers(map.server(member)))
        .toList();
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
