package io.evenkeel.simulate;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.client.CommandException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One scenario on a real cluster: keeps up its writes and searches, and watches the balance. */
final class LiveRun implements AutoCloseable {
  private static final int BULKS_PER_SECOND = 2;

  /** Steady writes cause some moves, so up to this many a second count as none. */
  private static final int FEW_MOVES = 100;

  final LiveCluster cluster;
  final LiveWrites writes;
  final LiveSearches searches;
  private final PrintWriter log;
  private final ScheduledExecutorService timers = Executors.newScheduledThreadPool(3);
  private final long startNanos = System.nanoTime();
  private final List<Double> ratios = new ArrayList<>();
  private final List<Double> ratiosFrom32 = new ArrayList<>();
  private final Set<Integer> filling = new HashSet<>();
  private final long movedBefore;
  private JsonNode balance;
  private double lastMoveSeconds;

  LiveRun(LiveCluster cluster, LiveListings listings, PrintWriter log) {
    this.cluster = cluster;
    this.log = log;
    writes =
        new LiveWrites(
            cluster.client(), listings, Math.max(listings.loaded(), cluster.highestNumber() + 1));
    searches = new LiveSearches(cluster.client(), listings, log);
    balance = cluster.balance();
    movedBefore = balance.path("moved").asLong();
  }

  void log(String line) {
    log.println(line);
  }

  double seconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  double secondsSinceLastMove() {
    return seconds() - lastMoveSeconds;
  }

  /** How the words fared if the floor is held at 32, whatever the growth. */
  String describeFrom32() {
    int[] above =
        IntStream.range(0, ratios.size())
            .filter(second -> ratiosFrom32.get(second) > Outcome.PROMISE)
            .toArray();
    return String.format(
        Locale.ROOT,
        "with a floor of 32, peak %.3f, %d s above 1.3x, none from %d s",
        Collections.max(ratiosFrom32),
        above.length,
        above.length == 0 ? 0 : above[above.length - 1] + 1);
  }

  void every(Duration period, Runnable task) {
    timers.scheduleAtFixedRate(task, 0, period.toNanos(), TimeUnit.NANOSECONDS);
  }

  void keepWriting(int perSecond, Consumer<StringBuilder> write) {
    int each = Math.ceilDiv(perSecond, BULKS_PER_SECOND);
    every(Duration.ofSeconds(each).dividedBy(perSecond), () -> writes.send(each, write));
  }

  void watchFor(double seconds) {
    double end = seconds() + seconds;
    watchUntil(() -> seconds() >= end);
  }

  /** Samples once a second. A sample that comes late stands for every second that it took. */
  void watchUntil(BooleanSupplier done) {
    while (!done.getAsBoolean()) {
      sample();
      do {
        if (!balance.path("filling").isEmpty()) {
          filling.add(ratios.size());
        }
        ratiosFrom32.add(balance.path("ratio_from_32").asDouble());
        ratios.add(balance.at("/worst/ratio").asDouble());
      } while (ratios.size() < seconds());
      LockSupport.parkNanos((long) ((ratios.size() - seconds()) * 1e9));
    }
  }

  private void sample() {
    try {
      JsonNode next = cluster.balance();
      if (next.path("moved").asLong() - balance.path("moved").asLong() > FEW_MOVES) {
        lastMoveSeconds = seconds();
      }
      balance = next;
      log.printf(
          Locale.ROOT,
          "%.0f s: worst %s, from 32 %.3f, tracked %s, moved %s, missing %d, filling %d, written %d, slowest %d ms, %s%n",
          seconds(),
          next.path("worst"),
          next.path("ratio_from_32").asDouble(),
          next.path("tracked"),
          next.path("moved"),
          next.path("missing").size(),
          next.path("filling").size(),
          writes.done(),
          searches.takeSlowestMillis(),
          searches.summary());
    } catch (CommandException failure) {
      log.println("No balance: " + failure.getMessage());
    }
  }

  /** Stops the traffic, audits the counts, and sums the run up. */
  Outcome finish(String method, String note) {
    close();
    double perSecond = writes.done() / seconds();
    writes.awaitReplies();
    String all =
        String.format(
            Locale.ROOT,
            "%s%,.0f writes/s; %s; %s",
            note.isEmpty() ? "" : note + "; ",
            perSecond,
            searches.summary(),
            cluster.audit());
    long moved = balance.path("moved").asLong() - movedBefore;
    return new Outcome(method, ratios, filling, balance.path("tracked").asInt(), moved, all);
  }

  @Override
  public void close() {
    timers.shutdownNow();
  }
}
