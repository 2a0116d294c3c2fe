package io.evenkeel.tools.local;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.config.ClusterConfig.Placement;
import io.evenkeel.config.Lifetime;
import io.evenkeel.launch.FirstStart;
import io.evenkeel.launch.SettingsFile;
import io.evenkeel.launch.SettingsFolder;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Endpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * A whole cluster on 127.0.0.1, one process per node: three coordinators, servers that each stand
 * in for a machine, and routers. Closing it stops them.
 */
public final class LocalCluster implements AutoCloseable {
  public static final int COORDINATORS = 3;

  private static final String HOST = "127.0.0.1";
  private static final int ZONES = 3;
  private static final Duration READY_LIMIT = Duration.ofMinutes(3);

  private final Path dir;
  private final SettingsFolder settings;
  private final Lifetime lifetime;
  private final Map<NodeFolder, NodeLog> startedServers = new ConcurrentHashMap<>();

  private LocalCluster(Path dir, Lifetime lifetime) {
    this.dir = dir;
    this.settings = new SettingsFolder(dir);
    this.lifetime = lifetime;
  }

  public static boolean existsIn(Path dir) {
    return Files.exists(layoutFile(dir));
  }

  /**
   * Writes a new cluster's settings. Nothing runs until {@link #up}.
   *
   * @param secure whether to use mutual TLS, HTTPS and credentials, as between machines
   */
  public static LocalCluster create(
      Path dir, NodeLayout layout, Placement placement, boolean secure, Lifetime lifetime) {
    return create(dir, layout, placement, secure, lifetime, HOST);
  }

  /**
   * The same, with nodes that call each other by a host name. They still listen on 127.0.0.1, and
   * each one's {@link NodeFolder#jvmOptions} can send its traffic there through a proxy.
   */
  public static LocalCluster create(
      Path dir,
      NodeLayout layout,
      Placement placement,
      boolean secure,
      Lifetime lifetime,
      String host) {
    if (layout.servers() < 2 || layout.routers() < 1) {
      throw new CommandException("A cluster needs at least two servers and one router.");
    }
    if (Files.exists(dir.resolve("nodes"))
        && NodeFolder.allUnder(dir).stream().anyMatch(node -> Files.exists(node.data()))) {
      throw new CommandException(
          dir
              + " holds nodes that 'up' did not make; use 'start' for those, or choose a new folder.");
    }
    List<Address> coordinators =
        IntStream.range(0, COORDINATORS)
            .mapToObj(i -> new Address(host, layout.coordinatorPort(i)))
            .toList();
    int groups = ClusterConfig.defaultGroups(layout.servers());
    var config =
        new ClusterConfig(
            SettingsAdmin.newClusterId(), coordinators, layout.servers(), groups, 3, placement);
    var cluster = new LocalCluster(dir, lifetime);
    // Checked before anything is written, so that a second try may choose another port.
    NodeLaunch.requireFree(layout.allPorts(COORDINATORS));
    try {
      if (secure) {
        cluster.admin().createSecure(config, List.of());
      } else {
        cluster.admin().createInsecure(config);
      }
      for (int i = 0; i < COORDINATORS; i++) {
        FirstStart.prepare(config, i, NodeFolder.of(dir, "coordinator-" + i).data());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (GeneralSecurityException e) {
      throw new CommandException("Cannot make certificates: " + e.getMessage(), e);
    }
    SettingsFile.write(layoutFile(dir), layout);
    return cluster;
  }

  /** The cluster in a folder, running or not. */
  public static LocalCluster open(Path dir, Lifetime lifetime) {
    if (!existsIn(dir)) {
      throw new CommandException("There is no local cluster in " + dir + ".");
    }
    return new LocalCluster(dir, lifetime);
  }

  /** Starts the nodes that are not running, waits for green, and returns how many it started. */
  public int up() {
    int started = startAll();
    // Unless it was drained, a node that is kept stopped keeps the cluster from green.
    boolean whole = nodes().stream().noneMatch(NodeFolder::isKeptStopped);
    String status = whole ? "green" : "yellow";
    awaitRouters(
        READY_LIMIT,
        (readiness, router) -> readiness.awaitHealth(router, status, /* mayStillFill= */ true));
    return started;
  }

  /** Starts the nodes that are not running, and returns as soon as they listen. */
  public int startAll() {
    return start(launches());
  }

  /** Starts one node unless it is running, and returns as soon as it listens. */
  public void start(String name) {
    start(List.of(launch(name)));
  }

  private int start(List<NodeLaunch> nodes) {
    List<NodeLog> started = NodeLaunch.startAll(nodes, settings, lifetime);
    started.stream().filter(NodeLog::isServer).forEach(log -> startedServers.put(log.node(), log));
    return started.size();
  }

  /**
   * Changes the numbers of servers and routers. The new ones run after the next {@link #up}. Only
   * nodes that were never started can be taken away.
   */
  public void grow(int servers, int routers) {
    NodeLayout now = layout();
    var next = new NodeLayout(servers, routers, now.port());
    if (servers < Math.min(now.servers(), settings.cluster().initialServers())
        || routers < 1
        || hasStarted("server-", servers, now.servers())
        || hasStarted("router-", routers, now.routers())) {
      throw new CommandException(
          "The cluster in %s has %d servers and %d routers, and 'up' only adds nodes."
              .formatted(dir, now.servers(), now.routers()));
    }
    var added = new ArrayList<>(next.allPorts(COORDINATORS));
    added.removeAll(now.allPorts(COORDINATORS));
    NodeLaunch.requireFree(added);
    SettingsFile.write(layoutFile(dir), next);
  }

  private boolean hasStarted(String kind, int from, int to) {
    return IntStream.range(from, to)
        .anyMatch(i -> Files.exists(NodeFolder.of(dir, kind + i).dir()));
  }

  /** Waits until every running router reports this health, green or yellow, or a better one. */
  public void awaitHealth(String status, Duration limit) {
    awaitRouters(limit, (readiness, router) -> readiness.awaitHealth(router, status, false));
  }

  /** Waits for green with no server down. Green alone allows for one that others have replaced. */
  public void awaitRecovery(Duration limit) {
    awaitRouters(limit, Readiness::awaitRecovery);
  }

  private void awaitRouters(Duration limit, BiConsumer<Readiness, ClusterClient> wait) {
    var readiness = new Readiness(limit);
    startedServers.values().stream()
        .filter(log -> log.node().isRunning())
        .forEach(readiness::awaitJoin);
    Endpoint all = endpoint();
    for (int router = 0; router < all.urls().size(); router++) {
      if (node("router-" + router).isRunning()) {
        try (var client = new ClusterClient(all.only(all.urls().get(router)))) {
          wait.accept(readiness, client);
        }
      }
    }
  }

  /** Stops every node, giving each time to close its files. */
  public void down() {
    NodeFolder.stop(nodes());
  }

  /** Kills every node, as a crash would. */
  public void killAll() {
    List<NodeFolder> nodes = nodes();
    nodes.forEach(node -> node.process().ifPresent(ProcessHandle::destroyForcibly));
    nodes.forEach(NodeFolder::kill);
  }

  @Override
  public void close() {
    down();
  }

  /** The node with a name such as {@code server-0}, to kill, stop, pause or resume. */
  public NodeFolder node(String name) {
    return launch(name).folder();
  }

  public List<NodeFolder> nodes() {
    return launches().stream().map(NodeLaunch::folder).toList();
  }

  public NodeLayout layout() {
    return SettingsFile.read(layoutFile(dir), NodeLayout.class);
  }

  public SettingsFolder settings() {
    return settings;
  }

  public SettingsAdmin admin() {
    return new SettingsAdmin(settings);
  }

  /** All the routers, with an admin's credentials if the cluster is secure. */
  public Endpoint endpoint() {
    NodeLayout layout = layout();
    String scheme = settings.isSecure() ? "https://" : "http://";
    List<URI> urls =
        IntStream.range(0, layout.routers())
            .mapToObj(i -> URI.create(scheme + HOST + ":" + layout.httpPort(i)))
            .toList();
    return settings.isSecure()
        ? Endpoint.of(urls, admin().adminCredentials(), settings.authority())
        : Endpoint.of(urls);
  }

  private NodeLaunch launch(String name) {
    return launches().stream()
        .filter(launch -> launch.folder().name().equals(name))
        .findFirst()
        .orElseThrow(() -> new CommandException("There is no node " + name + " in " + dir + "."));
  }

  private List<NodeLaunch> launches() {
    NodeLayout layout = layout();
    String host = settings.cluster().coordinators().getFirst().host();
    var launches = new ArrayList<NodeLaunch>();
    for (int i = 0; i < COORDINATORS; i++) {
      var address = new Address(host, layout.coordinatorPort(i));
      launches.add(NodeLaunch.coordinator(NodeFolder.of(dir, "coordinator-" + i), address));
    }
    for (int i = 0; i < layout.servers(); i++) {
      var address = new Address(host, layout.serverPort(i));
      NodeFolder folder = NodeFolder.of(dir, "server-" + i);
      launches.add(
          NodeLaunch.server(
              folder, address, "machine-" + i, "zone-" + i % ZONES, layout.servers()));
    }
    for (int i = 0; i < layout.routers(); i++) {
      var address = new Address(host, layout.routerPort(i));
      NodeFolder folder = NodeFolder.of(dir, "router-" + i);
      launches.add(NodeLaunch.router(folder, address, layout.httpPort(i)));
    }
    return launches.stream().map(launch -> launch.with(List.of("--bind=" + HOST))).toList();
  }

  private static Path layoutFile(Path dir) {
    return dir.resolve("local.json");
  }
}
