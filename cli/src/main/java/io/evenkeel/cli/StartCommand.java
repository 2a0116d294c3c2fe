package io.evenkeel.cli;

import io.evenkeel.config.Lifetime;
import io.evenkeel.launch.FirstStart;
import io.evenkeel.launch.FoundingTickets;
import io.evenkeel.launch.Location;
import io.evenkeel.launch.SettingsFolder;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.Wait;
import io.evenkeel.tools.local.NodeFolder;
import io.evenkeel.tools.local.NodeLaunch;
import io.evenkeel.tools.local.NodeLayout;
import io.evenkeel.tools.local.NodeLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "start",
    description = {
      "Start this machine's nodes of a cluster in the background.",
      "A coordinator is among them if 'init' named this host as one. Servers are called "
          + "server-MACHINE-0 and so on. Run again, it starts the nodes that are not running."
    })
final class StartCommand implements Callable<Integer> {
  private static final Duration JOIN_LIMIT = Duration.ofSeconds(15);

  @Option(names = "--config", required = true, description = "The folder that 'init' made.")
  private Path config = Path.of("");

  @Option(names = "--dir", required = true, description = "The folder for data and logs.")
  private Path dir = Path.of("");

  @Option(names = "--host", description = "Where others reach this machine. Default: its name.")
  private @Nullable String host;

  @Option(names = "--bind", description = "The interface to listen on. Default: that of --host.")
  private @Nullable String bind;

  @Mixin private Location location = new Location();

  @Option(names = "--servers", paramLabel = "N", description = "Default: 1.")
  private int servers = 1;

  @Option(names = "--routers", paramLabel = "N", description = "Default: 0.")
  private int routers;

  @Option(
      names = "--port",
      description = "The first router's port. Servers listen from 110 above it. Default: 9200.")
  private int port = 9200;

  @Option(names = "--new-cluster", description = FirstStart.HELP)
  private boolean newCluster;

  @Option(names = "--tickets", paramLabel = "DIR", description = FoundingTickets.HELP)
  private @Nullable Path tickets;

  @Option(
      names = "--metrics-port",
      paramLabel = "PORT",
      description = "Where the coordinator serves /metrics. The servers use the ports after it.")
  private @Nullable Integer metricsPort;

  @Mixin private ResumeOption resume = new ResumeOption();

  @Override
  public Integer call() throws IOException {
    var settings = new SettingsFolder(config);
    String reachedAt = Objects.requireNonNullElseGet(host, Location::hostName);
    List<Address> coordinators = settings.cluster().coordinators();
    try (var _ = NodeFolder.lockAllUnder(dir)) {
      List<String> binding = bind == null ? List.of() : List.of("--bind=" + bind);
      List<NodeLaunch> nodes =
          nodes(reachedAt, coordinators).stream().map(node -> node.with(binding)).toList();
      if (nodes.isEmpty()) {
        throw new CommandException("Nothing is to start: " + reachedAt + " is no coordinator.");
      }
      resume.apply(dir);
      List<NodeFolder> folders = nodes.stream().map(NodeLaunch::folder).toList();
      ResumeOption.reportKeptStopped(folders);
      List<NodeLog> started = NodeLaunch.startAll(nodes, settings, Lifetime.DETACHED);
      List<String> names =
          folders.stream().filter(NodeFolder::isRunning).map(NodeFolder::name).toList();
      System.out.printf("Running (%d just started): %s%n", started.size(), String.join(" ", names));
      // Until a restarted server has joined, the cluster's health may still describe its last run.
      if (!newCluster
          && !Wait.until(JOIN_LIMIT, () -> started.stream().noneMatch(NodeLog::isJoining))) {
        System.out.println("Some servers have not joined yet. They will keep trying.");
      }
    }
    return 0;
  }

  private List<NodeLaunch> nodes(String reachedAt, List<Address> coordinators) {
    var layout = new NodeLayout(servers, routers, port);
    String machine = location.machine();
    var nodes = new ArrayList<NodeLaunch>();
    for (int i = 0; i < coordinators.size(); i++) {
      if (coordinators.get(i).host().equals(reachedAt)) {
        NodeFolder folder = NodeFolder.of(dir, "coordinator-" + i);
        NodeLaunch node =
            metered(NodeLaunch.coordinator(folder, coordinators.get(i)), nodes.size());
        if (tickets != null) {
          node = node.with(List.of("--tickets=" + tickets.toAbsolutePath()));
        }
        nodes.add(newCluster ? node.with(List.of("--new-cluster")) : node);
      }
    }
    // The first port is a coordinator's even where there is none, so that all machines are alike.
    int firstServer = Math.max(1, nodes.size());
    for (int i = 0; i < servers; i++) {
      NodeFolder folder = NodeFolder.of(dir, "server-" + machine + "-" + i);
      var address = new Address(reachedAt, layout.serverPort(i));
      nodes.add(
          metered(
              NodeLaunch.server(folder, address, machine, location.zone(), servers),
              firstServer + i));
    }
    for (int i = 0; i < routers; i++) {
      NodeFolder folder = NodeFolder.of(dir, "router-" + machine + "-" + i);
      var address = new Address(reachedAt, layout.routerPort(i));
      nodes.add(NodeLaunch.router(folder, address, layout.httpPort(i)));
    }
    return nodes;
  }

  private NodeLaunch metered(NodeLaunch node, int offset) {
    if (metricsPort == null) {
      return node;
    }
    if (metricsPort < 1 || metricsPort > 65_535 - offset) {
      throw new CommandException(
          "--metrics-port and a port for each server must be from 1 to 65535.");
    }
    return node.withMetricsPort(metricsPort + offset);
  }
}
