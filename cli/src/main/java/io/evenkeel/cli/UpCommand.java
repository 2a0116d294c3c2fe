package io.evenkeel.cli;

import static java.util.Objects.requireNonNullElse;

import io.evenkeel.config.ClusterConfig.Placement;
import io.evenkeel.config.Lifetime;
import io.evenkeel.launch.SettingsFolder;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.local.LocalCluster;
import io.evenkeel.tools.local.NodeFolder;
import io.evenkeel.tools.local.NodeLayout;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    description = {
      "Start a whole cluster on this machine, and wait until it is ready.",
      "Run again on the same folder, it starts the nodes that are not running. "
          + "A larger --servers or --routers adds nodes."
    })
final class UpCommand implements Callable<Integer> {
  @Option(names = "--dir", required = true, description = "The cluster's folder.")
  private Path dir = Path.of("");

  @Option(names = "--servers", paramLabel = "N", description = "Default: 3.")
  private @Nullable Integer servers;

  @Option(names = "--routers", paramLabel = "N", description = "Default: 1.")
  private @Nullable Integer routers;

  @Option(
      names = "--port",
      description = "The first router's port. The other nodes' follow it. Default: 9200.")
  private @Nullable Integer port;

  @Option(
      names = "--placement",
      paramLabel = "two-choice|hash",
      converter = PlacementName.class,
      description = "How listings are placed. Default: two-choice.")
  private @Nullable Placement placement;

  @Option(names = "--secure", description = "Use TLS and credentials, as between machines.")
  private boolean secure;

  @Mixin private ResumeOption resume = new ResumeOption();

  @Override
  public Integer call() throws IOException {
    LocalCluster cluster;
    int started;
    try (var _ = NodeFolder.lockAllUnder(dir)) {
      cluster = LocalCluster.existsIn(dir) ? reopen() : create();
      resume.apply(dir);
      ResumeOption.reportKeptStopped(cluster.nodes());
      started = cluster.up();
    }
    describe(cluster, started);
    return 0;
  }

  private LocalCluster create() {
    var layout =
        new NodeLayout(
            requireNonNullElse(servers, 3),
            requireNonNullElse(routers, 1),
            requireNonNullElse(port, 9200));
    Placement rule = requireNonNullElse(placement, Placement.TWO_CHOICE);
    return LocalCluster.create(dir, layout, rule, secure, Lifetime.DETACHED);
  }

  private LocalCluster reopen() {
    LocalCluster cluster = LocalCluster.open(dir, Lifetime.DETACHED);
    NodeLayout layout = cluster.layout();
    requireUnchanged("--port", port, layout.port());
    requireUnchanged("--placement", placement, cluster.settings().cluster().placement());
    requireUnchanged("--secure", secure ? true : null, cluster.settings().isSecure());
    cluster.grow(
        requireNonNullElse(servers, layout.servers()),
        requireNonNullElse(routers, layout.routers()));
    return cluster;
  }

  private void requireUnchanged(String option, @Nullable Object given, Object fixed) {
    if (given != null && !given.equals(fixed)) {
      throw new CommandException(
          "The cluster in %s was created with another %s; leave that out or use a new folder."
              .formatted(dir, option));
    }
  }

  private void describe(LocalCluster cluster, int started) {
    System.out.printf(
        "The cluster is ready: %d servers, and %d of its %d nodes were started just now.%n",
        cluster.layout().servers(), started, cluster.nodes().size());
    System.out.println(
        "Each server stands in for a machine, so every copy is really on this one machine.");
    for (URI url : cluster.endpoint().urls()) {
      System.out.println("Router: " + url + "  Status page: " + url + "/_evenkeel/");
    }
    SettingsFolder settings = cluster.settings();
    if (settings.isSecure()) {
      System.out.printf(
          "Connect with: --ca %s --credentials %s%n",
          settings.authority(), cluster.admin().adminCredentials());
    }
    System.out.println("Stop it with: evenkeel down --dir " + dir);
  }
}
