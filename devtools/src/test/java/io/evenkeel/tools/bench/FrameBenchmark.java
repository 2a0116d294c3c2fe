package io.evenkeel.tools.bench;

import io.evenkeel.config.Lifetime;
import io.evenkeel.tools.bench.oracle.Oracle;
import io.evenkeel.tools.bench.oracle.TimedReply;
import io.evenkeel.tools.bench.oracle.Verdict;
import io.evenkeel.tools.bench.oracle.WriteTimes;
import io.evenkeel.tools.corpus.Corpus;
import io.evenkeel.tools.corpus.Search;
import io.evenkeel.tools.corpus.Searches;
import io.evenkeel.tools.local.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures one real server's whole CPU per search, as a member of a large cluster would feel it:
 * frames of searches that never recur come off its socket, it is asked for three hits of each and
 * to read its part of the hits that are shown, and writes go on.
 * journal/a-server-outside-the-kernel.md has the commands.
 *
 * <p>Every answer must be complete and have its hits, and every hit that is read must match its
 * search. A sample goes in the same way to all servers, for a whole page, and is checked exactly.
 */
@Command(name = "FrameBenchmark", mixinStandardHelpOptions = true)
public final class FrameBenchmark implements Callable<Integer> {
  private static final int WRITES_PER_SERVER_SECOND = 20;
  private static final int BULKS_PER_SECOND = 10;
  private static final int PAGE = 10;

  /** A server that falls behind gets fewer searches, and the printed rate says so. */
  private static final int MOST_IN_FLIGHT = 3_000;

  @Option(names = "--dir", required = true, description = "of a running cluster that bench loaded")
  Path dir;

  @Option(names = "--port", required = true, description = "a free one, for the servers' replies")
  int port;

  @Option(names = "--listings", description = "as given to bench")
  long listings = 400_000;

  @Option(names = "--server", description = "the one that is measured")
  String server = "server-0";

  @Option(names = "--rate", split = ",", description = "a step for each; 0 measures the writes")
  List<Integer> rates = List.of(15_000, 30_000, 30_000, 30_000);

  @Option(names = "--seconds", description = "of each step")
  int seconds = 20;

  @Option(names = "--among", description = "it reads the hits of one server among so many")
  int among = 48;

  @Option(names = "--sample", description = "answers of the last step to check exactly")
  int sample = 50;

  @Option(names = "--seed")
  long seed = 1;

  private final StepPrinter report =
      new StepPrinter(new PrintWriter(System.out, true, StandardCharsets.UTF_8));
  private final ExecutorService workers =
      Executors.newFixedThreadPool(3, Thread.ofPlatform().daemon().factory());
  private final Semaphore room = new Semaphore(MOST_IN_FLIGHT);
  private FrameSender sender;
  private Searches searches;
  private Oracle oracle;
  private long nextSearch;

  public static void main(String[] args) {
    System.exit(new CommandLine(new FrameBenchmark()).execute(args));
  }

  @Override
  public Integer call() throws IOException {
    LocalCluster cluster = LocalCluster.open(dir, Lifetime.DETACHED);
    var corpus = new Corpus(1, listings);
    var ledger = new WriteTimes(listings);
    var target = new Target(cluster.endpoint(), "bench");
    var probes = new SearchClient(target.endpoint(), target::searchPath);
    var feed = new WriteFeed(target, corpus, Part.WHOLE, probes, ledger);
    var cpu = new CpuMeter(Map.of(server, cluster.node(server).process().orElseThrow().pid()));
    oracle = new Oracle(corpus, ledger);
    searches = new Searches(corpus, Searches.Mix.UNREPEATED, seed + (feed.resume() << 20));
    sender = new FrameSender(cluster.settings(), port, server);
    long bad = 0;
    for (int i = 0; i < rates.size(); i++) {
      int checked = i == rates.size() - 1 ? sample : 0;
      Step step = step(rates.get(i), checked, feed, cluster.layout().servers(), cpu);
      print(step);
      bad += step.searches() - step.count(Verdict.Outcome.CORRECT);
    }
    return bad == 0 ? 0 : 1;
  }

  private Step step(int rate, int checked, WriteFeed feed, int servers, CpuMeter cpu) {
    CpuMeter.Reading before = cpu.read();
    var tally = new StepTally(System.nanoTime());
    long sent = 0;
    long bulks = 0;
    long sampled = 0;
    for (double at = 0; at < seconds; at = Waits.secondsSince(tally.startNanos())) {
      for (; bulks < at * BULKS_PER_SECOND; bulks++) {
        feed.send(
            servers * WRITES_PER_SERVER_SECOND / BULKS_PER_SECOND, System.nanoTime(), false, tally);
      }
      for (; sent < at * rate && room.tryAcquire(); sent++) {
        boolean inSample = sampled < checked * at / seconds;
        sampled += inSample ? 1 : 0;
        long number = nextSearch++;
        long dueNanos = tally.startNanos() + sent * Waits.SECOND_NANOS / rate;
        workers.execute(() -> ask(number, dueNanos, inSample, tally));
      }
      Waits.pause(Duration.ofMillis(1));
    }
    room.acquireUninterruptibly(MOST_IN_FLIGHT);
    room.release(MOST_IN_FLIGHT);
    double took = Waits.secondsSince(tally.startNanos());
    CpuMeter.Reading used = cpu.read().since(before);
    feed.drain();
    List<TimedReply> answers = tally.sample();
    List<Verdict> verdicts = oracle.checkExactly(answers);
    for (int i = 0; i < answers.size(); i++) {
      tally.checkedExactly(answers.get(i), verdicts.get(i));
    }
    return tally.step(rate, took, 0, used);
  }

  private void ask(long number, long dueNanos, boolean inSample, StepTally tally) {
    Search search = searches.search(number);
    long sentNanos = System.nanoTime();
    int reads = (int) ((number + 1) * PAGE / among - number * PAGE / among);
    CompletableFuture<FrameSender.Found> asked =
        inSample ? sender.askAll(search) : sender.askOne(search, reads);
    asked
        .thenApplyAsync(
            found -> {
              if (found.problem() != null) {
                return new Verdict(Verdict.Outcome.WRONG, found.problem());
              } else if (found.shown().isEmpty() && !inSample) {
                return Verdict.CORRECT;
              }
              var answer = new TimedReply(search, sentNanos, System.nanoTime(), found.json());
              Verdict verdict = oracle.checkQuickly(answer);
              if (inSample && verdict.correct() && !found.raced()) {
                tally.sampled(answer);
              }
              return verdict;
            },
            workers)
        .exceptionally(failure -> new Verdict(Verdict.Outcome.FAILED, failure.toString()))
        .thenAccept(
            verdict -> {
              tally.searched(search, number, dueNanos, System.nanoTime(), verdict);
              room.release();
            });
  }

  private void print(Step step) {
    double cpuSeconds = step.cpuSeconds().get(server);
    report.line(
        "%,.0f searches/s: %.1f us each, %.0f%% of a core; p99 %.0f ms; %d bad, %d checked exactly",
        step.searches() / step.seconds(),
        step.searches() == 0 ? 0 : 1e6 * cpuSeconds / step.searches(),
        100 * cpuSeconds / step.seconds(),
        step.latency().p99Millis(),
        step.searches() - step.count(Verdict.Outcome.CORRECT),
        step.checkedExactly());
    step.problems().forEach(problem -> report.line("  %s", problem));
  }
}
