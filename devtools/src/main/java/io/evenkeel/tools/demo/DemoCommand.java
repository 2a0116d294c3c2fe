package io.evenkeel.tools.demo;

import io.evenkeel.config.ClusterConfig.Placement;
import io.evenkeel.config.Lifetime;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.bench.Target;
import io.evenkeel.tools.corpus.Corpus;
import io.evenkeel.tools.local.LocalCluster;
import io.evenkeel.tools.local.NodeLayout;
import io.evenkeel.tools.local.PortBlock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Gives the tour a cluster in a temporary folder, and removes both afterwards. */
@Command(
    name = "demo",
    description = "Start a local cluster, load listings, search them under writes, and stop.")
public final class DemoCommand implements Callable<Integer> {
  private static final int WORDS = 150;
  private static final int LEAST_PER_SERVER = 500;

  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(names = "--servers", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int servers = 6;

  @Option(names = "--listings", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int listings = 9_000;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "How long to search under writes. Default: ${DEFAULT-VALUE}.")
  private int seconds = 10;

  @Option(
      names = "--port",
      description = "The router's port. The other nodes' follow it. Default: a free one.")
  private @Nullable Integer port;

  @Override
  public Integer call() throws IOException {
    if (servers < 3 || servers > PortBlock.MAX_SERVERS) {
      throw new CommandException("The demo runs 3 to " + PortBlock.MAX_SERVERS + " servers.");
    }
    if (listings < LEAST_PER_SERVER * servers || seconds < 1) {
      throw new CommandException(
          "The demo needs "
              + LEAST_PER_SERVER
              + " listings for each server, and a second or more.");
    }
    var page = new Page(spec.commandLine().getOut());
    try (var ports = PortBlock.claim()) {
      Path dir = Files.createTempDirectory("evenkeel-demo-");
      dir.toFile().deleteOnExit(); // In case the port is refused.
      var layout = new NodeLayout(servers, 1, Objects.requireNonNullElse(port, ports.port()));
      var cluster = LocalCluster.create(dir, layout, Placement.TWO_CHOICE, false, Lifetime.BRIEF);
      // A hook, so that Ctrl-C leaves nothing behind either.
      Runtime.getRuntime().addShutdownHook(new Thread(() -> remove(cluster, dir)));
      return tour(cluster, page) ? 0 : 1;
    }
  }

  private boolean tour(LocalCluster cluster, Page page) {
    page.heading("Starting a cluster");
    int processes = cluster.up();
    page.say("%d processes are up: 3 coordinators, %d servers and a router.", processes, servers);
    page.say("Each server stands in for a machine, and each listing is stored on three.");
    page.say("Status page: %s/_evenkeel/", cluster.endpoint().urls().getFirst());
    boolean right;
    try (var target = new Target(cluster.endpoint(), "jobs")) {
      right = new Tour(target, new Corpus(1, listings, WORDS), servers, page).run(seconds);
    }
    page.heading("Stopping the cluster and removing its data");
    cluster.killAll();
    page.say("To keep a cluster and search your own listings:");
    page.say("  bin/evenkeel up --dir my-cluster");
    page.say("  bin/evenkeel load listings.csv --index jobs");
    page.say("  bin/evenkeel search registered nurse");
    return right;
  }

  private static void remove(LocalCluster cluster, Path dir) {
    cluster.killAll();
    try {
      IOUtils.rm(dir);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
