package io.evenkeel.tools.simulate;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.CommandException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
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
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One scenario on a real cluster: keeps up its writes and searches, and watches the balance. */
final class LiveRun implements AutoCloseable {
  private static final int BULKS_PER_SECOND = 2;
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);

  /** Steady writes cause some moves, so up to this many a second count as none. */
  private static final int FEW_MOVES = 100;

  final LiveCluster cluster;
  final LiveWrites writes;
  final LiveSearches searches;
  private final PrintWriter log;
  private final ScheduledExecutorService timers = Executors.newScheduledThreadPool(3);
  private final long startNanos = System.nanoTime();
  private final List<Double> ratios = new ArrayList<>();
  private final Set<Integer> filling = new HashSet<>();
  private final long movedBefore;
  private JsonNode balance;
  private long movedAtSecond;
  private double lastMoveSeconds;
  private int looksAbove;
  private int looksNamed;

  LiveRun(LiveCluster cluster, LiveListings listings, PrintWriter log) {
    this.cluster = cluster;
    this.log = log;
    writes =
        new LiveWrites(
            cluster.client(), listings, Math.max(listings.loaded(), cluster.highestNumber() + 1));
    searches = new LiveSearches(cluster.client(), listings, log);
    balance = cluster.balance();
    movedBefore = balance.path("moved").asLong();
    movedAtSecond = movedBefore;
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

  /** Whether the last look counted every server, and found the promise kept. */
  boolean isLevel() {
    return balance.path("missing").isEmpty()
        && balance.at("/worst/ratio").asDouble() <= RunResult.PROMISE;
  }

  void every(Duration period, Runnable task) {
    timers.scheduleAtFixedRate(task, 0, period.toNanos(), TimeUnit.NANOSECONDS);
  }

  void keepWriting(int perSecond, Consumer<StringBuilder> write) {
    int each = Math.ceilDiv(perSecond, BULKS_PER_SECOND);
    every(Duration.ofSeconds(each).dividedBy(perSecond), () -> writes.send(each, write));
  }

  void keepWritingSingly(int perSecond) {
    every(Duration.ofSeconds(1).dividedBy(perSecond), writes::sendSingle);
  }

  void watchFor(double seconds) {
    double end = seconds() + seconds;
    watchUntil(() -> seconds() >= end);
  }

  /** Keeps each second's worst look. One that comes late stands for every second that it took. */
  void watchUntil(BooleanSupplier done) {
    while (!done.getAsBoolean()) {
      look();
      double ratio = balance.at("/worst/ratio").asDouble();
      int first = Math.min(ratios.size(), (int) seconds());
      while (ratios.size() < seconds()) {
        ratios.add(ratio);
        logSecond();
      }
      int last = ratios.size() - 1;
      ratios.set(last, Math.max(ratios.get(last), ratio));
      if (!balance.path("filling").isEmpty()) {
        IntStream.rangeClosed(first, last).forEach(filling::add);
      }
      LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
    }
  }

  private void logSecond() {
    long moved = balance.path("moved").asLong();
    lastMoveSeconds = moved - movedAtSecond > FEW_MOVES ? seconds() : lastMoveSeconds;
    movedAtSecond = moved;
    log.printf(
        Locale.ROOT,
        "%.0f s: worst %s, tracked %s, moved %d, waited %s, missing %d, filling %d, written %d, slowest %d ms, %s%n",
        seconds(),
        balance.path("worst"),
        balance.path("tracked"),
        moved,
        balance.path("waited"),
        balance.path("missing").size(),
        balance.path("filling").size(),
        writes.done(),
        searches.takeSlowestMillis(),
        searches.summary());
  }

  private void look() {
    try {
      balance = cluster.balance();
      if (balance.at("/worst/ratio").asDouble() > RunResult.PROMISE
          && balance.path("filling").isEmpty()) {
        noteExcess();
      }
    } catch (CommandException failure) {
      log.println("No balance: " + failure.getMessage());
    }
  }

  private void noteExcess() {
    looksAbove++;
    log.println("Above 1.3x: " + balance.path("worst") + ", missing " + balance.path("missing"));
    JsonNode health = cluster.get("/_cluster/health");
    JsonNode named = health.path("unlevelable_words");
    looksNamed += named.valueStream().anyMatch(balance.at("/worst/word")::equals) ? 1 : 0;
    log.println("Health is " + health.path("status").asText() + ", and names " + named);
  }

  private String describeExcess() {
    return looksAbove == 0
        ? ""
        : String.format(
            Locale.ROOT,
            "health named the word as unlevelable after %,d of %,d looks above 1.3x",
            looksNamed,
            looksAbove);
  }

  /** Stops the traffic, audits the counts, and sums the run up. */
  RunResult finish(String method, String note) {
    close();
    double perSecond = writes.done() / seconds();
    writes.awaitReplies();
    String rate = String.format(Locale.ROOT, "%,.0f writes/s", perSecond);
    String all =
        Stream.of(
                note,
                describeExcess(),
                rate,
                writes.describeSingles(),
                searches.summary(),
                cluster.audit())
            .filter(part -> !part.isEmpty())
            .collect(Collectors.joining("; "));
    long moved = balance.path("moved").asLong() - movedBefore;
    return new RunResult(method, ratios, filling, balance.path("tracked").asInt(), moved, all);
  }

  @Override
  public void close() {
    timers.shutdownNow();
  }
}
