package io.evenkeel.simulate;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.client.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;

/**
 * Measures what balance buys. Edits put one phrase into a tenth of the listings at random, and
 * another into as many with twice its share on one server. Once the cluster has moved what it will,
 * searches for each are timed one at a time, on the busiest server alone and on all.
 */
final class HotWord {
  private static final int MOST_PER_SERVER = 5_000;
  private static final int BULK = 500;
  private static final int WARM_UP_ROUNDS = 500;
  private static final int TIMED_ROUNDS = 1_000;

  private record Probe(String label, Request request, Histogram micros) {}

  private HotWord() {}

  static String play(LiveRun run, LiveScenario.Setting setting) {
    int servers = setting.servers().size();
    int mean = (int) Math.min(MOST_PER_SERVER, setting.listings() / servers / 10);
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
    var probes = new ArrayList<>(probes(run, "scattered"));
    probes.addAll(probes(run, "doubled"));
    time(run, probes, WARM_UP_ROUNDS);
    probes.forEach(probe -> probe.micros().reset());
    time(run, probes, TIMED_ROUNDS);
    return probes.stream().map(HotWord::describe).collect(Collectors.joining("; "));
  }

  /** The two phrases take even and odd listings, so that neither's edits undo the other's. */
  private static List<Long> oddListingsOn(LiveRun run, String server, int count) {
    String body =
        "{\"query\":{\"terms\":{\"lot\":[\"lot1\",\"lot3\"]}},\"_source\":false,\"size\":"
            + count
            + "}";
    JsonNode answer =
        run.cluster
            .client()
            .send(Request.post(LiveListings.searchOn(server), body))
            .orThrow()
            .json();
    return answer.findValues("_id").stream().map(JsonNode::asLong).toList();
  }

  private static void write(LiveRun run, String word, List<Long> numbers) {
    for (int from = 0; from < numbers.size(); from += BULK) {
      run.writes.writeAll(
          numbers.subList(from, Math.min(numbers.size(), from + BULK)), word + " " + word);
    }
  }

  private static List<Probe> probes(LiveRun run, String word) {
    JsonNode counts = run.cluster.word(word).path("counts");
    var busiest =
        counts
            .propertyStream()
            .max((a, b) -> Integer.compare(a.getValue().asInt(), b.getValue().asInt()))
            .orElseThrow();
    double mean = counts.valueStream().mapToInt(JsonNode::asInt).average().orElseThrow();
    String label =
        String.format(Locale.ROOT, "%s at %.2fx", word, busiest.getValue().asInt() / mean);
    var probes = new ArrayList<Probe>();
    for (String kind : List.of("match", "match_phrase")) {
      String body =
          "{\"query\":{\"%s\":{\"text\":\"%s %2$s\"}},\"track_total_hits\":true,\"_source\":false}"
              .formatted(kind, word);
      probes.add(
          new Probe(
              label + ", " + kind + ", busiest",
              Request.post(LiveListings.searchOn(busiest.getKey()), body),
              new Histogram(3)));
      probes.add(
          new Probe("all", Request.post(LiveListings.INDEX + "/_search", body), new Histogram(3)));
    }
    return probes;
  }

  /** The probes take turns, so that drift in the machine's speed hits all alike. */
  private static void time(LiveRun run, List<Probe> probes, int rounds) {
    for (int round = 0; round < rounds; round++) {
      for (Probe probe : probes) {
        long start = System.nanoTime();
        run.cluster.client().send(probe.request()).orThrow();
        probe.micros().recordValue((System.nanoTime() - start) / 1_000);
      }
    }
  }

  private static String describe(Probe probe) {
    return String.format(
        Locale.ROOT,
        "%s p50 %.2f p99 %.2f ms",
        probe.label(),
        probe.micros().getValueAtPercentile(50) / 1e3,
        probe.micros().getValueAtPercentile(99) / 1e3);
  }
}
