package io.evenkeel.tools.simulate;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Sends searches without waiting for replies, and times them. Every other one asks for a run of
 * kept listings, so that one doubled or dropped shows in its total, its facets or its hits.
 */
final class LiveSearches {
  private static final int CHECKED_RUN = 20_000;
  private static final int HITS = 10;

  /** The searches that were sent in one part of a scenario. */
  private record Span(Histogram micros, LongAdder incomplete) {
    Span() {
      this(new ConcurrentHistogram(2), new LongAdder());
    }
  }

  private final ClusterClient client;
  private final LiveListings listings;
  private final SplittableRandom random = new SplittableRandom();
  private final PrintWriter log;
  private final LongAdder wrong = new LongAdder();
  private final AtomicLong slowestMicros = new AtomicLong();
  private volatile Span span = new Span();
  private long sent;

  LiveSearches(ClusterClient client, LiveListings listings, PrintWriter log) {
    this.log = log;
    this.client = client;
    this.listings = listings;
  }

  /** Call from one thread. */
  void sendNext() {
    if (sent++ % 2 == 0) {
      String word = LiveListings.word(random.nextInt(50, 5_000));
      send("{\"query\":{\"match\":{\"text\":\"" + word + "\"}}}", _ -> true);
      return;
    }
    long from = random.nextLong(listings.loaded());
    send(
        """
        {"query": {"bool": {"filter": [{"term": {"kept": true}},
           {"range": {"number": {"gte": %d, "lt": %d}}}]}}, "sort": ["number"], "size": %d,
         "track_total_hits": true, "_source": false, "aggs": {"lots": {"terms": {"field": "lot"}}}}"""
            .formatted(from, from + CHECKED_RUN, HITS),
        answer -> isRight(answer, listings.keptBetween(from, from + CHECKED_RUN).toArray()));
  }

  private void send(String body, Predicate<JsonNode> isRight) {
    long start = System.nanoTime();
    Span sentIn = span;
    client
        .sendAsync(Request.post(LiveListings.INDEX + "/_search", body))
        .whenComplete(
            (reply, failure) -> {
              long micros = (System.nanoTime() - start) / 1_000;
              sentIn.micros().recordValue(micros);
              slowestMicros.accumulateAndGet(micros, Math::max);
              JsonNode answer = reply != null && reply.ok() ? reply.json() : null;
              if (answer == null || answer.at("/_shards/failed").asInt() > 0) {
                sentIn.incomplete().increment();
                log.println("Incomplete: " + (reply == null ? failure : whyIncomplete(reply)));
              } else if (!isRight.test(answer)) {
                wrong.increment();
                log.println("WRONG: " + answer + " for " + body.replace('\n', ' '));
              }
            });
  }

  private static JsonNode whyIncomplete(Response reply) {
    return reply.json().path(reply.ok() ? "_shards" : "error");
  }

  static boolean isRight(JsonNode answer, long[] expected) {
    Map<String, Long> lots = new HashMap<>();
    for (JsonNode bucket : answer.at("/aggregations/lots/buckets")) {
      lots.put(bucket.path("key").asText(), bucket.path("doc_count").asLong());
    }
    long[] hits =
        answer.at("/hits/hits").valueStream().mapToLong(hit -> hit.path("_id").asLong()).toArray();
    return answer.at("/hits/total/value").asLong() == expected.length
        && Arrays.equals(hits, Arrays.copyOf(expected, Math.min(HITS, expected.length)))
        && lots.equals(
            Arrays.stream(expected).boxed().collect(groupingBy(LiveListings::lot, counting())));
  }

  boolean anyWrong() {
    return wrong.sum() > 0;
  }

  /** The longest that an answer took, of those that came since the last call. */
  long takeSlowestMillis() {
    return slowestMicros.getAndSet(0) / 1_000;
  }

  /** Sums up the searches so far, and times the next ones apart. Wrong answers stay counted. */
  String startAgain() {
    String before = summary();
    span = new Span();
    return before;
  }

  String summary() {
    Histogram micros = span.micros();
    return String.format(
        Locale.ROOT,
        "%,d searches, %d wrong, %d incomplete, p50 %.1f ms, p99 %.1f ms",
        micros.getTotalCount(),
        wrong.sum(),
        span.incomplete().sum(),
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3);
  }
}
