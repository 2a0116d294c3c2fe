package io.evenkeel.sim.cluster;

import io.evenkeel.fanout.Answer;
import io.evenkeel.fanout.FanOut;
import io.evenkeel.fanout.Job;
import io.evenkeel.fanout.Lane;
import io.evenkeel.fanout.Relay;
import io.evenkeel.fanout.Scope;
import io.evenkeel.fanout.ShareIndex;
import io.evenkeel.fanout.ShareServer;
import io.evenkeel.fanout.Topology;
import io.evenkeel.index.Counters;
import io.evenkeel.index.Edition;
import io.evenkeel.index.ServedListings;
import io.evenkeel.index.Share;
import io.evenkeel.index.SmallIndex;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.RouterRoster;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.replication.SimIndex;
import io.evenkeel.replication.SimServer;
import io.evenkeel.sim.SimNode;
import io.evenkeel.statistics.Publisher;
import io.evenkeel.statistics.StatisticsClients;
import io.evenkeel.store.Cut;
import io.evenkeel.tree.MapBarrier;
import io.evenkeel.tree.Tree;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Adds what spans the whole cluster: the real fan-out under the real leases, the tree, and term
 * statistics. Each share counts as a random number of matches, so a search's total is right only if
 * every share was answered exactly once.
 */
final class WideSearches {
  static final String COMPLETE = "wide searches complete";
  static final String INCOMPLETE = "wide searches incomplete";

  private static final ServedListings ONE_LISTING =
      new ServedListings(SmallIndex.ofTitles("nurse"), 0);
  private static final Duration SETTLING = Duration.ofMillis(700);

  private final SimCluster cluster;
  private final Tally tally;
  private final int directOwners;

  private final Map<ServerProcess, SimServer> served = new HashMap<>();
  private final Map<RouterProcess, Router> routers = new HashMap<>();
  private final Map<Long, Long> totalsByVersion = new HashMap<>();
  private long slowestNanos;

  /** Routers ask up to that many owners directly, and more through relays. */
  WideSearches(SimCluster cluster, Tally tally, int directOwners) {
    this.directOwners = directOwners;
    this.cluster = cluster;
    this.tally = tally;
    cluster.servers.forEach(this::serveIfNew);
    cluster.routers.forEach(this::routerOf);
    cluster.repeat(20, () -> cluster.servers.forEach(this::serveIfNew));
  }

  /** The answer never comes if the router dies. */
  CompletableFuture<Answer> search() {
    return search(cluster.any(cluster.routers));
  }

  CompletableFuture<Answer> search(RouterProcess through) {
    return routerOf(through).search();
  }

  /** One that no other router asks, when each has searched. */
  RouterProcess routerWithoutDuty() {
    cluster.routers.forEach(this::search);
    cluster.world.runFor(Duration.ofSeconds(1));
    return cluster.routers.stream()
        .filter(each -> routerOf(each).relay.times(true).isEmpty())
        .filter(each -> routerOf(each).relay.times(false).isEmpty())
        .findFirst()
        .orElseThrow();
  }

  private Router routerOf(RouterProcess process) {
    return routers.compute(
        process,
        (_, run) -> run != null && run.node.equals(process.node) ? run : new Router(process));
  }

  /** The longest that a search has taken since the last call. */
  Duration takeSlowest() {
    var slowest = Duration.ofNanos(slowestNanos);
    slowestNanos = 0;
    return slowest;
  }

  boolean everyRouterHasStatistics(long indexId) {
    return routers.values().stream()
        .allMatch(router -> router.statistics.of(new Edition(indexId, 0)).newest().version() != 0);
  }

  private void serveIfNew(ServerProcess server) {
    SimServer run = server.run();
    if (run == null || run.equals(served.put(server, run))) {
      return;
    }
    SimNode node = run.node();
    var tree = new Tree(node.self(), server.maps, node.calls());
    MapBarrier.serve(tree, server.maps, _ -> CompletableFuture.completedFuture(null));
    Publisher.start(
        node,
        node.calls(),
        tree,
        server.maps,
        WideSearches::read,
        _ -> true,
        node,
        Path.of("/dev/null/index")); // No file can be beside it, to pass from one run to another.

    ShareServer.serve(
        run.self().server(),
        node,
        node.calls(),
        server.maps,
        (indexId, asOf, shares, cut) -> open(run.index(), indexId, asOf, shares, cut),
        run.replication(),
        new ShareServer.Threads(node, node));
  }

  /** The guard holds an answer back for the edits that the server's index would show. */
  private static Shares open(
      SimIndex index, long indexId, ClusterMap asOf, List<Share> shares, Cut cut) {
    var shown = new HashMap<Integer, Cut>();
    for (Share share : shares) {
      shown.computeIfAbsent(
          share.group(), group -> index.open(group, indexId, asOf.ranges(), cut).shown());
    }
    return new Shares(shares, shown);
  }

  private static long matches(int group, int owner) {
    return new SplittableRandom((long) group << 32 | owner).nextInt(1 << 16);
  }

  private long total(ClusterMap map) {
    return totalsByVersion.computeIfAbsent(
        map.version(), _ -> map.groups().stream().mapToLong(WideSearches::total).sum());
  }

  private static long total(Group group) {
    return group.owners().stream().mapToLong(owner -> matches(group.id(), owner)).sum();
  }

  private static <T> T read(
      Edition edition, Counters counters, Function<ServedListings, T> reading) {
    return reading.apply(ONE_LISTING);
  }

  private record Shares(List<Share> shares, Map<Integer, Cut> shown)
      implements ShareIndex.Snapshot {
    @Override
    public Cut shown(int group) {
      return shown.get(group);
    }

    @Override
    public List<Integer> refused() {
      return List.of();
    }

    @Override
    public void search(Plan plan, AnswerWriter answer) {
      answer.total(shares.stream().mapToLong(each -> matches(each.group(), each.owner())).sum());
    }

    @Override
    public void close() {}
  }

  private final class Router {
    private final SimNode node;
    private final MapSource maps;
    private final Relay relay;
    private final FanOut fanOut;
    private final StatisticsClients statistics;
    private ClusterMap settled = ClusterMap.EMPTY;

    /** By version, each map that a search has named. A frame takes the newest of its searches'. */
    private final NavigableMap<Long, ClusterMap> named = new TreeMap<>();

    Router(RouterProcess process) {
      node = process.node;
      maps = process.maps;
      RouterRoster roster = process.roster;
      var topology = new Topology(roster::routers, roster::sharedNanos, directOwners);
      relay = Relay.serve(node, node, node.calls(), maps, topology);
      fanOut = new FanOut(node, node.calls(), maps, Lane.CHEAP, topology);
      statistics = new StatisticsClients(node, node.calls(), process.maps, Set::of, node);
      process.maps.subscribe(node, map -> node.schedule(SETTLING, () -> settled = map));
    }

    CompletableFuture<Answer> search() {
      ClusterMap asOf = settled;
      long startNanos = cluster.world.nowNanos();
      return run(asOf)
          .thenCompose(
              answer ->
                  hasOutlivedItsMap(answer, asOf, startNanos)
                      ? checked(run(maps.current()), maps.current(), startNanos)
                      : checked(CompletableFuture.completedFuture(answer), asOf, startNanos));
    }

    /** Servers may drop a version by then, and a real router searches again with its newest. */
    private boolean hasOutlivedItsMap(Answer answer, ClusterMap asOf, long startNanos) {
      return !answer.coverage().missing().isEmpty()
          && answer.coverage().outdated()
          && maps.current().version() > asOf.version()
          && cluster.world.nowNanos() - startNanos >= MapSource.KEPT.toNanos();
    }

    private CompletableFuture<Answer> checked(
        CompletableFuture<Answer> result, ClusterMap asOf, long startNanos) {
      // In an event of its own, because a future would swallow the violation.
      result.thenAccept(
          answer -> cluster.world.after(Duration.ZERO, () -> check(answer, asOf, startNanos)));
      return result;
    }

    private CompletableFuture<Answer> run(ClusterMap asOf) {
      named.put(asOf.version(), asOf);
      var result = new CompletableFuture<Answer>();
      Job job = Job.inFull(Plan.of(Node.ALL, 0));
      node.execute(
          () ->
              fanOut
                  .search(
                      job,
                      asOf.indexes().isEmpty() ? 0 : asOf.indexes().getFirst().id(),
                      asOf,
                      Scope.ALL,
                      node.nowNanos() + FanOut.LONGEST_WAIT.toNanos())
                  .thenAccept(result::complete));
      return result;
    }

    private void check(Answer answer, ClusterMap asOf, long startNanos) {
      slowestNanos = Math.max(slowestNanos, cluster.world.nowNanos() - startNanos);
      boolean complete = answer.coverage().missing().isEmpty();
      tally.count(complete ? COMPLETE : INCOMPLETE);
      Violation.unless(
          !complete
              || named.tailMap(asOf.version()).values().stream()
                  .anyMatch(map -> answer.partial().total() == total(map)),
          () -> "a search at map " + asOf.version() + " did not count each share once");
    }
  }
}
