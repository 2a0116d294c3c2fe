package io.evenkeel.tools.bench;

import static java.util.stream.Collectors.joining;

import io.evenkeel.tools.bench.oracle.Oracle;
import io.evenkeel.tools.bench.oracle.Verdict.Outcome;
import io.evenkeel.tools.bench.oracle.WriteTimes;
import io.evenkeel.tools.client.ClientOptions;
import io.evenkeel.tools.corpus.Corpus;
import io.evenkeel.tools.corpus.Searches;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Measures what becomes of ordinary searches beside costly ones and in overload, on a cluster that
 * {@code bench} has loaded. journal/router-under-stress.md has the commands and the results.
 */
@Command(name = "StressBenchmark", mixinStandardHelpOptions = true)
public final class StressBenchmark {
  private static final int RECOVERY_SECONDS = 5;

  @Mixin ClientOptions connection = new ClientOptions();

  @Option(names = "--index")
  String index = "bench";

  @Option(names = "--listings", description = "as given to bench")
  long listings = 100_000;

  @Option(names = "--seconds", description = "of each step")
  int seconds = 15;

  @Option(names = "--warm-up", description = "seconds")
  int warmUp = 30;

  private Corpus corpus;
  private Workload workload;
  private SearchClient client;
  private Oracle oracle;
  private WriteFeed feed;
  private Searches searches;
  private long nextSearch;
  private volatile String parameters = "";

  public static void main(String[] args) {
    System.exit(new CommandLine(new StressBenchmark()).execute(args));
  }

  @Command(description = "Cheap searches at one rate, alone and beside each kind of costly one.")
  void costly(@Parameters(paramLabel = "RATE") int rate) {
    connect();
    List<String> pages =
        List.of(
            """
            {"size":5000,"_source":["title"],"query":{"match":{"description":"and the to"}},\
            "highlight":{"fields":{"description":{}}}}""");
    List<String> wildcards =
        IntStream.range(0, 26 * 26)
            .mapToObj(i -> "*%c*%c*".formatted('a' + i % 26, 'a' + i / 26))
            .map("{\"query\":{\"wildcard\":{\"description\":\"%s\"}}}"::formatted)
            .toList();
    step(new SendSchedule.Open(rate, warmUp, false));
    for (int round = 0; round < 2; round++) {
      print("alone", step(new SendSchedule.Open(rate, seconds, false)));
      beside("pages of 5,000", pages, 4, rate);
      beside("wildcards", wildcards, 300, rate);
    }
  }

  private void beside(String name, List<String> bodies, int clients, int rate) {
    try (SearchClient own = newClient()) {
      var crowd = new Crowd(own, bodies, clients);
      print("beside " + name, step(new SendSchedule.Open(rate, seconds, false)));
      System.out.println("  " + crowd.stop());
    }
  }

  @Command(description = "Twice and five times the peak rate, each followed by half of it.")
  void overload() {
    connect();
    double flatOut = step(new SendSchedule.Flat(warmUp)).correctPerSecond();
    // A little past what a few clients reach, since more in flight make larger frames.
    Step full = step(new SendSchedule.Open(1.3 * flatOut, seconds, false));
    print("peak", full);
    double peak = Math.max(flatOut, full.correctPerSecond());
    for (String timeout : List.of("", "&timeout=50ms")) {
      parameters = timeout;
      for (int times : List.of(2, 5)) {
        print(times + "x" + timeout, step(new SendSchedule.Open(times * peak, seconds, false)));
        Step after = step(new SendSchedule.Open(peak / 2, RECOVERY_SECONDS, false));
        System.out.println(
            after.timeline().stream()
                .map(each -> "%.0f/%d".formatted(each.p99Millis(), each.shed() + each.bad()))
                .collect(joining(" ", "  then at half, p99/unanswered by second: ", "")));
      }
    }
  }

  @Command(description = "Searches from a file, one to a line, flat out. It needs no bench index.")
  void crowd(
      @Parameters(paramLabel = "FILE") Path file, @Parameters(paramLabel = "CLIENTS") int clients)
      throws IOException {
    List<String> bodies = Files.readAllLines(file);
    client = newClient();
    for (int step : List.of(warmUp, seconds, seconds)) {
      var crowd = new Crowd(client, bodies, clients);
      Waits.pause(Duration.ofSeconds(step));
      System.out.println(crowd.stop());
    }
  }

  private SearchClient newClient() {
    return new SearchClient(connection.endpoint(), _ -> "/" + index + "/_search?" + parameters);
  }

  private void connect() {
    corpus = new Corpus(1, listings);
    workload = Workload.named("unrepeated", listings);
    client = newClient();
    var target = new Target(connection.endpoint(), index);
    var ledger = new WriteTimes(listings);
    oracle = new Oracle(corpus, ledger);
    feed =
        new WriteFeed(
            target,
            corpus,
            Part.WHOLE,
            new SearchClient(target.endpoint(), target::searchPath),
            ledger);
    searches = new Searches(corpus, workload.mix(), feed.resume() << 20);
  }

  /** The next step begins as soon as this one's searches are answered. */
  private Step step(SendSchedule pace) {
    var tally = new StepTally(System.nanoTime());
    var sender = new SearchSender(client, oracle, searches, tally);
    new Schedule(workload, pace, Part.WHOLE, 0, tally).run(feed, sender, () -> nextSearch++);
    sender.drain();
    return tally.step(0, Waits.secondsSince(tally.startNanos()), 0, CpuMeter.NONE.read());
  }

  private static void print(String name, Step step) {
    System.out.printf(
        "%s: %,.0f/s in %.1f s, p50 %.1f, p99 %.1f ms; %,d refused, %,d timed out, %d bad%n",
        name,
        step.correctPerSecond(),
        step.seconds(),
        step.latency().p50Millis(),
        step.latency().p99Millis(),
        step.count(Outcome.SHED),
        step.count(Outcome.PARTIAL),
        step.count(Outcome.FAILED) + step.count(Outcome.WRONG) + step.count(Outcome.STALE));
  }
}
