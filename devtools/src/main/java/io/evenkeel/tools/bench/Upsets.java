package io.evenkeel.tools.bench;

import static java.util.Objects.requireNonNull;

import io.evenkeel.config.Lifetime;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.local.LocalCluster;
import io.evenkeel.tools.local.NodeFolder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What {@code bench} does to the nodes of a local cluster while it measures. */
final class Upsets {
  private static final Duration EVENT_AFTER = Duration.ofSeconds(10);

  @Option(
      names = "--stalls",
      description = "Stall every server and router at random, as shared virtual machines do.")
  private boolean stalls;

  @Option(
      names = "--slow",
      paramLabel = "NODE=TIMES",
      description = "Make a node so many times as slow, such as server-0=3.")
  private Map<String, Double> slow = new TreeMap<>();

  @Option(
      names = "--event",
      paramLabel = "NAME",
      description =
          "With --rate: what happens 10 s into each step. One of ${COMPLETION-CANDIDATES}.")
  private Event.@Nullable Kind event;

  private @Nullable LocalCluster cluster;

  /** Checks the options before anything is loaded. */
  void aimAt(@Nullable Path clusterDir, RunOptions running) {
    if (!stalls && slow.isEmpty() && event == null) {
      return;
    }
    if (clusterDir == null) {
      throw new CommandException("--stalls, --slow and --event need --cluster-dir.");
    }
    if (event != null && (running.rates.isEmpty() || running.giveUp)) {
      throw new CommandException("--event needs --rate, without --give-up.");
    }
    if (!slow.values().stream().allMatch(times -> times > 1 && times <= 100)) {
      throw new CommandException("--slow takes a number above 1, up to 100.");
    }
    cluster = LocalCluster.open(clusterDir, Lifetime.DETACHED);
    slow.keySet().forEach(cluster::node);
  }

  Staller startStalling(long seed) {
    var all = new HashMap<ProcessHandle, Stalls>();
    if (cluster != null) {
      for (NodeFolder node : cluster.nodes()) {
        String name = node.name();
        boolean stalled = stalls && !name.startsWith("coordinator");
        if (stalled || slow.containsKey(name)) {
          var own = new Stalls(stalled, slow.getOrDefault(name, 1.0), seed + name.hashCode());
          node.process().ifPresent(process -> all.put(process, own));
        }
      }
    }
    return new Staller(all);
  }

  /** Runs a step with the event beside it, and waits for both. */
  Step during(Supplier<Step> step, StepPrinter report) {
    if (event == null) {
      return step.get();
    }
    var happening = new Event(event, requireNonNull(cluster), report, System.nanoTime());
    CompletableFuture<Void> over =
        CompletableFuture.runAsync(
            () -> {
              Waits.pause(EVENT_AFTER);
              happening.run();
            },
            Thread.ofPlatform()::start);
    Step measured = step.get();
    over.join();
    return measured;
  }
}
