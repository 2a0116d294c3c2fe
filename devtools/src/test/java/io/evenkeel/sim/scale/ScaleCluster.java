package io.evenkeel.sim.scale;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.coordinator.Coordinator;
import io.evenkeel.coordinator.Tuning;
import io.evenkeel.index.Counters;
import io.evenkeel.index.Edition;
import io.evenkeel.index.Rests;
import io.evenkeel.index.ServedListings;
import io.evenkeel.index.SmallIndex;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.MapFollower;
import io.evenkeel.map.Registration;
import io.evenkeel.map.RemoteCoordinators;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.ReplicationParts;
import io.evenkeel.router.RouterWiring;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.DetourNetwork;
import io.evenkeel.runtime.DiskSpace.Level;
import io.evenkeel.runtime.Headroom;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.schema.Schema;
import io.evenkeel.server.ServerWiring;
import io.evenkeel.sim.SimCoordinators;
import io.evenkeel.sim.SimDisk;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.store.PreloadedDisk;
import io.evenkeel.store.RecordStore;
import io.evenkeel.tools.corpus.Corpus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** Coordinators, servers and routers on simulated machines, with one preloaded index. */
final class ScaleCluster {
  private static final int COORDINATORS = 3;
  private static final int ZONES = 3;

  private static final int COORDINATOR_CORES = 2;

  private static final long ROUTER_MEMORY_BYTES = 512 << 20;

  /** Time for the first leases, caps and statistics. */
  private static final Duration SETTLING = Duration.ofSeconds(6);

  /** A router, with the threads that stand in for its HTTP server. */
  record Router(RouterWiring wiring, Executor http, Port port) {}

  /** What every process starts with. */
  private record Booted(Node node, Loop loop, DetourNetwork network, Calls calls) {}

  final SimWorld world;
  final Scheduler scheduler;
  final List<Machine> serverMachines = new ArrayList<>();
  final List<Port> ports = new ArrayList<>();
  final List<Router> routers = new ArrayList<>();
  final List<StandInIndex> indexes = new ArrayList<>();
  final Preload preload;

  private final Settings settings;
  private final ClusterConfig config;
  private final SplittableRandom random;
  private final Port.Switch network = new Port.Switch();
  private final List<Coordinator> coordinators = new ArrayList<>();
  private final ServedListings forStatistics = new ServedListings(SmallIndex.ofTitles("nurse"), 0);
  private int machines;

  private int added;

  /** Returns once the cluster has settled. */
  ScaleCluster(Settings settings, Scheduler scheduler) {
    this.settings = settings;
    this.scheduler = scheduler;
    world = scheduler.world;
    random = new SplittableRandom(world.random().nextLong());
    int groups = ClusterConfig.defaultGroups(settings.servers);
    ClusterConfig usual = SimCoordinators.cluster(COORDINATORS, settings.servers, groups, 3);
    config =
        new ClusterConfig(
            usual.clusterId(),
            usual.coordinators(),
            settings.servers,
            groups,
            3,
            settings.placement);
    while (coordinators.size() < COORDINATORS) {
      startCoordinator(coordinators.size());
    }
    // What is on a server's disk depends on the layout, so it opens its store only after that.
    var openings = new ArrayList<Supplier<CompletableFuture<?>>>();
    while (openings.size() < settings.servers) {
      openings.add(registerServer(openings.size()));
    }
    while (routers.size() < settings.routers) {
      startRouter(routers.size());
    }
    await(() -> map().laidOut(), "the layout");
    createIndex();
    var texts = new TextPool(Schema.parse(map().indexes().getFirst().definition()), settings.seed);
    preload = new Preload(map(), texts, Math.multiplyExact(settings.servers, settings.listings));
    var opened =
        CompletableFuture.allOf(
            openings.stream().map(Supplier::get).toArray(CompletableFuture[]::new));
    await(opened::isDone, "the servers");
    opened.join();
    world.runFor(SETTLING);
  }

  ClusterMap map() {
    return coordinators.getFirst().map();
  }

  void growTo(int servers) {
    while (settings.servers + added < servers) {
      var _ = registerServer(settings.servers + added++).get();
    }
  }

  /** It gets no more requests. */
  void cutOffRouterWithMost(String messages) {
    Router victim =
        Collections.max(
            routers,
            Comparator.comparingLong(
                each -> each.port.traffic.getOrDefault(messages, new Port.Traffic()).messages));
    victim.port.node.machine.cutOff = true;
    routers.remove(victim);
  }

  private void await(BooleanSupplier condition, String what) {
    if (!world.runUntil(condition, Duration.ofMinutes(2))) {
      throw new AssertionError("seed " + world.seed() + ": waited in vain for " + what);
    }
  }

  private Booted boot(Address address, Machine machine, int cores, String mainLoop) {
    var node = new Node(machine, cores, random.split());
    int threads = mainLoop.equals("router") ? RouterWiring.networkThreads(config, cores) : 1;
    ports.add(new Port(network, address, node, threads));
    var detours = new DetourNetwork(ports.getLast());
    Loop loop = node.loop(mainLoop);
    return new Booted(node, loop, detours, new Calls(detours, loop));
  }

  private Booted bootAlone(Address address, int cores, String mainLoop) {
    return boot(address, newMachine(address.host(), "", cores), cores, mainLoop);
  }

  private Machine newMachine(String name, String zone, int cores) {
    int perSlow = (int) scheduler.value(Cost.MACHINES_PER_SLOW);
    Machine.Kind kind = Machine.Kind.USUAL;
    if (perSlow > 0 && machines % perSlow == perSlow / 4) {
      kind = Machine.Kind.SLOW;
    } else if (perSlow > 0 && machines % perSlow == 3 * perSlow / 4) {
      kind = Machine.Kind.NEXT_SLOWEST;
    }
    machines++;
    return new Machine(scheduler, name, zone, cores, kind, random.split());
  }

  private void startCoordinator(int number) {
    Booted own = bootAlone(config.coordinators().get(number), COORDINATOR_CORES, "coordinator");
    var disk = new SimDisk();
    Coordinator.create(config, number, disk);
    var tuning =
        new Tuning(Duration.ofSeconds(settings.graceSeconds), Tuning.DEFAULT.checkpointEntries());
    coordinators.add(Coordinator.start(config, tuning, disk, own.loop, own.network, own.calls));
  }

  private void startRouter(int number) {
    Booted own = bootAlone(new Address("router-" + number, 1), settings.routerCores, "router");
    var maps = MapFollower.start(config, own.loop, own.network);
    var memory = new MemoryBudget(ROUTER_MEMORY_BYTES);
    routers.add(
        new Router(
            RouterWiring.start(config, own.node, own.loop, own.network, own.calls, maps, memory),
            own.node.pool("http", settings.routerCores),
            ports.getLast()));
  }

  private void createIndex() {
    String definition = Schema.define(("{\"mappings\":" + Corpus.mapping() + "}").getBytes(UTF_8));
    var index = new Command.ChangeIndexes.NewIndex("jobs", definition, 0);
    var create = new Command.ChangeIndexes(1, Map.of(), index, Map.of(), List.of());
    world.runFor(Duration.ofSeconds(2));
    var _ = routers.getFirst().wiring.coordinators().submit(create);
    await(() -> !map().indexes().isEmpty(), "the index");
    world.runFor(Duration.ofSeconds(2));
  }

  /** Returns what makes the server open its store and start. */
  private Supplier<CompletableFuture<?>> registerServer(int number) {
    if (number % settings.perMachine == 0) {
      int next = serverMachines.size();
      int cores = (int) Math.max(1, Math.round(settings.perMachine * settings.cores));
      serverMachines.add(newMachine("machine-" + next, "zone-" + next % ZONES, cores));
    }
    Machine machine = serverMachines.getLast();
    var address = new Address("server-" + number, 1);
    Booted own = boot(address, machine, (int) Math.ceil(settings.cores), "replication");
    var maps =
        MapFollower.forServer(config, address.host(), ClusterMap.EMPTY, own.loop, own.network);
    var remote = new RemoteCoordinators(config, maps, own.loop, own.calls);
    var self =
        new Command.RegisterServer(
            address.host(), address, machine.name, machine.zone, random.nextLong());
    var registered =
        Registration.start(
            self,
            false,
            maps,
            remote,
            own.loop,
            own.calls,
            List::of,
            () -> Level.AMPLE,
            () -> false,
            () -> 0);
    return () -> registered.thenAcceptAsync(run -> open(own, run, maps, remote), own.loop);
  }

  private void open(Booted own, Replica run, MapFollower maps, RemoteCoordinators remote) {
    List<Integer> groups =
        run.server() >= settings.servers
            ? List.of()
            : map().groupsOf(run.server()).stream().map(Group::id).toList();
    var disk = new PreloadedDisk(scheduler, own.node.loop("disk"), preload, groups);
    var store = new RecordStore(disk, config.clusterId());
    var headroom = new Headroom(own.node.machine.idlePart());
    var rests = new Rests(run.server(), preload.index.id(), headroom, own.loop.nowNanos());
    var index = new StandInIndex(own.node, preload, disk, store, rests, maps, groups);
    indexes.add(index);
    new ServerWiring(
            config,
            run,
            new ServerWiring.Host(
                own.node,
                own.loop,
                own.network,
                own.calls,
                maps,
                remote,
                store,
                headroom,
                ReplicationParts.Limits.of((int) settings.cores, Long.MAX_VALUE),
                Path.of(System.getProperty("java.io.tmpdir"))),
            new ServerWiring.Index(
                index,
                index,
                new StandInKernel(
                    run.server(),
                    scheduler,
                    preload,
                    new StandInFacets(settings.facetValues),
                    random.split()),
                index,
                this::readServed,
                (_, group) -> index.searchablePosition(group)))
        .start();
  }

  private <T> T readServed(
      Edition edition, Counters counters, Function<ServedListings, T> reading) {
    return reading.apply(forStatistics);
  }
}
