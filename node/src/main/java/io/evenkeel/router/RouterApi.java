package io.evenkeel.router;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.http.Departure;
import io.evenkeel.http.Route;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapFollower;
import io.evenkeel.map.RemoteCoordinators;
import io.evenkeel.placement.TreeBalanceClient;
import io.evenkeel.query.RecentSearches;
import io.evenkeel.replication.client.RemoteDocuments;
import io.evenkeel.rest.Coordination;
import io.evenkeel.rest.Refresher;
import io.evenkeel.rest.Traffic;
import io.evenkeel.rest.cluster.Balances;
import io.evenkeel.rest.cluster.Cat;
import io.evenkeel.rest.cluster.ClusterHealth;
import io.evenkeel.rest.cluster.ClusterMetrics;
import io.evenkeel.rest.cluster.Monitoring;
import io.evenkeel.rest.cluster.NodeReleases;
import io.evenkeel.rest.cluster.NodeStats;
import io.evenkeel.rest.cluster.Operations;
import io.evenkeel.rest.cluster.RootEndpoint;
import io.evenkeel.rest.cluster.Status;
import io.evenkeel.rest.cluster.TaskEndpoints;
import io.evenkeel.rest.document.Export;
import io.evenkeel.rest.document.ReadEndpoints;
import io.evenkeel.rest.document.WriteEndpoints;
import io.evenkeel.rest.index.Admin;
import io.evenkeel.rest.index.Aliases;
import io.evenkeel.rest.index.Analyze;
import io.evenkeel.rest.index.Discovery;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.rest.index.Inspection;
import io.evenkeel.rest.index.Meanings;
import io.evenkeel.rest.index.NoopEndpoints;
import io.evenkeel.rest.index.Redefine;
import io.evenkeel.rest.search.ByQuery;
import io.evenkeel.rest.search.Explanations;
import io.evenkeel.rest.search.Pipelines;
import io.evenkeel.rest.search.PointsInTime;
import io.evenkeel.rest.search.Scrolls;
import io.evenkeel.rest.search.SearchEndpoints;
import io.evenkeel.rest.search.SearchLog;
import io.evenkeel.rest.search.Searcher;
import io.evenkeel.rest.snapshot.SnapshotApi;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.DetourNetwork;
import io.evenkeel.runtime.Lists;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.Threads;
import io.evenkeel.search.SearchService;
import io.evenkeel.snapshot.blob.Storage;
import io.evenkeel.snapshot.work.AgreedClock;
import io.evenkeel.tasks.Tasks;
import io.evenkeel.tree.RollCalls;
import io.evenkeel.tree.SharedWork;
import io.evenkeel.tree.Tree;
import io.evenkeel.vitals.Reporter;
import io.evenkeel.vitals.SlowLog;
import io.evenkeel.vitals.VitalsClient;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A router's endpoints and all that is behind them, without its sockets. A real router and a
 * simulated one are wired by the same code.
 */
public record RouterApi(List<Route> routes, Tasks tasks, Searcher searcher, Traffic searches) {
  private static final Duration SLOW_SEARCH =
      Duration.ofMillis(Long.getLong("evenkeel.slowSearchMillis", 100));

  private static final Duration COORDINATOR_CHECK_PERIOD = Duration.ofSeconds(1);

  /**
   * What the router's process provides.
   *
   * @param loop that of the map and of writes
   * @param httpPort where clients reach it
   */
  public record Host(
      Threads threads,
      Loop loop,
      DetourNetwork network,
      Calls calls,
      MapFollower maps,
      MemoryBudget memory,
      int httpPort) {}

  public static RouterApi start(
      ClusterConfig cluster,
      String name,
      Host host,
      Departure departure,
      Storage storage,
      InstantSource time) {
    Loop loop = host.loop;
    DetourNetwork network = host.network;
    Calls calls = host.calls;
    MapFollower maps = host.maps;
    var wiring = RouterWiring.start(cluster, host.threads, loop, network, calls, maps, host.memory);
    RemoteCoordinators coordinators = wiring.coordinators();
    Tree tree = wiring.tree();
    RemoteDocuments documents = wiring.documents();
    SearchService searchService = wiring.searches();
    var balance = new TreeBalanceClient(tree, maps);
    var shared = new SharedWork(tree, loop, calls, maps);
    var rollCalls = new RollCalls(tree, shared, maps);
    var coordination =
        new Coordination(cluster, maps, coordinators, coordinators::standings, tree, shared, calls);
    InstantSource agreed = AgreedClock.start(calls, loop, maps, time);
    var meanings = Meanings.follow(maps, loop, host.threads.pool("meanings", 1));
    var indexes = new Indexes(coordination, agreed, meanings);
    var searcher = new Searcher(indexes, searchService, coordination, time, null);
    var refresher = new Refresher(documents, searchService, coordination);
    var tasks =
        new Tasks(name, loop, calls, tree, () -> coordination.latest().join().version(), time);
    var searches = new Traffic("search");
    var writes = new Traffic("write");
    loop.every(COORDINATOR_CHECK_PERIOD, coordination::checkCoordinators);
    var slowLog = new SlowLog(SLOW_SEARCH);
    var log = new SearchLog(name, searches, slowLog, coordination, time);
    var vitals = new VitalsClient(calls, shared, maps);
    Reporter.start(
        loop,
        network,
        maps,
        new Reporter.Sources(
            name, searches::closeWindow, writes::closeWindow, wiring::peers, slowLog));
    var contact =
        new Contact(
            loop, coordinators::answers, () -> someGroupsAnswers(rollCalls, maps.current(), loop));
    loop.every(Contact.TICK, contact::tick);
    BooleanSupplier ready =
        () -> !departure.hasBegun() && maps.current().laidOut() && !contact.isLost();
    var snapshots =
        SnapshotApi.start(
            new SnapshotApi.Host(host.threads, loop, calls, storage, wiring.routers(), agreed),
            indexes,
            refresher);
    var self =
        new NodeStats.Router(
            name, calls.self(), new Address(calls.self().host(), host.httpPort), searches, writes);
    var recent = new RecentSearches();
    UnaryOperator<Route> writing = route -> route.after(coordination::requireNoRollback);
    Function<Indexes, List<Route>> ofListings =
        seen -> {
          var reads = new ReadEndpoints(seen, documents, refresher);
          var finder = new Searcher(seen, searchService, coordination, time, null);
          return Stream.of(
                  RootEndpoint.routes(cluster, name),
                  new Admin(seen, coordination, refresher).routes(),
                  new Inspection(seen).routes(),
                  new Discovery(seen).routes(),
                  new Aliases(seen, coordination, documents).routes(),
                  new Analyze(seen).routes(),
                  Lists.map(
                      new WriteEndpoints(seen, documents, refresher, writes).routes(), writing),
                  reads.routes(),
                  new Export(seen, documents, coordination).routes(),
                  new SearchEndpoints(finder, log, recent, reads::lookUp).routes(),
                  Lists.map(ByQuery.routes(finder, refresher, tasks), writing),
                  new TaskEndpoints(tasks).routes(),
                  new Scrolls(finder).routes(),
                  new PointsInTime(finder).routes(),
                  new Explanations(finder).routes())
              .flatMap(List::stream)
              .toList();
        };
    List<Route> routes =
        Stream.of(
                Monitoring.probes(ready),
                ScopedRoutes.of(indexes, ofListings),
                new Redefine(indexes, coordination, tasks, time).routes(),
                new NoopEndpoints(indexes, coordination, tasks).routes(),
                snapshots.routes(),
                Pipelines.of(coordination).routes(),
                indexes.templates().routes(),
                new ClusterHealth(coordination, indexes).routes(),
                new Cat(coordination, searcher).routes(),
                new Status(
                        name,
                        coordination,
                        coordinators,
                        balance,
                        vitals,
                        new NodeReleases(calls, cluster.coordinators(), wiring.routers()),
                        searches,
                        writes)
                    .routes(),
                new Balances(balance, indexes).routes(),
                new NodeStats(self, searcher, vitals, balance).routes(),
                new Operations(coordination, coordinators, wiring.routers(), agreed).routes(),
                Monitoring.routes(
                    new ClusterMetrics(
                        coordination, vitals, coordinators, balance, snapshots.heldUp())))
            .flatMap(List::stream)
            .map(route -> route.refusing(contact::hasHeld))
            .map(route -> route.within(age -> contact.permit(age).and(departure.permit())))
            .toList();
    return new RouterApi(routes, tasks, searcher, searches);
  }

  /** Ends the scrolls and points in time of a user that has been removed. Blocks. */
  public void endViewsOf(String user) {
    searcher.service().views().closeAllOf(user, false);
    searcher.service().views().closeAllOf(user, true);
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
}
