package io.evenkeel.sim.cluster;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.http.Departure;
import io.evenkeel.http.SimHttp;
import io.evenkeel.index.ServerIndexes;
import io.evenkeel.map.RemoteCoordinators;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.ReplicationParts;
import io.evenkeel.replication.SimServer;
import io.evenkeel.router.RouterApi;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Headroom;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.server.IndexedServer;
import io.evenkeel.server.ServerWiring;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimThreads;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.snapshot.blob.Storage;
import io.evenkeel.store.RecordStore;
import io.evenkeel.vitals.DiskReport;
import io.evenkeel.wire.Codec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.lucene.util.IOUtils;

/** Starts servers and routers with all their parts, wired by the product's own classes. */
final class WholeNodes implements AutoCloseable {
  private static final Instant START = Instant.parse("2026-01-01T00:00:00Z");
  private static final Path MEMORY = Path.of("/dev/shm");

  /** Otherwise servers would differ on a write or a move too briefly for a search to meet it. */
  private static final Duration SLOW_INDEX = Duration.ofMillis(300);

  final InstantSource time;

  /** How far nodes' wall clocks are ahead of the true {@link #time}. */
  final Map<Address, Duration> clockErrors = new HashMap<>();

  private final Path root;
  private final Map<SimNode, IndexedServer> runs = new LinkedHashMap<>();
  private final Map<ServerProcess, Path> folders = new HashMap<>();

  ReplicationParts.Limits limits = SimServer.LIMITS;

  /** Is given the threads of each server that starts. */
  Consumer<SimThreads> onServerStart = _ -> {};

  /** The search index maps real files. They are kept in memory if possible, to spare the syncs. */
  WholeNodes(SimWorld world) {
    // A real server answers this in ServerNode, which is not simulated.
    Codec.accept(DiskReport.AskWaiting.class);
    time = () -> START.plusNanos(world.nowNanos());
    root =
        newFolder(
            Files.isWritable(MEMORY) ? MEMORY : Path.of(System.getProperty("java.io.tmpdir")));
  }

  private static Path newFolder(Path parent) {
    try {
      return Files.createTempDirectory(parent, "evenkeel-sim-");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** It mostly finds the index files of its last run, whatever has become of the record store. */
  SimServer startServer(
      ClusterConfig config, ServerProcess process, Replica self, RemoteCoordinators coordinators) {
    SimNode node = process.node;
    if (node.random().nextInt(5) == 0) {
      folders.remove(process);
    }
    if (node.random().nextInt(3) == 0) {
      node.threads().lag(SLOW_INDEX);
    }
    onServerStart.accept(node.threads());
    var store = new RecordStore(process.disk.mount(node), "simulated");
    var host =
        new ServerWiring.Host(
            node.threads(),
            node,
            node.network(),
            node.calls(),
            process.maps,
            coordinators,
            store,
            new Headroom(),
            limits,
            folders.computeIfAbsent(process, _ -> newFolder(root)));
    node.threads()
        .within(
            () -> {
              runs.put(
                  node, IndexedServer.of(config, self, host, List::of, storage(), clockOf(node)));
              runs.get(node).wiring().start();
            });
    return new SimServer(
        node, self, store, null, runs.get(node).wiring().replication(), null, null);
  }

  SimHttp startRouter(ClusterConfig config, RouterProcess process) {
    SimNode node = process.node;
    var memory = new MemoryBudget(256 << 20);
    var host =
        new RouterApi.Host(
            node.threads(), node, node.network(), node.calls(), process.maps, memory, 9200);
    var api =
        RouterApi.start(
            config, process.toString(), host, new Departure(node), storage(), clockOf(node));
    return new SimHttp(node.threads(), api.routes(), memory);
  }

  private InstantSource clockOf(SimNode node) {
    return () -> time.instant().plus(clockErrors.getOrDefault(node.self(), Duration.ZERO));
  }

  /** Those of a server that is {@linkplain ServerProcess#run running}. */
  ServerIndexes indexesOf(ServerProcess server) {
    return runs.get(server.node).index();
  }

  Storage storage() {
    return new Storage(root);
  }

  @Override
  public void close() {
    runs.forEach(
        (node, server) -> {
          node.crash(false);
          node.threads().cleanUp(server::close);
        });
    try {
      IOUtils.rm(root);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
