package io.evenkeel.tools.simulate;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Measures what balance buys. Edits put one phrase into a tenth of the listings at random, and
 * another into as many with twice its share on one server. Once the cluster has moved what it will,
 * searches for each are timed on the busiest server alone, and on all, flat out and near the peak.
 */
final class HotWord {
  private static final int PAGE = 10_000;
  private static final int BULK = 500;
  private static final int CLIENTS = 128;
  private static final int ROUNDS = 3;
  private static final Duration STEP = Duration.ofSeconds(4);

  /** Both words are also timed at this part of the scattered one's top rate. */
  private static final double NEAR_PEAK = 0.7;

  /**
   * The kernel answers the first from bitmaps. Lucene reads every match's positions for the second.
   */
  private enum Kind {
    WORD("{\"match\": {\"text\": \"%s\"}}"),
    SLOPPY_PHRASE("{\"match_phrase\": {\"text\": {\"query\": \"%s %<s\", \"slop\": 1}}}");

    final String query;

    Kind(String query) {
      this.query = query;
    }
  }

  private HotWord() {}

  static String play(LiveRun run, LiveScenario.Setting setting) {
    int servers = setting.servers().size();
    int mean = (int) (setting.listings() / servers / 10);
    var random = new SplittableRandom(1);
    write(
        run,
        "scattered",
        random
            .longs(0, setting.listings())
            .filter(n -> n % 2 == 0)
            .distinct()
            .limit((long) mean * servers)
            .boxed()
            .toList());
    run.cluster.refresh();
    for (String server : setting.servers()) {
      boolean first = server.equals(setting.servers().getFirst());
      write(
          run,
          "doubled",
          oddListingsOn(run, server, first ? 2 * mean : mean * (servers - 2) / (servers - 1)));
    }
    run.watchFor(5);
    run.cluster.awaitNoMoves();
    run.cluster.refresh();
    return Stream.of(Kind.values())
        .flatMap(kind -> time(run, kind).stream())
        .collect(Collectors.joining("<br>"));
  }

  /** The two phrases take even and odd listings, so that neither's edits undo the other's. */
  private static List<Long> oddListingsOn(LiveRun run, String server, int count) {
    var found = new ArrayList<Long>();
    for (int before = -1; before < found.size() && found.size() < count; ) {
      before = found.size();
      String body =
          """
          {"query": {"terms": {"lot": ["lot1", "lot3"]}}, "_source": false, "size": %d,
           "sort": ["number"], "search_after": [%d]}"""
              .formatted(Math.min(PAGE, count - before), found.isEmpty() ? -1 : found.getLast());
      Request page = Request.post(LiveListings.searchOn(server), body);
      run.cluster
          .client()
          .send(page)
          .orThrow()
          .json()
          .findValues("_id")
          .forEach(id -> found.add(id.asLong()));
    }
    return found;
  }

  private static void write(LiveRun run, String word, List<Long> numbers) {
    numbers.stream().gather(Gatherers.windowFixed(BULK)).toList().parallelStream()
        .forEach(bulk -> run.writes.writeAll(bulk, word + " " + word));
  }

  /** The two words take turns, so that drift in the machine's speed hits both alike. */
  private static List<String> time(LiveRun run, Kind kind) {
    List<Subject> subjects =
        Stream.of("scattered", "doubled").map(word -> Subject.of(run.cluster, word, kind)).toList();
    for (int round = 0; round < ROUNDS; round++) {
      subjects.forEach(subject -> subject.onAll().flatOut(CLIENTS));
    }
    double nearPeak = NEAR_PEAK * subjects.getFirst().onAll().flatOut(CLIENTS).answeredPerSecond();
    var lines = new ArrayList<String>();
    for (int round = 0; round < ROUNDS; round++) {
      for (Subject subject : subjects) {
        lines.add(
            "%s: busiest alone %s; flat out %s; near peak %s"
                .formatted(
                    subject.label(),
                    subject.onBusiest().flatOut(1).summary(),
                    subject.onAll().flatOut(CLIENTS).summary(),
                    subject.onAll().atRate(nearPeak).summary()));
      }
    }
    return lines;
  }

  /** One kind of search for one word, and the server that has most of the word. */
  private record Subject(
      ClusterClient client, String word, Kind kind, String busiest, double ratio) {
    static Subject of(LiveCluster cluster, String word, Kind kind) {
      JsonNode counts = cluster.word(word).path("counts");
      var most =
          counts
              .propertyStream()
              .max(Comparator.comparingInt(count -> count.getValue().asInt()))
              .orElseThrow();
      double mean = counts.valueStream().mapToInt(JsonNode::asInt).average().orElseThrow();
      return new Subject(
          cluster.client(), word, kind, most.getKey(), most.getValue().asInt() / mean);
    }

    String label() {
      return String.format(Locale.ROOT, "%s at %.2fx, %s", word, ratio, kind);
    }

    SearchLoad onBusiest() {
      return on(LiveListings.searchOn(busiest));
    }

    SearchLoad onAll() {
      return on(LiveListings.INDEX + "/_search");
    }

    private SearchLoad on(String path) {
      return new SearchLoad(client, () -> Request.post(path, body()), STEP);
    }

    /**
     * The facet visits every match. The optional word keeps searches from repeating, and changes no
     * match.
     */
    private String body() {
      return """
          {"query": {"bool": {"must": %s, "should": {"match": {"text": "%s"}}}},
           "track_total_hits": true, "_source": false, "aggs": {"lots": {"terms": {"field": "lot"}}}}"""
          .formatted(
              kind.query.formatted(word),
              LiveListings.word(ThreadLocalRandom.current().nextInt(20_000, 100_000)));
    }
  }
}
