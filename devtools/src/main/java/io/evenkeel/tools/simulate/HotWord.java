package io.evenkeel.tools.simulate;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.bench.PeakFinder;
import io.evenkeel.tools.client.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Measures what balance buys. Edits put one phrase into a tenth of the listings at random, and
 * another into as many with twice its share on one server. Once the cluster has moved what it will,
 * searches for each are timed flat out, and at the highest rate with p99 under 100 ms.
 */
final class HotWord {
  private static final int PAGE = 10_000;
  private static final int BULK = 500;
  private static final int HITS = 10;
  private static final Duration STEP = Duration.ofSeconds(6);

  /** The share of the flat-out rate at which the search for the peak starts. */
  private static final double FIRST_GUESS = 0.9;

  /**
   * The kernel answers the first from bitmaps. Lucene reads every match's positions for the second.
   */
  private enum Kind {
    WORD("{\"match\": {\"text\": \"%s\"}}", 128, 512),
    SLOPPY_PHRASE("{\"match_phrase\": {\"text\": {\"query\": \"%s %<s\", \"slop\": 1}}}", 8);

    final String query;

    /** How many search flat out, in turn. */
    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    final List<Integer> clients;

    Kind(String query, Integer... clients) {
      this.clients = List.of(clients);
      this.query = query;
    }
  }

  private HotWord() {}

  static String play(LiveRun run, LiveScenario.Setting setting) {
    int servers = setting.servers().size();
    int mean = (int) (setting.listings() / servers / 10);
    var random = new SplittableRandom(1);
    List<Long> scattered =
        random
            .longs(0, setting.listings())
            .filter(n -> n % 2 == 0)
            .distinct()
            .limit((long) mean * servers)
            .boxed()
            .toList();
    write(run, "scattered", scattered);
    run.cluster.refresh();
    var doubled = new ArrayList<Long>();
    for (String server : setting.servers()) {
      boolean first = server.equals(setting.servers().getFirst());
      doubled.addAll(
          oddListingsOn(run, server, first ? 2 * mean : mean * (servers - 2) / (servers - 1)));
    }
    write(run, "doubled", doubled);
    run.watchFor(5);
    run.cluster.awaitNoMoves();
    run.cluster.refresh();
    var subjects = new ArrayList<Subject>();
    for (Kind kind : Kind.values()) {
      subjects.add(Subject.of(run.cluster, "scattered", Set.copyOf(scattered), kind));
      subjects.add(Subject.of(run.cluster, "doubled", Set.copyOf(doubled), kind));
    }
    subjects.forEach(each -> each.load().flatOut(each.kind().clients.getLast())); // Warms up.
    run.log(LiveScenario.CUE);
    return subjects.stream().map(each -> time(run, each)).collect(Collectors.joining("<br>"));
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

  private static String time(LiveRun run, Subject subject) {
    var steps = new ArrayList<SearchLoad>();
    var flatOut = new StringJoiner("; ");
    for (int clients : subject.kind().clients) {
      steps.add(subject.load().flatOut(clients));
      flatOut.add(clients + " clients " + steps.getLast().summary());
    }
    double guess = FIRST_GUESS * steps.getLast().answeredPerSecond();
    var held = new ArrayList<String>(List.of("none"));
    PeakFinder.Trial trial =
        pace -> {
          SearchLoad step = subject.load().atRate(pace.perSecond());
          run.log(subject.label() + ": " + step.summary());
          steps.add(step);
          if (!step.holds()) {
            return PeakFinder.Finding.BROKE;
          }
          held.add(step.summary());
          return PeakFinder.Finding.HELD;
        };
    new PeakFinder(STEP.toSeconds(), trial).searchFrom(guess);
    long wrong = steps.stream().mapToLong(SearchLoad::wrong).sum();
    if (wrong > 0) {
      throw new CommandException(wrong + " answers were wrong for " + subject.label() + ".");
    }
    return "%s: %s; peak %s".formatted(subject.label(), flatOut, held.getLast());
  }

  /** One kind of search for one word, which was written to these listings and no others. */
  private record Subject(
      LiveCluster cluster, String word, Set<Long> listings, Kind kind, double ratio) {
    static Subject of(LiveCluster cluster, String word, Set<Long> listings, Kind kind) {
      var counts =
          cluster
              .word(word)
              .path("counts")
              .valueStream()
              .mapToInt(JsonNode::asInt)
              .summaryStatistics();
      return new Subject(cluster, word, listings, kind, counts.getMax() / counts.getAverage());
    }

    String label() {
      return String.format(Locale.ROOT, "%s at %.2fx, %s", word, ratio, kind);
    }

    SearchLoad load() {
      String path = LiveListings.INDEX + "/_search";
      return new SearchLoad(
          cluster.client(), () -> Request.post(path, body()), this::isRight, STEP);
    }

    private boolean isRight(JsonNode answer) {
      JsonNode hits = answer.at("/hits/hits");
      return answer.at("/hits/total/value").asInt() == listings.size()
          && answer.findValues("doc_count").stream().mapToInt(JsonNode::asInt).sum()
              == listings.size()
          && hits.size() == Math.min(HITS, listings.size())
          && hits.valueStream().allMatch(hit -> listings.contains(hit.path("_id").asLong()));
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
