package io.evenkeel.sim.cluster;

import io.evenkeel.sim.cluster.Faults.Kind;
import java.time.Duration;
import java.util.function.Consumer;

/** Starts faults, undoes each when its time is up, and counts those in force. */
final class Spells {
  static final Duration LONGEST = Duration.ofSeconds(12);

  private final SimCluster cluster;
  private final Consumer<String> trace;
  private final Duration longest;
  private int active;

  /** A fault that has no length of its own lasts up to the longest. */
  Spells(SimCluster cluster, Duration longest, Consumer<String> trace) {
    this.longest = longest;
    this.cluster = cluster;
    this.trace = trace;
  }

  boolean allOver() {
    return active == 0;
  }

  void during(Kind kind, Object target, Runnable start, Runnable undo) {
    during(kind, target, cluster.upTo(longest), start, undo);
  }

  void during(Kind kind, Object target, Duration length, Runnable start, Runnable undo) {
    trace.accept(kind + " " + target + " for " + length.toMillis() + " ms");
    active++;
    start.run();
    cluster.world.after(
        length,
        () -> {
          active--;
          undo.run();
        });
  }
}
