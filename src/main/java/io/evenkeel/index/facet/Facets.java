package io.evenkeel.index.facet;

import com.carrotsearch.hppc.LongIntHashMap;
import io.evenkeel.index.match.Compiler;
import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.query.result.FacetValue;
import io.evenkeel.schema.LuceneLayout;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.IntFunction;

/** Works out one search's aggregations, and writes them. */
public final class Facets {
  private final Compiler compiler;
  private final Scratch scratch;
  private final KeywordCounter keywords;
  private final AnswerWriter out;

  public Facets(Compiler compiler, Scratch scratch, KeywordCounter keywords, AnswerWriter out) {
    this.compiler = compiler;
    this.scratch = scratch;
    this.keywords = keywords;
    this.out = out;
  }

  /** Writes a result for each plan, or none at all if there are no matches. */
  public void write(List<AggPlan> plans, Matches matches) {
    for (int i = 0; i < plans.size() && matches.size() > 0; i++) {
      scratch.budget.spend(1 + matches.size() / Long.SIZE);
      switch (plans.get(i)) {
        case AggPlan.Terms terms -> terms(terms, matches);
        case AggPlan.Ranges ranges -> ranges(ranges, matches);
        case AggPlan.Filters filters -> filters(filters.filters(), filters.subs(), matches);
        case AggPlan.Stats stats -> stats(stats, matches);
      }
    }
  }

  private void filters(List<Node> filters, List<AggPlan> subs, Matches matches) {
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
      write(subs, bucket);
      out.endBucket();
    }
  }

  private void ranges(AggPlan.Ranges plan, Matches matches) {
    if (plan.subs().isEmpty()) {
      out.buckets(plan.ranges().size(), false);
      for (int count : RangeCounter.count(plan, matches, scratch)) {
        out.bucket(count);
      }
    } else {
      filters(
          plan.ranges().stream()
              .map(
                  r ->
                      r.min() > r.max()
                          ? Node.NONE
                          : new Node.NumberRange(plan.field(), r.min(), r.max()))
              .toList(),
          plan.subs(),
          matches);
    }
  }

  private void terms(AggPlan.Terms plan, Matches matches) {
    TermBuckets buckets =
        plan.numeric()
            ? countNumbers(plan.field(), matches)
            : keywords.count(plan.field(), matches);
    TermBuckets.Kept kept = buckets.limit(plan);
    out.terms(kept.size(), kept.otherCount(), kept.errorBound(), !plan.subs().isEmpty());
    if (plan.subs().isEmpty()) {
      for (int i = 0; i < kept.size(); i++) {
        out.term(buckets.value(i), buckets.count(i));
      }
      return;
    }
    // The buckets' arrays are shared with the terms aggregations within them.
    var values = new FacetValue[kept.size()];
    Arrays.setAll(values, buckets::value);
    for (FacetValue value : values) {
      var mark = scratch.mark();
      Matches bucket = matches.passing(filter(plan, value.toString()), compiler, scratch);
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

  private static TermBuckets countNumbers(String name, Matches matches) {
    var byNumber = new LongIntHashMap();
    forEachNumber(
        name,
        matches,
        (number, repeated) -> {
          if (!repeated) {
            byNumber.addTo(number, 1);
          }
        });
    long[] numbers = byNumber.keys().toArray();
    Arrays.sort(numbers);
    int[] keys = new int[numbers.length];
    int[] counts = new int[numbers.length];
    Arrays.setAll(keys, i -> i);
    Arrays.setAll(counts, i -> byNumber.get(numbers[i]));
    IntFunction<FacetValue> values = key -> FacetValue.of(Long.toString(numbers[key]));
    return new TermBuckets(keys, counts, numbers.length, values);
  }

  private void stats(AggPlan.Stats plan, Matches matches) {
    var summary = new DoubleSummaryStatistics();
    forEachNumber(
        plan.field(),
        matches,
        (number, _) -> summary.accept(LuceneLayout.toDouble(number, plan.floating())));
    out.write(
        new AggPartial.Stats(
            summary.getCount(), summary.getMin(), summary.getMax(), summary.getSum()));
  }

  private interface NumberSink {
    /** {@code repeated} says that the same listing has just given the same number. */
    void accept(long number, boolean repeated);
  }

  private static void forEachNumber(String name, Matches matches, NumberSink sink) {
    for (Matches.Part part : matches.parts()) {
      NumberField field = part.segment().numbers(name);
      int[] slots = matches.slots();
      for (int i = part.from(); field != null && i < part.to(); i++) {
        for (int start = field.start(slots[i]), end = field.end(slots[i]), at = start;
            at < end;
            at++) {
          sink.accept(field.value(at), at > start && field.value(at - 1) == field.value(at));
        }
      }
    }
  }
}
