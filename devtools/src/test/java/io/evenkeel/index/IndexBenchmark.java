package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import com.google.errorprone.annotations.FormatMethod;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import io.evenkeel.fanout.BareFrames;
import io.evenkeel.fanout.ShareIndex;
import io.evenkeel.index.kernel.Kernel;
import io.evenkeel.index.kernel.Reuse;
import io.evenkeel.index.segment.GroupFilter;
import io.evenkeel.index.segment.Identity;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Selection;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.map.Ranges;
import io.evenkeel.query.SearchParser;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.PlanCodec;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import io.evenkeel.tools.bench.Corpora;
import io.evenkeel.tools.corpus.Advert;
import io.evenkeel.tools.corpus.Corpus;
import io.evenkeel.tools.corpus.Search;
import io.evenkeel.tools.corpus.Searches;
import io.evenkeel.wire.Hashes;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Times one server's search thread, from a frame's bytes to its answers', with no network and no
 * record store. The server holds a twelfth of a corpus, so most searches come from listings that it
 * lacks. docs/kernel.md has the commands.
 */
@Command(name = "IndexBenchmark", mixinStandardHelpOptions = true)
public final class IndexBenchmark implements Callable<Integer> {
  private static final int SERVERS = 12;

  /** 20 writes a second beside 30,000 searches. */
  private static final int SEARCHES_PER_WRITE = 1_500;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  @Option(names = "--dir", required = true, description = "filled on first use, then reused")
  Path dir;

  @Option(names = "--listings", description = "that the server serves")
  int listings = 200_000;

  @Option(names = "--standby", description = "hold twice as many more, for eleven neighbours")
  boolean standby;

  @Option(
      names = "--owners",
      split = ",",
      description = "whose shares are searched; any but 0 is a cover")
  Set<Integer> owners = Set.of(0);

  @Option(names = "--from", description = "files of real texts, the same as at the load")
  List<Path> texts = new ArrayList<>();

  @Option(names = "--frame", description = "searches in each")
  int frame = 200;

  @Option(
      names = "--evict",
      description = "MiB that are read between frames, as other servers would")
  int evictedMebibytes = 32;

  @Option(names = "--mix")
  Searches.Mix mix = Searches.Mix.FULL;

  @Option(names = "--file", description = "search bodies, one to a line, to ask in place of a mix")
  Path file;

  @Option(names = "--shape", description = "ask only searches whose line in the report matches")
  Pattern shapes = Pattern.compile(".*");

  @Option(names = "--hits", description = "asked of this server for a page of ten")
  int hits = 3;

  @Option(names = "--searches", description = "in each round")
  int searchesPerRound = 10_000;

  @Option(names = "--rounds", description = "of which the first third is not counted")
  int rounds = 30;

  @Option(names = "--edits", description = "before the first round, to fill the small segments")
  int edits = 3_000;

  @Option(names = "--upkeep", description = "after loading, time the folds of so many writes")
  int upkeep;

  @Option(names = "--check-every", description = "compare one search in so many with Lucene")
  int checkEvery;

  @Option(names = "--no-reuse", description = "search every base anew each time")
  boolean noReuse;

  @Option(names = "--seed")
  long seed = 1;

  private final Schema schema =
      Schema.parse(IndexedServer.indexInfo(1, Corpus.mapping()).definition());
  private final Map<String, LongSummaryStatistics> byShape = new TreeMap<>();
  private final Histogram searchNanos = new Histogram(3);
  private final BareFrames frames = new BareFrames();
  private long[] otherServers = {};
  private Corpus corpus;
  private LuceneReference lucene;
  private long clockNanos;
  private long allocated;
  private long cpuNanos;
  private long answerBytes;
  private long luceneNanos;
  private int checked;

  public static void main(String[] args) {
    System.exit(new CommandLine(new IndexBenchmark()).execute(args));
  }

  @Override
  public Integer call() throws IOException {
    corpus = Corpora.of((long) SERVERS * listings, texts);
    otherServers = new long[evictedMebibytes << 17];
    try (var index = new LocalIndex(dir, new Edition(1, 0), 0, () -> {}, () -> clockNanos)) {
      if (index.served().count() == 0) {
        load(index);
        return 0;
      }
      reconcile(index);
      for (int edit = 0; edit < edits; edit++) {
        rewrite(index, edit);
      }
      if (checkEvery > 0) {
        long started = System.nanoTime();
        lucene = new LuceneReference(schema, () -> served().iterator());
        print(
            "Lucene indexed a listing in %.0f us", (System.nanoTime() - started) / 1e3 / listings);
      }
      var statistics = new SegmentStatistics(index.served().segments());
      var parser = new SearchParser("jobs", schema, statistics, 0);
      for (int round = 0; round < rounds; round++) {
        round(index, parser, round);
      }
      report(shown(index));
    }
    return 0;
  }

  private Stream<Listing> served() {
    return IntStream.range(0, listings).mapToObj(i -> listing((long) SERVERS * i, 0));
  }

  private Listing listing(long number, int server) {
    String id = Advert.id(number);
    byte[] source = corpus.job(number).json();
    return new Listing(1, Hashes.of(id), id, source, 1, false, 0, 1, 1, Owner.of(server));
  }

  private void load(LocalIndex index) throws IOException {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    int copies = standby ? 3 : 1;
    long generating = 0;
    long started = system.getProcessCpuTime();
    for (int i = 0; i < copies * listings; i++) {
      long before = THREADS.getCurrentThreadCpuTime();
      Listing listing = loaded(i, copies);
      byte[] analysis = schema.check(listing.source()).analysis();
      generating += THREADS.getCurrentThreadCpuTime() - before;
      index.add(
          0, listing, 0, schema.analyse(listing.source(), listing.mappingVersion(), analysis));
      clockNanos += 100_000;
      if (i % 500 == 0) {
        index.maintain();
      }
    }
    double each = 1e3 * copies * listings;
    double indexing = (THREADS.getCurrentThreadCpuTime() - generating) / each;
    double loading = (system.getProcessCpuTime() - started - generating) / each;
    for (int edit = 0; edit < 400; edit++) {
      rewrite(index, listings - 1 - edit);
    }
    double settled = (system.getProcessCpuTime() - started - generating) / each;
    print(
        "us a listing: %.1f into the delta, %.1f with folds and GC, %.1f once settled; %d MiB",
        indexing,
        loading,
        settled,
        segments(index).mapToLong(s -> s.segment().bytes()).sum() >> 20);
    if (upkeep > 0) {
      long others = system.getProcessCpuTime() - THREADS.getCurrentThreadCpuTime();
      for (int write = 0; write < copies * upkeep; write++) {
        rewrite(index, loaded(write, copies), Duration.ofMillis(50).dividedBy(copies));
      }
      others = system.getProcessCpuTime() - THREADS.getCurrentThreadCpuTime() - others;
      print("us of folds and GC for each edit, with its copies: %.0f", others / 1e3 / upkeep);
    }
  }

  private Listing loaded(int order, int copies) {
    int server = order % copies == 0 ? 0 : 1 + order / copies % (SERVERS - 1);
    return listing((long) SERVERS * (order / copies) + order % copies, server);
  }

  /** As a server does at a start: the files lack the last run's delta, and its dead slots. */
  private void reconcile(LocalIndex index) throws IOException {
    LongHashSet held = index.stamps(GroupFilter.of(Ranges.equal(1), 0));
    for (Listing listing : (Iterable<Listing>) served()::iterator) {
      if (!held.contains(Identity.stamp(listing))) {
        index.add(0, listing, 0, schema.analyse(listing.source(), listing.mappingVersion()));
      }
    }
  }

  /** One write of twenty a second, and whatever folding follows it. */
  private void rewrite(LocalIndex index, int which) throws IOException {
    rewrite(index, listing((long) SERVERS * which, 0), Duration.ofMillis(50));
  }

  private void rewrite(LocalIndex index, Listing listing, Duration gap) throws IOException {
    index.remove(listing);
    index.add(0, listing, 0, schema.analyse(listing.source(), listing.mappingVersion()));
    clockNanos += gap.toNanos();
    for (index.maintain(); index.isFolding(); index.maintain()) {
      LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
    }
  }

  private static Stream<LiveSegment> segments(LocalIndex index) {
    return Stream.concat(index.served().segments().stream(), index.standby().stream());
  }

  private List<ShownSegment> shown(LocalIndex index) {
    var selection = new Selection(Ranges.equal(1), Map.of(0, new Selection.Owners(0, 0, owners)));
    return ShownSegment.of(segments(index).toList(), selection);
  }

  private record Asked(String shape, Plan plan) {}

  private List<Asked> searches(SearchParser parser, int round) throws IOException {
    var searches = new Searches(corpus, mix, seed);
    List<String> bodies = file == null ? null : Files.readAllLines(file);
    List<Asked> asked = new ArrayList<>();
    for (int i = round * searchesPerRound; i < (round + 1) * searchesPerRound; i++) {
      Search search = searches.search(i);
      if (!shapes.matcher(shape(search)).matches()) {
        continue;
      }
      String body = bodies == null ? search.json() : bodies.get(i % bodies.size());
      Plan plan = parser.search(body.getBytes(UTF_8), Map.of()).plan();
      int topN = plan.topN() == 0 ? 0 : hits + (plan.topN() - 10) / 5;
      asked.add(new Asked(bodies == null ? shape(search) : body, plan.withTopN(topN)));
    }
    return asked;
  }

  private static String shape(Search search) {
    boolean radius = search.filters().stream().anyMatch(Search.Filter.Within.class::isInstance);
    return "%s, %s%s"
        .formatted(
            search.shape(),
            radius ? "radius" : "anywhere",
            search.facets().isEmpty() ? "" : ", facets");
  }

  private void round(LocalIndex index, SearchParser parser, int round) throws IOException {
    List<Asked> asked = searches(parser, round);
    var timed = new Timed(shown(index), noReuse ? null : Reuse.OF_PROCESS);
    if (round == rounds / 3) {
      allocated = 0;
      cpuNanos = 0;
      answerBytes = 0;
    }
    for (int from = 0, writes = 0; from < asked.size(); from += frame) {
      for (; writes * SEARCHES_PER_WRITE < from; writes++) {
        rewrite(index, edits++);
        timed.shown = shown(index);
      }
      List<Asked> some = asked.subList(from, Math.min(asked.size(), from + frame));
      answer(BareFrames.pack(some.stream().map(Asked::plan).toList()), timed);
    }
    long[] took = timed.nanosOf(asked);
    if (round < rounds / 3) {
      print("round %d: %.1f us", round, Arrays.stream(took).average().orElse(0) / 1e3);
      return;
    }
    for (int i = 0; i < took.length; i++) {
      searchNanos.recordValue(took[i]);
      byShape.computeIfAbsent(asked.get(i).shape, _ -> new LongSummaryStatistics()).accept(took[i]);
      if (lucene != null && i % checkEvery == 0) {
        check(timed.shown, asked.get(i).plan, asked.get(i).shape);
      }
    }
  }

  private void answer(byte[] packed, Timed timed) {
    for (int i = 0; i < otherServers.length; i += 8) {
      otherServers[i]++;
    }
    long allocatedBefore = THREADS.getCurrentThreadAllocatedBytes();
    long cpuBefore = THREADS.getCurrentThreadCpuTime();
    answerBytes += frames.answer(packed, timed).bytes().length;
    cpuNanos += THREADS.getCurrentThreadCpuTime() - cpuBefore;
    allocated += THREADS.getCurrentThreadAllocatedBytes() - allocatedBefore;
  }

  /** Notes each search's time in the kernel, which leaves out reading its plan. */
  private static final class Timed implements ShareIndex.Snapshot {
    private final List<Plan> run = new ArrayList<>();
    private final LongArrayList nanos = new LongArrayList();
    private final @Nullable Reuse reuse;
    private List<ShownSegment> shown;

    Timed(List<ShownSegment> shown, @Nullable Reuse reuse) {
      this.shown = shown;
      this.reuse = reuse;
    }

    @Override
    public List<Integer> refused() {
      return List.of();
    }

    @Override
    public void expect(List<Plan> plans) {
      Kernel.expect(shown, plans);
    }

    @Override
    public void search(Plan plan, AnswerWriter answer) {
      long started = System.nanoTime();
      Kernel.search(shown, plan, reuse, answer);
      nanos.add(System.nanoTime() - started);
      run.add(plan);
    }

    /**
     * Each search's time. A frame's plans do not run in their order, so they are found by value.
     */
    long[] nanosOf(List<Asked> asked) {
      Map<Plan, Long> byPlan = new HashMap<>();
      for (int i = 0; i < run.size(); i++) {
        byPlan.put(run.get(i), nanos.get(i));
      }
      return asked.stream()
          .map(each -> PlanCodec.decode(PlanCodec.encode(each.plan)))
          .mapToLong(sent -> byPlan.getOrDefault(sent, 0L))
          .toArray();
    }

    @Override
    public void close() {}
  }

  private void check(List<ShownSegment> shown, Plan plan, String shape) {
    long started = System.nanoTime();
    Map<String, Float> scores = lucene.scores(plan.query());
    long took = System.nanoTime() - started;
    luceneNanos += took;
    if (file != null) {
      byShape.computeIfAbsent("Lucene " + shape, _ -> new LongSummaryStatistics()).accept(took);
    }
    checked++;
    Partial answer = Kernel.search(shown, Plan.of(plan.query(), 5));
    List<Float> best = scores.values().stream().sorted((a, b) -> b.compareTo(a)).limit(5).toList();
    if (answer.total() != scores.size()
        || !answer.hits().stream().map(Hit::score).toList().equals(best)
        || !answer.hits().stream().map(hit -> scores.get(hit.id())).toList().equals(best)) {
      throw new IllegalStateException(plan + " gave " + answer + ", not " + best);
    }
  }

  private void report(List<ShownSegment> shown) {
    double count = searchNanos.getTotalCount();
    byShape.entrySet().stream()
        .sorted((a, b) -> Long.compare(b.getValue().getSum(), a.getValue().getSum()))
        .limit(file == null ? 14 : Long.MAX_VALUE)
        .forEach(
            shape ->
                print(
                    "%5.1f%% of searches, %7.1f us each, %5.1f us of the mean: %s",
                    100 * shape.getValue().getCount() / count,
                    shape.getValue().getAverage() / 1e3,
                    shape.getValue().getSum() / 1e3 / count,
                    shape.getKey()));
    if (checked > 0) {
      print("%d agreed with Lucene, which took %.0f us each", checked, luceneNanos / 1e3 / checked);
    }
    print(
        "%s: CPU %.2f us; mean %.2f, median %.1f, p99 %.0f, max %.0f; %.0f bytes allocated, %.0f answered; segments %s",
        mix,
        cpuNanos / 1e3 / count,
        searchNanos.getMean() / 1e3,
        searchNanos.getValueAtPercentile(50) / 1e3,
        searchNanos.getValueAtPercentile(99) / 1e3,
        searchNanos.getMaxValue() / 1e3,
        allocated / count,
        answerBytes / count,
        shown.stream().map(each -> each.segment().size()).toList());
  }

  @FormatMethod
  private static void print(String format, Object... values) {
    System.out.println(format.formatted(values));
  }
}
