package io.evenkeel.tools.simulate;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** One timed run of one kind of search. An answer that is refused, partial or wrong fails. */
final class SearchLoad {
  private static final long LIMIT_MICROS = 100_000;

  /** Each takes a connection, and thousands of idle ones slow the client in all later steps. */
  private static final int MOST_IN_FLIGHT = 512;

  private final ClusterClient client;
  private final Supplier<Request> requests;
  private final Predicate<JsonNode> isRight;
  private final Duration length;
  private final Histogram micros = new ConcurrentHistogram(3);
  private final LongAdder failed = new LongAdder();
  private final LongAdder wrong = new LongAdder();

  private double seconds;

  SearchLoad(
      ClusterClient client,
      Supplier<Request> requests,
      Predicate<JsonNode> isRight,
      Duration length) {
    this.isRight = isRight;
    this.client = client;
    this.requests = requests;
    this.length = length;
  }

  /** Each client sends its next search as soon as the last is answered. */
  SearchLoad flatOut(int clients) {
    long start = System.nanoTime();
    long end = start + length.toNanos();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < clients; i++) {
        threads.execute(
            () -> {
              while (System.nanoTime() - end < 0) {
                send(System.nanoTime());
              }
            });
      }
    }
    seconds = (System.nanoTime() - start) / 1e9;
    return this;
  }

  /** Sends on a schedule, and times each search from when it was due. */
  SearchLoad atRate(double perSecond) {
    long start = System.nanoTime();
    try (var threads = Executors.newFixedThreadPool(MOST_IN_FLIGHT, Thread.ofVirtual().factory())) {
      for (int i = 0; i < perSecond * length.toSeconds(); i++) {
        long due = start + (long) (i * 1e9 / perSecond);
        LockSupport.parkNanos(due - System.nanoTime());
        threads.execute(() -> send(Math.min(due, System.nanoTime())));
      }
    }
    seconds = (System.nanoTime() - start) / 1e9;
    return this;
  }

  private void send(long dueNanos) {
    Response reply = client.sendAsync(requests.get()).exceptionally(_ -> null).join();
    JsonNode answer = reply != null && reply.ok() ? reply.json() : null;
    if (answer == null || answer.at("/_shards/failed").asInt() > 0) {
      failed.increment();
    } else if (isRight.test(answer)) {
      micros.recordValue((System.nanoTime() - dueNanos) / 1_000);
    } else {
      wrong.increment();
    }
  }

  boolean holds() {
    return failed.sum() + wrong.sum() == 0 && micros.getValueAtPercentile(99) < LIMIT_MICROS;
  }

  long wrong() {
    return wrong.sum();
  }

  double answeredPerSecond() {
    return micros.getTotalCount() / seconds;
  }

  String summary() {
    return String.format(
        Locale.ROOT,
        "%,.0f/s p50 %.1f p99 %.1f ms, %d failed",
        answeredPerSecond(),
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        failed.sum());
  }
}
