package io.evenkeel.server;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.config.NodeConfig;
import io.evenkeel.fanout.ShareServer;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.LogPosition;
import io.evenkeel.map.MapFollower;
import io.evenkeel.map.Registration;
import io.evenkeel.map.RemoteCoordinators;
import io.evenkeel.map.Replica;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.net.NettyNetwork;
import io.evenkeel.replication.ClientMessage.ScanGroup;
import io.evenkeel.replication.ReplicationParts;
import io.evenkeel.replication.ScanPage;
import io.evenkeel.replication.server.Replication;
import io.evenkeel.rescue.Rescue;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.DetourNetwork;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.Headroom;
import io.evenkeel.runtime.IdleTime;
import io.evenkeel.runtime.Platform;
import io.evenkeel.runtime.SystemThreads;
import io.evenkeel.runtime.ThreadLoop;
import io.evenkeel.runtime.WarmUps;
import io.evenkeel.snapshot.blob.Storage;
import io.evenkeel.store.KeptMap;
import io.evenkeel.store.RecordStore;
import io.evenkeel.store.StoreException;
import io.evenkeel.store.SyncBeat;
import io.evenkeel.vitals.DiskReport;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a server. If its record store fails, it leaves its groups and is of no more use. */
public final class ServerNode implements AutoCloseable {
  static final String RECORDS = "records";

  private static final Logger LOG = LoggerFactory.getLogger(ServerNode.class);
  private static final Duration COMPARISON_PAUSE = Duration.ofSeconds(1);
  private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(5);

  private final ClusterConfig cluster;
  private final NodeConfig node;
  private final Deque<Runnable> closers = new ArrayDeque<>();
  private final RecordStore store;
  private final ClusterMap kept;
  private final DetourNetwork network;
  private final ThreadLoop loop;
  private final Calls calls;
  private final MapFollower maps;
  private final RemoteCoordinators coordinators;
  private final CompletableFuture<Long> joined = new CompletableFuture<>();
  private final CompletableFuture<StoreException> failure = new CompletableFuture<>();

  private volatile Supplier<List<LogPosition>> commits = List::of;
  private volatile BooleanSupplier stuck = () -> false;
  private volatile LongSupplier progress = () -> 0;
  private volatile BooleanSupplier cold = () -> false;
  private volatile IntPredicate leased = _ -> false;
  private volatile @Nullable Replica serving;
  private volatile boolean closed;

  private ServerNode(ClusterConfig cluster, NodeConfig node, Runnable freeAddress)
      throws IOException {
    this.cluster = cluster;
    this.node = node;
    store = Rescue.openStore(records(node), cluster.clusterId());
    closers.push(store::close);
    store.failure().thenAccept(failure::complete);
    try {
      kept = new KeptMap(store).read(node.name());
      freeAddress.run();
      NettyNetwork direct = NettyNetwork.open(cluster, node);
      closers.push(direct::close);
      network = new DetourNetwork(direct);
    } catch (IOException | RuntimeException e) {
      store.close();
      throw e;
    }
    loop = loop("replication");
    calls = new Calls(network, loop);
    calls.serve(
        DiskReport.AskWaiting.class,
        Thread::startVirtualThread, // The disk may hang.
        _ -> CompletableFuture.completedFuture(DiskReport.of(node.name(), records(node), null)));
    maps = MapFollower.forServer(cluster, node.name(), kept, loop, network);
    coordinators = new RemoteCoordinators(cluster, maps, loop, calls);
  }

  static Path records(NodeConfig node) {
    return node.data().resolve(RECORDS);
  }

  /** Returns once it listens. It joins the cluster in the background. */
  public static ServerNode start(ClusterConfig cluster, NodeConfig node, Runnable freeAddress)
      throws IOException {
    ShareServer.refuseFramesForNow();
    var server = new ServerNode(cluster, node, freeAddress);
    var self =
        new Command.RegisterServer(
            node.name(),
            node.address(),
            node.machine(),
            node.zone(),
            Replica.bootId(SocketIdentity.of(node), new SecureRandom().nextInt()));
    Registration.start(
            self,
            server.kept.version() > 0,
            server.maps,
            server.coordinators,
            server.loop,
            server.calls,
            () -> server.commits.get(),
            server.store::spaceToGrow,
            () -> server.stuck.getAsBoolean(),
            () -> server.progress.getAsLong())
        .thenAcceptAsync(
            server::compareAndJoin, task -> Thread.ofPlatform().name("join").daemon().start(task))
        .exceptionally(ServerNode::fatal);
    return server;
  }

  /** Completes with a map version that names this run, once it has started to serve. */
  public CompletableFuture<Long> joined() {
    return joined;
  }

  /** Completes when the record store fails. */
  public CompletableFuture<StoreException> failure() {
    return failure;
  }

  boolean isCold() {
    return cold.getAsBoolean();
  }

  boolean isInSync() {
    Replica self = serving;
    ClusterMap map = maps.current();
    if (self == null) {
      return false;
    }
    List<Group> own =
        map.groupsOf(self.server()).stream()
            .filter(group -> group.members().contains(self.server()))
            .toList();
    // The map alone proves nothing, since a server that is cut off gets no new one.
    return !own.isEmpty()
        && own.stream().allMatch(group -> group.inSync().contains(self) && leased.test(group.id()));
  }

  void handOverLeads() {
    Optional.ofNullable(serving).ifPresent(self -> Handover.run(self, maps, coordinators));
  }

  private void compareAndJoin(Replica self) {
    try (var old = new OldCopies(node.data(), cluster.clusterId(), node.name(), this::scan)) {
      old.compareOrKeep(store, maps.current());
      join(self);
      watchForLoss(self);
      while (!closed && !old.compareKept(maps.current())) {
        Platform.parkNanos(COMPARISON_PAUSE.toNanos());
      }
    } catch (StoreException e) {
      fail(e);
    }
  }

  /** The call's own timeout ends with this run's loop, and the next run needs its checkpoints. */
  private @Nullable ScanPage scan(ServerInfo server, ScanGroup request) {
    return closed
        ? null
        : calls
            .call(server.address(), request, SCAN_TIMEOUT)
            .orTimeout(SCAN_TIMEOUT.toSeconds() + 1, TimeUnit.SECONDS)
            .exceptionally(_ -> null)
            .join();
  }

  private void watchForLoss(Replica self) {
    var gone = new AtomicBoolean();
    var drained = new AtomicBoolean();
    maps.subscribe(
        Runnable::run,
        map -> {
          ServerInfo entry = map.server(self.server());
          if (entry.drained() || entry.state() == ServerInfo.State.DRAINING) {
            drained.set(true);
          }
          if (entry.state() != ServerInfo.State.GONE || gone.getAndSet(true)) {
            return;
          }
          if (entry.bootId() == self.bootId()) {
            Thread.ofPlatform().name("leftovers").daemon().start(() -> rejoin(drained.get()));
          } else {
            // An old map gave this run a number that had been given up. The next run gets another.
            fail(new StoreException("it was drained or declared lost before it started", null));
          }
        });
  }

  /**
   * Ends this run, so that the next joins as a new server. A drained one stays out unless it has
   * set something aside: nobody asks a server that is gone, so health could not tell of that.
   */
  private void rejoin(boolean drained) {
    try (var old = new OldCopies(node.data(), cluster.clusterId(), node.name(), this::scan)) {
      var leftovers =
          new Leftovers(store, node.data(), node.name(), this::scan, Trust.ONLY_IF_NEWER);
      while (!closed && !leftovers.foundAny()) {
        if (leftovers.compare(maps.current()) && !drained) {
          break;
        }
        Platform.parkNanos(COMPARISON_PAUSE.toNanos());
      }
      if (leftovers.trust() == Trust.NONE && !closed) {
        old.keepAsFork(store);
      }
      fail(new StoreException("it was declared lost, and joins again as a new server", null));
    } catch (StoreException e) {
      fail(e);
    }
  }

  private void fail(StoreException cause) {
    if (!closed) {
      failure.complete(cause);
    }
  }

  private synchronized void join(Replica self) {
    if (closed) {
      return;
    }
    var threads = new SystemThreads();
    store.syncOn(new SyncBeat(threads.idlePart(), InstantSource.system()));
    var host =
        new ServerWiring.Host(
            threads,
            loop,
            network,
            calls,
            maps,
            coordinators,
            store,
            new Headroom(
                new IdleTime(Path.of("/proc"), Runtime.getRuntime().availableProcessors())),
            ReplicationParts.Limits.of(SystemThreads.CORES, Runtime.getRuntime().maxMemory()),
            node.data());
    var parts =
        IndexedServer.of(
            cluster,
            self,
            host,
            () -> DiskReport.notable(node.name(), records(node), store.borrowedBytes()),
            new Storage(node.settings()),
            InstantSource.system());
    closers.push(() -> CleanStop.noteIfConfirmed(records(node), self, maps, coordinators));
    closers.push(parts::close);
    ServerWiring wiring = parts.wiring();
    wiring.lowerCompilerOnceWarm();
    if (kept.laidOut() && WarmUps.ARE_ON) {
      wiring.runIn();
      cold = wiring::isCold;
    }
    Replication replication = wiring.replication();
    replication.failure().thenAccept(failure::complete);
    commits = replication::commits;
    stuck = replication::isStuck;
    progress = replication::catchUpProgress;
    leased = replication::holdsLease;
    ExitWatcher.start()
        .ifPresent(
            watcher -> {
              closers.push(watcher::close);
              replication.watchExitWith(watcher);
            });
    maps.subscribe(
        Runnable::run,
        map ->
            store.shedder.follow(
                map.featureLevel(), IndexInfo.mappingVersions(map.indexes()).keySet()));
    wiring.start();
    closers.push(() -> replication.stop().completeOnTimeout(null, 2, TimeUnit.SECONDS).join());
    LOG.info("{} has joined the cluster as server {}", node.name(), self.server());
    serving = self;
    joined.complete(maps.current().version());
  }

  private ThreadLoop loop(String name) {
    var started = new ThreadLoop(name);
    closers.push(started::close);
    return started;
  }

  private static Void fatal(Throwable cause) {
    Thread thread = Thread.currentThread();
    thread.getUncaughtExceptionHandler().uncaughtException(thread, Futures.cause(cause));
    throw new IllegalStateException("the server cannot go on", cause);
  }

  @Override
  public synchronized void close() {
    closed = true;
    while (!closers.isEmpty()) {
      closers.pop().run();
    }
  }
}
