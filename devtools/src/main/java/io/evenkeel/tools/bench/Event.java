package io.evenkeel.tools.bench;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.Libc;
import io.evenkeel.runtime.Wait;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.local.LocalCluster;
import io.evenkeel.tools.local.NodeFolder;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** A restart or a failure in a local cluster. It says when each of its parts happens. */
record Event(Kind kind, LocalCluster cluster, StepPrinter report, long stepStartNanos) {
  private static final Duration AWAY = Duration.ofSeconds(10);
  private static final Duration PATIENCE = Duration.ofMinutes(10);
  private static final int ROLLED = 3;
  private static final long CORE_MASK_BYTES = 128;

  enum Kind {
    ROLL,
    DRAIN,
    KILL,
    FREEZE,
    LOSE,
    RESTART;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Needs a platform thread of its own. */
  void run() {
    NodeFolder victim =
        cluster.nodes().stream()
            .filter(node -> node.name().startsWith("server-") && node.isRunning())
            .toList()
            .getLast();
    takeCoresOf(victim.process().orElseThrow());
    switch (kind) {
      case ROLL -> roll();
      case DRAIN -> drain(victim);
      case KILL -> {
        act("kill " + victim.name(), victim::kill);
        Waits.pause(AWAY);
        start();
      }
      case FREEZE -> {
        act("freeze " + victim.name(), victim::pause);
        Waits.pause(AWAY);
        act("resume " + victim.name(), victim::resume);
      }
      case LOSE -> {
        act("kill " + victim.name(), victim::kill);
        Waits.pause(AWAY);
      }
      case RESTART -> {
        act("stop every node", cluster::down);
        start();
      }
    }
    awaitGreen();
  }

  /** As the manual restarts machines, each with a server and a coordinator. */
  private void roll() {
    for (int i = 0; i < Math.min(ROLLED, cluster.layout().servers()); i++) {
      if (i > 0) {
        awaitGreen();
      }
      List<NodeFolder> machine =
          List.of(cluster.node("server-" + i), cluster.node("coordinator-" + i));
      act("stop server-%d and coordinator-%d".formatted(i, i), () -> NodeFolder.stop(machine));
      start();
    }
  }

  private void drain(NodeFolder server) {
    say("drain " + server.name());
    try (var client = new ClusterClient(cluster.endpoint())) {
      client
          .send(Request.post("/_evenkeel/drain/" + server.name()).withTimeout(PATIENCE))
          .orThrow();
      if (!Wait.until(PATIENCE, () -> isEmptied(client, server))) {
        throw new CommandException(server.name() + " was not drained in time.");
      }
    }
  }

  private static boolean isEmptied(ClusterClient client, NodeFolder server) {
    Waits.pause(Duration.ofSeconds(1));
    var status = client.send(Request.get("/_evenkeel/status"));
    return status.ok() && server.isGoneFrom(status.json());
  }

  private void start() {
    act("start", cluster::startAll);
  }

  private void awaitGreen() {
    if (kind == Kind.LOSE) {
      cluster.awaitHealth("green", PATIENCE);
    } else {
      cluster.awaitRecovery(PATIENCE);
    }
    say("green");
  }

  private void act(String what, Runnable action) {
    say(what);
    action.run();
  }

  private void say(String what) {
    report.line("second %.1f: %s", Waits.secondsSince(stepStartNanos), what);
  }

  /** Nodes that this thread starts are to run on the cluster's cores, not on those of bench. */
  private static void takeCoresOf(ProcessHandle node) {
    var signature = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
    try (var arena = Arena.ofConfined()) {
      MemorySegment cores = arena.allocate(CORE_MASK_BYTES);
      var get = Libc.function("sched_getaffinity", signature);
      var set = Libc.function("sched_setaffinity", signature);
      if ((int) Libc.call(get, (int) node.pid(), CORE_MASK_BYTES, cores) != 0
          || (int) Libc.call(set, 0, CORE_MASK_BYTES, cores) != 0) {
        throw new CommandException("Cannot start nodes on the cluster's own cores.");
      }
    }
  }
}
