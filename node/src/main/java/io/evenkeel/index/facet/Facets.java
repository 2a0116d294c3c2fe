package io.evenkeel.index.facet;

import com.carrotsearch.hppc.DoubleArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import io.evenkeel.index.match.Compiler;
import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.ShownSegment;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.KeySource;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.query.result.FacetValue;
import io.evenkeel.schema.LuceneLayout;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Works out one search's aggregations, and writes them. */
public final class Facets {
  /** What a distinct number takes while they are counted. */
  private static final long BYTES_PER_NUMBER = 32;

  private static final long NANOS_PER_NUMBER = 20;

  private final List<ShownSegment> segments;
  private final Compiler compiler;
  private final Scratch scratch;
  private final KeywordCounter keywords;
  private final AnswerWriter out;
  private final IdentityHashMap<AggPlan.ChosenTerms, KeyChoice> choices = new IdentityHashMap<>(0);
  private @Nullable Matches everything;
  private @Nullable Generations generations;
  private long bucketsMade;

  public Facets(
      List<ShownSegment> segments,
      Compiler compiler,
      Scratch scratch,
      KeywordCounter keywords,
      AnswerWriter out) {
    this.segments = segments;
    this.compiler = compiler;
    this.scratch = scratch;
    this.keywords = keywords;
    this.out = out;
  }

  /** Writes a result for each of a search's plans, or none at all if none has a listing. */
  public void writeAll(List<AggPlan> plans, Matches matches) {
    boolean any = matches.size() > 0;
    for (int i = 0; !any && i < plans.size(); i++) {
      any = plans.get(i) instanceof AggPlan.Global;
    }
    if (any) {
      write(plans, matches);
    }
  }

  private void write(List<AggPlan> plans, Matches matches) {
    for (int i = 0; i < plans.size(); i++) {

      scratch.budget.spend(1 + matches.size() / Long.SIZE);
      switch (plans.get(i)) {
        case AggPlan.Terms terms -> terms(terms, count(terms, matches), null, matches);
        case AggPlan.ChosenTerms chosen -> chosenTerms(chosen, matches);
        case AggPlan.Histogram histogram -> histogram(histogram, matches);
        case AggPlan.Global global -> global(global, matches);
        case AggPlan.Nested nested -> related(nested, all -> all.down(matches, nested.paths()));
        case AggPlan.Holders holders -> related(holders, all -> all.up(matches, holders.levels()));
        case AggPlan.Distinct distinct ->
            out.write(
                DistinctValues.of(
                    distinct,
                    matches,
                    lacking(distinct.field(), distinct.missing(), matches) > 0,
                    scratch));
        case AggPlan.TopHits hits -> {
          AggPartial.TopHits found = BucketHits.of(hits, matches, segments, compiler, scratch);
          made(found.hits().size());
          out.write(found);
        }
        case AggPlan.Ranges ranges -> ranges(ranges, matches);
        case AggPlan.Filters filters -> filters(filters.filters(), filters.subs(), matches);
        case AggPlan.Spread spread -> spread(spread, matches);
        case AggPlan.Composite composite -> composite(composite, matches);
        case AggPlan.Stats stats -> stats(stats, matches);
        case AggPlan.Expand expand -> out.write(FirstTerms.of(expand, matches, scratch));
      }
    }
  }

  private void filters(List<Node> filters, List<AggPlan> subs, Matches matches) {
    made(filters.size());
    out.buckets(filters.size(), !subs.isEmpty());
    for (Node filter : filters) {
      var mark = scratch.mark();
      Matches passed = matches.passing(filter, compiler, scratch);
      out.bucket(passed.size());
      nest(subs, passed);
      scratch.release(mark);
    }
  }

  private void nest(List<AggPlan> subs, Matches bucket) {
    if (!subs.isEmpty()) {
      write(bucket.size() == 0 ? List.of() : subs, bucket);
      out.endBucket();
    }
  }

  private void ranges(AggPlan.Ranges plan, Matches matches) {
    if (plan.subs().isEmpty()) {
      made(plan.ranges().size());
      out.buckets(plan.ranges().size(), false);
      for (int count : RangeCounter.count(plan, matches, keywords.joint, scratch)) {
        out.bucket(count);
      }
    } else {
      filters(
          plan.ranges().stream().map(r -> r.filter(plan.field(), null)).toList(),
          plan.subs(),
          matches);
    }
  }

  private void made(int moreBuckets) {
    bucketsMade += moreBuckets;
    AggPlan.checkBuckets(bucketsMade);
  }

  private void global(AggPlan.Global plan, Matches matches) {
    everything = everything == null ? matches.all(segments) : everything;
    single(plan, everything);
  }

  private void related(AggPlan plan, Function<Generations, Matches> bucket) {
    generations = generations == null ? new Generations(scratch) : generations;
    var mark = scratch.mark();
    single(plan, bucket.apply(generations));
    scratch.release(mark);
  }

  private void single(AggPlan plan, Matches bucket) {
    out.buckets(1, !plan.subs().isEmpty());
    out.bucket(bucket.size());
    nest(plan.subs(), bucket);
  }

  private void histogram(AggPlan.Histogram plan, Matches matches) {
    var bars =
        HistogramCounter.count(
            plan, matches, lacking(plan.field(), plan.missing(), matches), scratch);
    made(bars.size());
    out.terms(bars.size(), 0, 0, !plan.subs().isEmpty());
    for (HistogramCounter.Bar bar : bars) {
      out.term(FacetValue.of(Long.toString(bar.key())), bar.count());
      if (!plan.subs().isEmpty()) {
        var mark = scratch.mark();
        nest(
            plan.subs(),
            matches.passing(bar.numbers().filter(plan.field(), plan.missing()), compiler, scratch));
        scratch.release(mark);
      }
    }
  }

  /** How many matches have no value in a field, if the plan has a {@code missing} for them. */
  private int lacking(String field, @Nullable Object missing, Matches matches) {
    if (missing == null) {
      return 0;
    }
    var mark = scratch.mark();
    int having = matches.passing(new Node.Exists(field), compiler, scratch).size();
    scratch.release(mark);
    return matches.size() - having;
  }

  private void chosenTerms(AggPlan.ChosenTerms plan, Matches matches) {
    int lacking = lacking(plan.terms().field(), plan.missing(), matches);
    AggPlan.Terms asked = plan.terms();
    // In order of count, small buckets would be dropped before it is known which are wanted.
    var uncut =
        new AggPlan.Terms(
            asked.field(), asked.numeric(), asked.limit(), AggPlan.Order.KEY_ASCENDING, List.of());
    OrderedBuckets all = count(uncut, matches);
    terms(
        plan.terms(),
        choices.computeIfAbsent(plan, KeyChoice::new).apply(all, lacking, scratch.budget),
        plan.missing(),
        matches);
  }

  private OrderedBuckets count(AggPlan.Terms plan, Matches matches) {
    return plan.numeric()
        ? countNumbers(plan.field(), matches)
        : keywords.count(plan, matches, segments);
  }

  /** The bucket whose key is {@code missing} has the listings without a value too. */
  private void terms(
      AggPlan.Terms plan, OrderedBuckets all, @Nullable String missing, Matches matches) {
    TermBuckets buckets = all.best(plan, scratch);
    TermBuckets.Kept kept = buckets.limit(plan);
    made(kept.size());
    out.terms(kept.size(), kept.otherCount(), kept.errorBound(), !plan.subs().isEmpty());
    if (plan.subs().isEmpty()) {
      buckets.write(kept.size(), out);
      return;
    }
    // The buckets' arrays are shared with the terms aggregations within them.
    var values = new FacetValue[kept.size()];
    long keyBytes = 0;
    for (int i = 0; i < values.length; i++) {
      values[i] = buckets.value(i);
      keyBytes += values[i].utf8().length;
      out.expectKeys(keyBytes);
    }
    for (FacetValue value : values) {
      var mark = scratch.mark();
      Node having = filter(plan, value.toString());
      Node members =
          value.toString().equals(missing) ? Nodes.orLacking(having, plan.field()) : having;
      Matches bucket = matches.passing(members, compiler, scratch);
      out.term(value, bucket.size());
      nest(plan.subs(), bucket);
      scratch.release(mark);
    }
  }

  private static Node filter(AggPlan.Terms plan, String key) {
    return plan.numeric()
        ? new Node.NumberSet(plan.field(), List.of(Long.parseLong(key)))
        : new Node.TermSet(plan.field(), List.of(key));
  }

  private TermBuckets countNumbers(String name, Matches matches) {
    var byNumber = new LongIntHashMap();
    forEachNumber(
        name,
        matches,
        scratch,
        (number, repeated) -> {
          if (!repeated && byNumber.addTo(number, 1) == 1) {
            scratch.hold(BYTES_PER_NUMBER);
          }
        });
    long[] numbers = byNumber.keys().toArray();
    Arrays.sort(numbers);
    int[] keys = new int[numbers.length];
    int[] counts = new int[numbers.length];
    Arrays.setAll(keys, i -> i);
    Arrays.setAll(counts, i -> byNumber.get(numbers[i]));
    scratch.hold(-BYTES_PER_NUMBER * numbers.length);
    IntFunction<FacetValue> values = key -> FacetValue.of(Long.toString(numbers[key]));
    return new TermBuckets(keys, counts, numbers.length, values);
  }

  private void stats(AggPlan.Stats plan, Matches matches) {
    var summary = new DoubleSummaryStatistics();
    forEachNumber(
        plan.field(),
        matches,
        scratch,
        (number, _) -> summary.accept(LuceneLayout.toDouble(number, plan.floating())));
    out.write(
        new AggPartial.Stats(
            summary.getCount(), summary.getMin(), summary.getMax(), summary.getSum()));
  }

  private void spread(AggPlan.Spread plan, Matches matches) {
    var values = new DoubleArrayList();
    AggPartial.Spread[] sum = {AggPartial.Spread.EMPTY};
    forEachNumber(
        plan.field(),
        matches,
        scratch,
        (number, _) -> {
          values.add(LuceneLayout.toDouble(number, plan.floating()));
          if (values.size() == AggPartial.Spread.MOST) {
            sum[0] = sum[0].plus(AggPartial.Spread.of(values.toArray()));
            values.clear();
          }
        });
    out.write(sum[0].plus(AggPartial.Spread.of(values.toArray())));
  }

  private void composite(AggPlan.Composite plan, Matches matches) {
    var tuples = new TupleCounter(plan, matches, scratch);
    made(tuples.buckets().size());
    out.terms(tuples.buckets().size(), 0, 0, !plan.subs().isEmpty());
    for (Map.Entry<List<@Nullable String>, TupleCounter.Bucket> each :
        tuples.buckets().entrySet()) {
      var mark = scratch.mark();
      out.term(FacetValue.of(KeySource.joined(each.getKey())), each.getValue().count());
      nest(plan.subs(), each.getValue().members());
      scratch.release(mark);
    }
    tuples.release();
  }

  interface NumberSink {
    /** {@code repeated} says that the same listing has just given the same number. */
    void accept(long number, boolean repeated);
  }

  static void forEachNumber(String name, Matches matches, Scratch scratch, NumberSink sink) {
    scratch.budget.expectNanos(NANOS_PER_NUMBER * matches.size());
    for (Matches.Part part : matches.parts()) {
      NumberField field = part.segment().numbers(name);
      int[] slots = part.slots();
      for (int i = 0; field != null && i < part.size(); i++) {
        for (int start = field.start(slots[i]), end = field.end(slots[i]), at = start;
            at < end;
            at++) {
          scratch.budget.spend(1);
          sink.accept(field.value(at), at > start && field.value(at - 1) == field.value(at));
        }
      }
    }
  }
}
