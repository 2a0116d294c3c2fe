package io.evenkeel.tools.simulate;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Builds a scenario's bulks and sends them. Only the counting of replies is thread-safe. */
final class LiveWrites {
  private static final String BULK = LiveListings.INDEX + "/_bulk?filter_path=items.*.status";
  private static final int MAX_IN_FLIGHT = 256;
  private static final int LOAD_TRIES = 60;

  private final ClusterClient client;
  private final LiveListings listings;
  private final SplittableRandom random = new SplittableRandom();
  private final Semaphore inFlight = new Semaphore(MAX_IN_FLIGHT);
  private final LongAdder done = new LongAdder();

  private final Histogram singleMillis = new ConcurrentHistogram(3);
  private final LongAdder singlesRefused = new LongAdder();
  private final AtomicLong nextNumber = new AtomicLong();

  private volatile long nextToExpire;

  /** Added listings are numbered from {@code nextNumber}. */
  LiveWrites(ClusterClient client, LiveListings listings, long nextNumber) {
    this.nextNumber.set(nextNumber);
    this.client = client;
    this.listings = listings;
  }

  /** How many writes were acknowledged. */
  long done() {
    return done.sum();
  }

  double chance() {
    return random.nextDouble();
  }

  void add(StringBuilder bulk, int kind, String extraWord) {
    listings.index(bulk, nextNumber.getAndIncrement(), kind, extraWord);
  }

  void edit(StringBuilder bulk, String extraWord) {
    listings.index(bulk, anyChangeable(), Texts.PLAIN, extraWord);
  }

  synchronized void mixed(StringBuilder bulk) {
    switch (random.nextInt(3)) {
      case 0 -> add(bulk, Texts.PLAIN, "");
      case 1 -> edit(bulk, "");
      default -> LiveListings.delete(bulk, anyChangeable());
    }
  }

  /** Deletes the oldest listing that is not kept. */
  void expire(StringBuilder bulk) {
    long number = nextToExpire;
    while (listings.isKept(number)) {
      number++;
    }
    LiveListings.delete(bulk, number);
    nextToExpire = number + 1;
  }

  boolean allExpired() {
    return nextToExpire >= nextNumber.get();
  }

  private long anyChangeable() {
    return LiveListings.changeable(random.nextLong(listings.changeableCount()));
  }

  /** Sends a bulk without waiting. It is skipped if the cluster is far behind. */
  void send(int writes, Consumer<StringBuilder> write) {
    if (writes > 0 && inFlight.tryAcquire()) {
      var bulk = new StringBuilder();
      for (int i = 0; i < writes; i++) {
        write.accept(bulk);
      }
      client
          .sendAsync(Request.ndjson(BULK, bulk))
          .thenAccept(reply -> done.add(acknowledged(reply)))
          .whenComplete((_, _) -> inFlight.release());
    }
  }

  /** Sends one write of any kind without waiting, and times it. */
  void sendSingle() {
    var bulk = new StringBuilder();
    mixed(bulk);
    long start = System.nanoTime();
    if (inFlight.tryAcquire()) {
      var _ =
          client
              .sendAsync(Request.ndjson(BULK, bulk))
              .whenComplete(
                  (reply, failure) -> {
                    singleMillis.recordValue(
                        Duration.ofNanos(System.nanoTime() - start).toMillis());
                    singlesRefused.add(failure == null ? 1 - acknowledged(reply) : 1);
                    inFlight.release();
                  });
    }
  }

  /** How the single writes fared, or nothing if there were none. */
  String describeSingles() {
    return singleMillis.getTotalCount() == 0
        ? ""
        : String.format(
            Locale.ROOT,
            "%,d single writes, %d refused, p99 %d ms, slowest %d ms",
            singleMillis.getTotalCount(),
            singlesRefused.sum(),
            singleMillis.getValueAtPercentile(99),
            singleMillis.getMaxValue());
  }

  /** Deletes some of the listings that one server serves, kept ones aside. */
  void hollow(String server, int writes) {
    String path = LiveListings.searchOn(server);
    String body =
        "{\"query\":{\"term\":{\"kept\":false}},\"_source\":false,\"size\":" + writes + "}";
    client
        .sendAsync(Request.post(path, body))
        .thenAccept(
            reply -> {
              JsonNode hits = reply.json().at("/hits/hits");
              var each = hits.iterator();
              send(
                  hits.size(), bulk -> LiveListings.delete(bulk, each.next().path("_id").asLong()));
            });
  }

  void load(long from, long to) {
    writeAll(LongStream.range(from, to).boxed().toList(), "");
  }

  /** Writes listings, again if need be until every one is acknowledged. Thread-safe. */
  void writeAll(List<Long> numbers, String extraWords) {
    var bulk = new StringBuilder();
    numbers.forEach(number -> listings.index(bulk, number, Texts.PLAIN, extraWords));
    insist(bulk, numbers.size());
  }

  /** Adds listings of that kind in the same way. Thread-safe. */
  void addAll(int count, int kind) {
    var bulk = new StringBuilder();
    for (int i = 0; i < count; i++) {
      add(bulk, kind, "");
    }
    insist(bulk, count);
  }

  /** Deletes listings in the same way, and returns how many. Thread-safe. */
  long deleteAll(List<Long> numbers) {
    var bulk = new StringBuilder();
    numbers.forEach(number -> LiveListings.delete(bulk, number));
    insist(bulk, numbers.size());
    return numbers.size();
  }

  private void insist(StringBuilder bulk, int writes) {
    for (int tries = 1; acknowledged(client.send(Request.ndjson(BULK, bulk))) < writes; tries++) {
      if (tries == LOAD_TRIES) {
        throw new CommandException("The cluster keeps refusing listings; see 'evenkeel status'.");
      }
      LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
    }
    done.add(writes);
  }

  void awaitReplies() {
    inFlight.acquireUninterruptibly(MAX_IN_FLIGHT);
    inFlight.release(MAX_IN_FLIGHT);
  }

  /** A delete of a listing that is already gone is acknowledged with a 404. */
  private static long acknowledged(Response reply) {
    return reply.json().path("items").findValues("status").stream()
        .filter(status -> status.asInt() < 300 || status.asInt() == 404)
        .count();
  }
}
