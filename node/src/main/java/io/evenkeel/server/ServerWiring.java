package io.evenkeel.server;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.fanout.Lane;
import io.evenkeel.fanout.ShareIndex;
import io.evenkeel.fanout.ShareServer;
import io.evenkeel.index.DeleteQueries;
import io.evenkeel.index.Edition;
import io.evenkeel.map.Group;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.RemoteCoordinators;
import io.evenkeel.map.Replica;
import io.evenkeel.map.ShapeCache;
import io.evenkeel.placement.PlacementService;
import io.evenkeel.placement.TreeBalanceClient;
import io.evenkeel.placement.UncheckedWords;
import io.evenkeel.placement.bank.Lapse;
import io.evenkeel.placement.counts.ShareCounter;
import io.evenkeel.query.render.SourceFilter;
import io.evenkeel.replication.ReplicationParts;
import io.evenkeel.replication.server.Replication;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Headroom;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Network;
import io.evenkeel.runtime.Threads;
import io.evenkeel.statistics.Publisher;
import io.evenkeel.store.Change;
import io.evenkeel.store.ChangeListener;
import io.evenkeel.store.IndexProgress;
import io.evenkeel.store.LogPoint;
import io.evenkeel.store.RecordStore;
import io.evenkeel.tree.MapBarrier;
import io.evenkeel.tree.RollCalls;
import io.evenkeel.tree.SharedWork;
import io.evenkeel.tree.Tree;
import io.evenkeel.vitals.Cold;
import io.evenkeel.vitals.DiskReport;
import io.evenkeel.vitals.DroppedHistory;
import io.evenkeel.vitals.Joiner;
import io.evenkeel.vitals.Logbook;
import io.evenkeel.vitals.OtherJava;
import io.evenkeel.vitals.Resources;
import io.evenkeel.vitals.Stuck;
import io.evenkeel.vitals.Troubles;
import io.evenkeel.vitals.VitalsMeter;
import io.evenkeel.wire.Codec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;

/**
 * Joins up the parts of a registered server. Its threads, network, disk and search index are handed
 * in, so a real server and a simulated one are wired by the same code.
 */
public final class ServerWiring implements AutoCloseable {
  /**
   * What a server has before it is registered.
   *
   * @param threads for the parts to start theirs from. Closing the wiring ends them
   * @param loop that of the map and of replication
   */
  public record Host(
      Threads threads,
      Loop loop,
      Network network,
      Calls calls,
      MapSource maps,
      RemoteCoordinators coordinators,
      RecordStore store,
      Headroom headroom,
      ReplicationParts.Limits limits,
      Path folder) {
    Path indexFolder() {
      return folder.resolve("index");
    }
  }

  /**
   * The search index, as each of the other parts sees it.
   *
   * @param positions how far an edition has read a group's log
   */
  public record Index(
      ChangeListener listener,
      IndexProgress progress,
      ShareIndex shares,
      ShareCounter.Holdings held,
      Publisher.ServingIndex served,
      ToLongBiFunction<Edition, Integer> positions) {}

  private final int self;
  private final Host host;
  private final Index index;
  private final ShapeCache<List<Group>> ownGroups;
  private final Tree tree;
  private final SharedWork shared;
  private final PlacementService placement;
  private final Replication replication;
  private final Loop vitals;
  private final ShareServer shares;
  private final RunningIn runningIn;
  private volatile Supplier<Troubles> troubles = () -> Troubles.NONE;

  /** The server takes no part in its groups until {@link #start}. */
  public ServerWiring(ClusterConfig cluster, Replica run, Host host, Index index) {
    self = run.server();
    this.host = host;
    this.index = index;
    ownGroups = new ShapeCache<>(map -> map.groupsOf(self));
    tree = new Tree(host.network.self(), host.maps, host.calls);
    vitals = host.threads.loop("vitals");
    shared = new SharedWork(tree, vitals, host.calls, host.maps);
    placement =
        PlacementService.start(
            cluster,
            new PlacementService.Host(
                self,
                host.threads.separate(),
                host.maps,
                host.coordinators,
                host.network,
                host.calls,
                tree,
                shared,
                host.store,
                index.held,
                some -> DiskReport.ample(host.calls, host.maps.current(), some),
                host.folder));
    replication =
        new Replication(
            run,
            new ReplicationParts(
                host.loop,
                host.network,
                host.calls,
                host.maps,
                host.coordinators,
                host.coordinators.bypass(),
                host.store,
                new Both(index.listener, placement),
                index.progress,
                placement,
                DeleteQueries::firstMatches,
                host.threads.pool("reads", Math.max(4, host.threads.cores())),
                host.headroom,
                host.threads.idlePart(),
                host.limits));
    runningIn = new RunningIn(vitals, this::searches);
    serveHealth();
    MapBarrier.serve(tree, host.maps, replication::outwaitRemoved);
    shares = serveSearches();
    publishStatistics();
  }

  /** A look at the disk may block, and the other threads may be busy. */
  private void serveHealth() {
    Executor looking = host.threads.pool("roll-call", 1);
    Troubles.expect();
    Codec.accept(Lapse.class);
    new RollCalls(tree, shared, host.maps)
        .serve(
            host.maps.current().server(self),
            () -> CompletableFuture.supplyAsync(this::tellTroubles, looking));
    UncheckedWords.serve(shared, new TreeBalanceClient(tree, host.maps));
  }

  private List<Object> tellTroubles() {
    var all = new ArrayList<>(troubles.get().told());
    placement.lapse().ifPresent(all::add);
    if (host.maps.current().featureLevel() >= DroppedHistory.LEVEL
        && replication.history().hasDroppedUnshipped()) {
      all.add(new DroppedHistory(host.maps.current().server(self).name()));
    }
    if (replication.isStuck()) {
      all.add(new Stuck(self));
    }
    replication.joiners().forEach(server -> all.add(new Joiner(server)));
    all.addAll(OtherJava.told(self, host.maps.current().featureLevel()));
    if (isCold()) {
      all.add(new Cold(self));
    }
    return all;
  }

  /** Says where roll calls learn what is wrong here. To be called before {@link #start}. */
  void findTroublesWith(Supplier<Troubles> finder) {
    troubles = finder;
  }

  private ShareServer serveSearches() {
    Codec.accept(SourceFilter.class);

    int count = Integer.getInteger("evenkeel.searchThreads", host.threads.cores());
    var threads =
        new ShareServer.Threads(
            host.threads.pool("search", count),
            host.threads.backgroundPool("costly-search", count),
            count,
            host.threads.idlePart());

    var server =
        ShareServer.serve(self, vitals, host.calls, host.maps, index.shares, replication, threads);
    VitalsMeter.start(
        self,
        vitals,
        tree,
        shared,
        new VitalsMeter.Sources(
            server::work, () -> Resources.of(host.folder), host.store::figures));
    Logbook.start(vitals, host.network, host.calls);
    return server;
  }

  private void publishStatistics() {
    Publisher.start(
        host.threads.loop("statistics"),
        host.calls,
        tree,
        host.maps,
        index.served,
        this::hasIndexedItsShares,
        host.threads.backgroundPool("term-counts", 1),
        host.indexFolder());
  }

  private boolean hasIndexedItsShares(Edition edition) {
    return ownGroups.in(host.maps.current()).stream()
        .filter(group -> group.owners().contains(self))
        .allMatch(
            group -> index.positions.applyAsLong(edition, group.id()) != IndexProgress.NOT_READY);
  }

  public void start() {
    placement.moveWith(replication);
    replication.yieldTo(this::searches);
    replication.start();
  }

  public Tree tree() {
    return tree;
  }

  public Replication replication() {
    return replication;
  }

  /** For a process of its own, whose compiler no other node shares. */
  void lowerCompilerOnceWarm() {
    CompilerPriority.lowerOnceWarm(vitals, this::searches);
  }

  /** For a process that has restarted in a cluster that clients may be using. */
  void runIn() {
    runningIn.start();
  }

  boolean isCold() {
    return runningIn.isCold();
  }

  /** How many cheap searches it has answered. */
  long searches() {
    return shares.work(Lane.CHEAP).searches();
  }

  /** Stop replication first, and close the index and the store afterwards. */
  @Override
  public void close() {
    host.threads.close();
    placement.close();
  }

  record Both(ChangeListener first, ChangeListener second) implements ChangeListener {
    @Override
    public void applied(int group, LogPoint point, List<Change> changes) {
      first.applied(group, point, changes);
      second.applied(group, point, changes);
    }

    @Override
    public void reset(int group) {
      first.reset(group);
      second.reset(group);
    }

    @Override
    public void split(int group, int depth, int child) {
      first.split(group, depth, child);
      second.split(group, depth, child);
    }
  }
}
