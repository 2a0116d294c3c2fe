package io.evenkeel.tools.verify;

import io.evenkeel.config.ClusterConfig.Placement;
import io.evenkeel.config.Lifetime;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.Wait;
import io.evenkeel.tools.client.ClientOptions;
import io.evenkeel.tools.client.Endpoint;
import io.evenkeel.tools.local.LocalCluster;
import io.evenkeel.tools.local.NodeLayout;
import io.evenkeel.tools.local.PortBlock;
import io.evenkeel.tools.verify.clients.ClientThreads;
import io.evenkeel.tools.verify.clients.Listings;
import io.evenkeel.tools.verify.clients.Observer;
import io.evenkeel.tools.verify.clients.Routers;
import io.evenkeel.tools.verify.clients.Session;
import io.evenkeel.tools.verify.faults.FaultKind;
import io.evenkeel.tools.verify.faults.Saboteur;
import io.evenkeel.tools.verify.faults.Stage;
import io.evenkeel.tools.verify.faults.Switchboard;
import io.evenkeel.tools.verify.history.Event.End;
import io.evenkeel.tools.verify.history.Recorder;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code verify} command. */
@Command(
    name = "verify",
    subcommands = CheckCommand.class,
    description = {
      "Check the promises under load and faults.",
      "Starts a local cluster and harms it. If --url is typed, it uses that cluster's index "
          + "'verify' instead, and the faults are yours to cause."
    })
public final class VerifyCommand implements Callable<Integer> {
  private static final int ROUTERS = 3;
  private static final int FEWEST_SERVERS = 4;

  /** Makes a router send its searches through relays. */
  private static final String AS_IN_A_LARGE_CLUSTER = "-Devenkeel.directOwners=1";

  /** What goes on while the clients work. */
  private interface Meanwhile {
    void run(Session session, ClientThreads workload, List<FaultKind> kinds, int seconds)
        throws IOException;
  }

  @Option(
      names = "--seconds",
      description = "How long to go on. Default: each fault once, or 60 with --url.")
  private int seconds;

  @Option(
      names = "--until",
      paramLabel = "FILE",
      description = "With --url: go on until this file exists, in place of --seconds.")
  private @Nullable Path until;

  @Option(
      names = "--recreate-seconds",
      paramLabel = "N",
      description = "Afterwards, delete and create the index again and again for so long.")
  private int recreateSeconds;

  @Option(names = "--seed", description = "Chooses the faults and their order. Default: random.")
  private long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      description = "Default: all of ${COMPLETION-CANDIDATES}.")
  private List<FaultKind> faults = List.of(FaultKind.values());

  @Option(names = "--servers", paramLabel = "N", description = "Of the local cluster. Default: 6.")
  private int servers = 6;

  @Option(names = "--clients", paramLabel = "N", description = "Of each of 3 kinds. Default: 3.")
  private int clients = 3;

  @Option(
      names = "--listings",
      paramLabel = "N",
      description = "To load first; at least 500 per server. Default: 24000.")
  private int listings = 24_000;

  @Option(
      names = "--dir",
      description = "A new folder for the history and the nodes. Default: a temporary one.")
  private @Nullable Path dir;

  @Option(
      names = "--guest",
      paramLabel = "INDEX",
      description = "With --url: work lightly in this existing index, which gains three fields.")
  private String index = Listings.OWN_INDEX;

  @Mixin private ClientOptions remote = new ClientOptions();

  @SuppressWarnings("NullAway.Init") // Set by picocli.
  @Spec
  private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    if (seconds < 0 || recreateSeconds < 0 || clients < 1 || listings < 2) {
      throw new CommandException("Times, --clients and --listings must be positive.");
    }
    if (servers < FEWEST_SERVERS || servers > PortBlock.MAX_SERVERS) {
      throw new CommandException(
          "--servers must be from %d to %d.".formatted(FEWEST_SERVERS, PortBlock.MAX_SERVERS));
    }
    boolean local = !spec.commandLine().getParseResult().hasMatchedOption("--url");
    if (local && !index.equals(Listings.OWN_INDEX)) {
      throw new CommandException("--guest needs --url.");
    }
    if (until != null && (local || seconds > 0 || recreateSeconds > 0)) {
      throw new CommandException("--until needs --url, and goes with no other time.");
    }
    if (recreateSeconds > 0 && !index.equals(Listings.OWN_INDEX)) {
      throw new CommandException("A guest never deletes the index; leave out --recreate-seconds.");
    }
    Path folder = dir == null ? Files.createTempDirectory("evenkeel-verify") : dir;
    Path history = Files.createDirectories(folder).resolve("history.jsonl.gz");
    if (Files.exists(history) || LocalCluster.existsIn(folder)) {
      throw new CommandException(folder + " holds an earlier run or a cluster; give a new --dir.");
    }
    out().printf("Seed %d. The history goes to %s.%n", seed, history);
    if (!local) {
      record(remote.endpoint(), history, (_, _, _, time) -> standBy(time));
      return HistoryReport.print(List.of(history), List.of(), out());
    }
    recordLocally(folder, history);
    int exit = HistoryReport.print(List.of(history), List.of(), out());
    if (exit == 0) {
      IOUtils.rm(folder.resolve("nodes"));
    }
    return exit;
  }

  private void standBy(int time) {
    if (until == null) {
      Wait.sleep(Duration.ofSeconds(time == 0 ? 60 : time));
      return;
    }
    while (!Files.exists(until)) {
      Wait.sleep(Duration.ofMillis(200));
    }
  }

  private void recordLocally(Path folder, Path history) throws IOException {
    try (PortBlock ports = PortBlock.claim()) {
      var layout = new NodeLayout(servers, ROUTERS, ports.port());
      boolean proxied = faults.stream().anyMatch(FaultKind::cutsLinks);
      String host = proxied ? Switchboard.HOST : "127.0.0.1";
      var cluster =
          LocalCluster.create(folder, layout, Placement.TWO_CHOICE, false, Lifetime.BRIEF, host);
      try (var network = new Switchboard(cluster)) {
        network.connectAll();
        Stage.addJvmOption(cluster.node("router-" + (ROUTERS - 1)), AS_IN_A_LARGE_CLUSTER);
        cluster.up();
        record(
            cluster.endpoint(),
            history,
            (session, workload, kinds, time) ->
                new Saboteur(new Stage(cluster, network, session, workload, seed), out())
                    .run(kinds, Duration.ofSeconds(time)));
      } finally {
        cluster.killAll();
      }
    }
  }

  private void record(Endpoint endpoint, Path history, Meanwhile meanwhile) throws IOException {
    String run = "r" + Long.toString(ThreadLocalRandom.current().nextLong(1L << 40), 36);
    try (var recorder = new Recorder(history, run);
        var routers = new Routers(endpoint, recorder)) {
      var session = new Session(routers, recorder, new Listings(index, run, listings / 2));
      try (ClientThreads workload = ClientThreads.start(session, clients, seed)) {
        out().println("The listings are loaded, and the clients are running.");
        meanwhile.run(session, workload, faults, seconds);
      }
      new Observer(session).settle();
      if (recreateSeconds > 0) {
        recreate(session, meanwhile);
      }
      recorder.add(new End(recorder.now()));
    }
  }

  private void recreate(Session session, Meanwhile meanwhile) throws IOException {
    try (ClientThreads workload = ClientThreads.recreating(session, seed)) {
      out().println("The index is now deleted and created again and again.");
      var kinds = faults.stream().filter(kind -> !kind.writes()).toList();
      meanwhile.run(session, workload, kinds, recreateSeconds);
    }
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }
}
