package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.corpus.Corpus;
import io.evenkeel.corpus.Job;
import io.evenkeel.corpus.Search;
import io.evenkeel.corpus.Searches;
import io.evenkeel.corpus.Write;
import io.evenkeel.corpus.Writes;
import io.evenkeel.index.lucene.ListingFields;
import io.evenkeel.index.lucene.Selection;
import io.evenkeel.query.SearchParser;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Partial;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.wire.Hashes;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Times one index on one thread, with no network and no record store. It works in rounds that each
 * stand for the 750 ms between two refreshes. docs/kernel.md has the commands.
 */
@Command(name = "IndexBenchmark", mixinStandardHelpOptions = true)
public final class IndexBenchmark implements Callable<Integer> {
  private static final double ROUND_SECONDS = 0.75;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  @Option(names = "--dir", required = true, description = "filled on first use, then reused")
  Path dir;

  @Option(names = "--listings")
  int listings = 200_000;

  @Option(names = "--owners", description = "servers whose listings the index has")
  int owners = 1;

  @Option(names = "--shares", description = "how many of server 0's 12 shares are searched")
  int shares = 12;

  @Option(names = "--duty")
  IndexFolder.Duty duty = IndexFolder.Duty.SERVING;

  @Option(names = "--mix")
  Searches.Mix mix = Searches.Mix.FULL;

  @Option(names = "--lucene", description = "leave the kernel out")
  boolean lucene;

  @Option(names = "--searches-per-s")
  int searchRate = 4_000;

  @Option(names = "--writes-per-s")
  int writeRate = 20;

  @Option(names = "--rounds", description = "of which the first half is not counted")
  int rounds = 60;

  @Option(names = "--load-batch", description = "listings between two refreshes while loading")
  int loadBatch = 500;

  @Option(names = "--evict-mib", description = "read between frames, as a busy machine would")
  int evictMib;

  @Option(names = "--check-every", description = "compare one search in so many with Lucene")
  int checkEvery = 2_000;

  @Option(names = "--seed")
  long seed = 1;

  private final Schema schema =
      Schema.parse(IndexedServer.indexInfo(1, Corpus.mapping()).definition());
  private final Map<String, LongSummaryStatistics> byShape = new TreeMap<>();
  private final Histogram searchNanos = new Histogram(3);
  private byte[] ballast = {};
  private long searched;
  private long writeNanos;
  private long refreshNanos;
  private long clockNanos;
  private final MergeTime merging = new MergeTime();

  public static void main(String[] args) {
    System.exit(new CommandLine(new IndexBenchmark()).execute(args));
  }

  @Override
  public Integer call() throws IOException {
    var corpus = new Corpus(1, listings);
    try (IndexFolder index = IndexFolder.open(dir, duty, 1, () -> clockNanos)) {
      if (index.refresh().reader().numDocs() == 0) {
        load(index, corpus);
        return 0;
      }
      var parser =
          new SearchParser("jobs", schema, ReaderStatistics.of(index.refresh().reader()), 0);
      for (int round = 0; round < rounds; round++) {
        if (round == rounds / 2) {
          byShape.clear();
          searchNanos.reset();
          writeNanos = 0;
          refreshNanos = 0;
          merging.reset();
        }
        write(index, corpus, round);
        search(part(index), new Searches(corpus, mix, seed), parser, round);
      }
      report(index);
    }
    return 0;
  }

  private void load(IndexFolder index, Corpus corpus) throws IOException {
    long generating = 0;
    for (int number = 0; number < listings; number++) {
      long started = THREADS.getCurrentThreadCpuTime();
      byte[] source = corpus.job(number).json();
      generating += THREADS.getCurrentThreadCpuTime() - started;
      put(index, number, source, 0);
      if (number % loadBatch == loadBatch - 1) {
        index.refresh();
      }
    }
    index.commit();
    System.out.printf(
        "per listing: %d us indexing, %d us merging; %d segments%n",
        (THREADS.getCurrentThreadCpuTime() - generating) / 1_000 / listings,
        merging.nanos() / 1_000 / listings,
        index.refresh().reader().leaves().size());
  }

  private void put(IndexFolder index, long number, byte[] source, long seqNo) throws IOException {
    String id = Job.id(number);
    var owner = Owner.of((int) (number % owners));
    var listing = new Listing(1, Hashes.of(id), id, source, 1, false, seqNo, 1, 1, owner);
    index.remove(id);
    index.add(id, ListingFields.of(schema, Math.floorMod(listing.hash(), 12), listing));
  }

  private void write(IndexFolder index, Corpus corpus, int round) throws IOException {
    int count = (int) (writeRate * ROUND_SECONDS);
    for (int i = 1; i <= count; i++) {
      Write write = new Writes(corpus).write((long) round * count + i);
      byte[] source = corpus.job(write.number(), write.revision()).json();
      long started = THREADS.getCurrentThreadCpuTime();
      if (write.kind() == Write.Kind.DELETE) {
        index.remove(Job.id(write.number()));
      } else {
        put(index, write.number(), source, write.revision());
      }
      writeNanos += THREADS.getCurrentThreadCpuTime() - started;
    }
    clockNanos += (long) (ROUND_SECONDS * 1e9);
  }

  private Part part(IndexFolder index) throws IOException {
    var wanted = new Selection.Owners(0, Set.of(0));
    var groups = IntStream.range(0, shares).boxed().collect(Collectors.toMap(g -> g, _ -> wanted));
    long started = THREADS.getCurrentThreadCpuTime();
    var part = new Part(index.refresh(), new Selection(groups));
    refreshNanos += THREADS.getCurrentThreadCpuTime() - started;
    return part;
  }

  private void search(Part part, Searches searches, SearchParser parser, int round)
      throws IOException {
    int count = (int) (searchRate * ROUND_SECONDS);
    for (int frame = 0; frame < count; frame += 20) {
      List<Search> asked = new ArrayList<>();
      List<Plan> plans = new ArrayList<>();
      for (int i = frame; i < Math.min(count, frame + 20); i++) {
        asked.add(searches.search((long) round * count + i));
        Plan plan = parser.search(asked.getLast().json().getBytes(UTF_8), Map.of()).plan();
        plans.add(plan.withTopN(plan.topN() == 0 ? 0 : plan.topN() + 2));
      }
      evictProcessorCaches();
      for (int i = 0; i < plans.size(); i++) {
        long started = THREADS.getCurrentThreadCpuTime();
        Partial answer = lucene ? part.byLucene(plans.get(i)) : part.search(plans.get(i));
        long took = THREADS.getCurrentThreadCpuTime() - started;
        searchNanos.recordValue(took);
        if (++searched % checkEvery == 0) {
          check(plans.get(i), answer, part.byLucene(plans.get(i)));
        }
        byShape
            .computeIfAbsent(shape(asked.get(i), answer), _ -> new LongSummaryStatistics())
            .accept(took);
      }
    }
  }

  private static void check(Plan plan, Partial answer, Partial expected) {
    if (answer.total() != expected.total()
        || !answer.hits().equals(expected.hits())
        || !PlainScan.comparable(answer.aggs()).equals(PlainScan.comparable(expected.aggs()))) {
      throw new IllegalStateException(plan + " gave " + answer + ", not " + expected);
    }
  }

  private void evictProcessorCaches() {
    ballast = ballast.length == evictMib << 20 ? ballast : new byte[evictMib << 20];
    for (int at = 0; at < ballast.length; at += 64) {
      ballast[at]++;
    }
  }

  private static String shape(Search search, Partial answer) {
    boolean radius = search.filters().stream().anyMatch(Search.Filter.Within.class::isInstance);
    return "%s %s %s facets:%d %s"
        .formatted(
            search.shape(),
            radius ? "radius" : "anywhere",
            search.order(),
            search.facets().size(),
            answer.total() > 20_000 ? "broad" : "");
  }

  private void report(IndexFolder index) throws IOException {
    long count = searchNanos.getTotalCount();
    byShape.entrySet().stream()
        .sorted((a, b) -> Long.compare(b.getValue().getSum(), a.getValue().getSum()))
        .limit(12)
        .forEach(
            shape ->
                System.out.printf(
                    "%-48s %5.1f%% of searches, %7.1f us each, %6.1f us of the mean%n",
                    shape.getKey(),
                    100d * shape.getValue().getCount() / count,
                    shape.getValue().getAverage() / 1e3,
                    shape.getValue().getSum() / 1e3 / count));
    double counted = rounds - Math.floorDiv(rounds, 2);
    System.gc();
    System.out.printf(
        "%s: mean %.1f us, median %.1f, p99 %.0f, max %.0f; write %.0f us, refresh %.1f ms, merge %.1f ms;"
            + " %d segments, heap %d MiB%n",
        mix,
        searchNanos.getMean() / 1e3,
        searchNanos.getValueAtPercentile(50) / 1e3,
        searchNanos.getValueAtPercentile(99) / 1e3,
        searchNanos.getMaxValue() / 1e3,
        writeNanos / 1e3 / Math.max(1, counted * writeRate * ROUND_SECONDS),
        refreshNanos / 1e6 / counted,
        merging.nanos() / 1e6 / counted,
        index.refresh().reader().leaves().size(),
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
  }
}
