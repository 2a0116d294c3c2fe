package io.evenkeel.tools.demo;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Sets the cluster's own word counts beside those that hashing would give the same listings. */
record BalanceTour(ClusterClient client, HashBaseline hashing, Page page) {
  private static final double PROMISE = 1.3;
  private static final Duration SETTLING = Duration.ofSeconds(15);

  void run() {
    JsonNode balance = settled();
    List<JsonNode> tracked = balance.path("words").valueStream().toList();
    if (tracked.isEmpty()) {
      throw new CommandException("The cluster tracks no words yet.");
    }
    List<String> words = tracked.stream().map(each -> each.path("word").asText()).toList();
    page.say("A search waits for its slowest server, so no server should hold more than");
    page.say("%.1fx the mean of a common word. Over the %,d tracked words:", PROMISE, words.size());
    page.say("");
    page.say("%-26s %12s %12s %16s", "", "median word", "worst word", "words over 1.3x");
    row(
        "Evenkeel, as counted",
        tracked.stream().map(each -> each.path("ratio").asDouble()).toList());
    row("plain hashing, computed", words.stream().map(this::hashedRatio).toList());
    page.say("");
    page.say(
        "Evenkeel placed each listing as it arrived, and moved %s since.", balance.path("moved"));
    String worst = words.stream().max(Comparator.comparingDouble(this::hashedRatio)).orElseThrow();
    JsonNode counted = get("?word=" + Request.escape(worst)).path("counts");
    page.say("Listings on each server with '%s', the worst word for hashing:", worst);
    counts("Evenkeel", counted.valueStream().mapToInt(JsonNode::asInt).toArray());
    counts("plain hashing", hashing.counts(worst));
  }

  /** A word becomes tracked moments after the load, and may then need a few moves. */
  private JsonNode settled() {
    long deadline = System.nanoTime() + SETTLING.toNanos();
    while (true) {
      JsonNode balance = get("?size=10000");
      boolean level = balance.at("/worst/ratio").asDouble(Double.NaN) <= PROMISE;
      if (level || System.nanoTime() > deadline) {
        return balance;
      }
      LockSupport.parkNanos(SETTLING.toNanos() / 30);
    }
  }

  private double hashedRatio(String word) {
    return HashBaseline.ratio(hashing.counts(word));
  }

  private void row(String name, List<Double> ratios) {
    List<Double> sorted = ratios.stream().sorted().toList();
    long over = sorted.stream().filter(ratio -> ratio > PROMISE).count();
    page.say(
        "%-26s %11.2fx %11.2fx %16d", name, sorted.get(sorted.size() / 2), sorted.getLast(), over);
  }

  private void counts(String name, int[] counts) {
    var cells = IntStream.of(counts).mapToObj(count -> String.format(Locale.ROOT, "%5d", count));
    page.say("  %-14s%s   %.2fx", name, cells.collect(joining()), HashBaseline.ratio(counts));
  }

  private JsonNode get(String parameters) {
    return client.send(Request.get("/_evenkeel/balance" + parameters)).orThrow().json();
  }
}
