package io.evenkeel.query.result;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.query.SearchParser;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.schema.Schema;
import io.evenkeel.tools.corpus.Corpus;
import io.evenkeel.tools.corpus.Keyword;
import io.evenkeel.tools.corpus.Searches;
import io.evenkeel.wire.Codec;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times a relay's merge of 45 servers' answers, and a server's decoding of plans, on one thread
 * with no network. The plans are the benchmark's. The answers are made up: four hits, and facets as
 * full as they can be, with a hundred of 20,000 employers from each server.
 */
public final class MergeBenchmark {
  private static final int SERVERS = 45;
  private static final int FRAME = 200;
  private static final int FRAMES = 10;
  private static final int HITS = 4;
  private static final Codec<Plan> PLANS = Codec.of(Plan.class);

  private final Random random = new Random(1);
  private final List<Plan> plans = new ArrayList<>();
  private Object sink = "";

  private MergeBenchmark() {
    Schema schema =
        Schema.parse(Schema.define(("{\"mappings\":" + Corpus.mapping() + "}").getBytes(UTF_8)));
    var parser = new SearchParser("jobs", schema, new NoStatistics(), 0);
    var searches = new Searches(new Corpus(1, 1_000_000), Searches.Mix.FULL, 1);
    for (int i = 0; i < FRAME * FRAMES; i++) {
      plans.add(parser.search(searches.search(i).json().getBytes(UTF_8), Map.of()).plan());
    }
  }

  public static void main(String[] args) {
    new MergeBenchmark().run();
  }

  private void run() {
    List<byte[]> encoded = plans.stream().map(PLANS::encode).toList();
    time(
        "decoding a plan",
        frame -> inFrame(encoded, frame).forEach(each -> sink = PLANS.decode(each)));

    List<List<AnswerMerger.Input>> frames =
        Stream.<List<AnswerMerger.Input>>generate(ArrayList::new).limit(FRAMES).toList();
    for (int server = 0; server < SERVERS; server++) {
      var glossary = new Glossary();
      var copy = new PeerGlossary();
      for (int frame = 0; frame < FRAMES; frame++) {
        var writer = new AnswerWriter(glossary);
        for (Plan plan : inFrame(plans, frame)) {
          Partial partial = answer(plan, server);
          writer.begin(plan.withTopN(partial.hits().size()));
          writer.write(partial);
          writer.end();
        }
        PackedAnswers answers = writer.finish();
        while (answers.supplement(copy.known()).values().length > 0) {
          copy = copy.with(answers.supplement(copy.known()));
        }
        frames.get(frame).add(new AnswerMerger.Input(answers.bytes(), copy));
      }
    }
    double bytes = frames.stream().flatMap(List::stream).mapToLong(in -> in.answers().length).sum();
    System.out.printf("an answer has %.0f bytes%n", bytes / SERVERS / plans.size());

    var merger = new AnswerMerger();
    time(
        "merging a search",
        frame ->
            sink =
                merger.merge(
                    frames.get(frame),
                    inFrame(plans, frame).stream().mapToInt(Plan::topN).toArray()));
  }

  private static <T> List<T> inFrame(List<T> all, int frame) {
    return all.subList(frame * FRAME, (frame + 1) * FRAME);
  }

  /** The best of many rounds, in the thread's CPU time. */
  private void time(String what, IntConsumer frame) {
    var threads = ManagementFactory.getThreadMXBean();
    long best = Long.MAX_VALUE;
    for (long end = System.nanoTime() + 3_000_000_000L; System.nanoTime() < end; ) {
      long start = threads.getCurrentThreadCpuTime();
      IntStream.range(0, FRAMES).forEach(frame);
      best = Math.min(best, threads.getCurrentThreadCpuTime() - start);
    }
    System.out.printf(
        "%s takes %.2f µs, to a %s%n",
        what, best / 1e3 / plans.size(), sink.getClass().getSimpleName());
  }

  private Partial answer(Plan plan, int server) {
    List<Hit> hits =
        Stream.generate(() -> hit(plan, server))
            .limit(Math.min(HITS, plan.topN()))
            .sorted(Hit.order(plan))
            .toList();
    return new Partial(
        random.nextInt(4, 2000), hits, plan.aggs().stream().map(this::facet).toList());
  }

  private Hit hit(Plan plan, int server) {
    return new Hit(
        "job-" + random.nextInt(10_000_000),
        random.nextLong(),
        random.nextInt(100_000),
        1,
        server,
        plan.scored() ? random.nextFloat() : Float.NaN,
        plan.sort().stream().map(_ -> SortValue.of(random.nextLong())).toList());
  }

  private AggPartial facet(AggPlan plan) {
    if (plan instanceof AggPlan.Ranges ranges) {
      return new AggPartial.Buckets(
          random.longs(ranges.ranges().size(), 0, 200).toArray(), List.of());
    }
    String field = ((AggPlan.Terms) plan).field();
    int values = Keyword.valueOf(field.toUpperCase(Locale.ROOT)).names().size();
    List<String> keys =
        IntStream.generate(() -> (int) Math.pow(values + 1, random.nextDouble()))
            .distinct()
            .limit(Math.min(values, 100))
            .mapToObj(value -> field + " " + value)
            .toList();
    return new AggPartial.Terms(keys, random.longs(keys.size(), 1, 200).toArray(), List.of(), 0, 0);
  }
}
