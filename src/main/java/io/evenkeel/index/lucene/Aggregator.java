package io.evenkeel.index.lucene;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import com.carrotsearch.hppc.LongLongHashMap;
import com.carrotsearch.hppc.ObjectLongHashMap;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.schema.LuceneLayout;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.IntBinaryOperator;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.FixedBitSet;

/** Computes aggregations over a set of documents, given as one bit set per segment. */
final class Aggregator {
  /** Takes one document's numbers, which are the first {@code count} in ascending order. */
  private interface NumberSink {
    void accept(long[] numbers, int count);
  }

  private final LuceneSearch search;

  Aggregator(LuceneSearch search) {
    this.search = search;
  }

  /** One result per plan, or none at all if there are no documents. */
  List<AggPartial> all(List<AggPlan> plans, FixedBitSet[] docs) throws IOException {
    if (count(docs) == 0) {
      return List.of();
    }
    List<AggPartial> results = new ArrayList<>(plans.size());
    for (AggPlan plan : plans) {
      results.add(
          switch (plan) {
            case AggPlan.Terms terms -> terms(terms, docs);
            case AggPlan.Ranges ranges -> ranges(ranges, docs);
            case AggPlan.Filters filters -> filters(filters.filters(), filters.subs(), docs);
            case AggPlan.Stats stats -> stats(stats, docs);
          });
    }
    return results;
  }

  private AggPartial.Buckets filters(List<Node> filters, List<AggPlan> subs, FixedBitSet[] docs)
      throws IOException {
    long[] counts = new long[filters.size()];
    List<List<AggPartial>> subResults = new ArrayList<>();
    for (int bucket = 0; bucket < counts.length; bucket++) {
      FixedBitSet[] members = search.matching(filters.get(bucket));
      for (int segment = 0; segment < docs.length; segment++) {
        members[segment].and(docs[segment]);
      }
      counts[bucket] = count(members);
      if (!subs.isEmpty()) {
        subResults.add(all(subs, members));
      }
    }
    return new AggPartial.Buckets(counts, subResults);
  }

  private AggPartial ranges(AggPlan.Ranges plan, FixedBitSet[] docs) throws IOException {
    List<AggPlan.Range> ranges = plan.ranges();
    if (!plan.subs().isEmpty()) {
      List<Node> filters = ranges.stream().map(range -> filter(plan.field(), range)).toList();
      return filters(filters, plan.subs(), docs);
    }
    long[] counts = new long[ranges.size()];
    forEachDocument(
        plan.field(),
        docs,
        (numbers, count) -> {
          for (int bucket = 0; bucket < counts.length; bucket++) {
            counts[bucket] += anyWithin(ranges.get(bucket), numbers, count) ? 1 : 0;
          }
        });
    return new AggPartial.Buckets(counts, List.of());
  }

  private static boolean anyWithin(AggPlan.Range range, long[] numbers, int count) {
    for (int i = 0; i < count; i++) {
      if (numbers[i] >= range.min() && numbers[i] <= range.max()) {
        return true;
      }
    }
    return false;
  }

  private AggPartial stats(AggPlan.Stats plan, FixedBitSet[] docs) throws IOException {
    var summary = new DoubleSummaryStatistics();
    forEachDocument(
        plan.field(),
        docs,
        (numbers, count) -> {
          for (int i = 0; i < count; i++) {
            summary.accept(LuceneLayout.toDouble(numbers[i], plan.floating()));
          }
        });
    return new AggPartial.Stats(
        summary.getCount(), summary.getMin(), summary.getMax(), summary.getSum());
  }

  private AggPartial terms(AggPlan.Terms plan, FixedBitSet[] docs) throws IOException {
    ObjectLongHashMap<String> byKey =
        plan.numeric() ? countNumbers(plan.field(), docs) : countKeywords(plan.field(), docs);
    List<String> keys = List.of(byKey.keys().toArray(String.class));
    int[] counts = keys.stream().mapToInt(key -> (int) byKey.get(key)).toArray();
    IntBinaryOperator keyOrder =
        plan.numeric()
            ? (a, b) -> Long.compare(Long.parseLong(keys.get(a)), Long.parseLong(keys.get(b)))
            : (a, b) -> SortValue.compareText(keys.get(a), keys.get(b));
    AggPartial.Terms kept = TermBuckets.of(counts, counts.length, keys::get, keyOrder).limit(plan);
    if (plan.subs().isEmpty()) {
      return kept;
    }
    List<Node> filters = kept.keys().stream().map(key -> filter(plan, key)).toList();
    return TermBuckets.withSubs(kept, filters(filters, plan.subs(), docs));
  }

  private ObjectLongHashMap<String> countNumbers(String field, FixedBitSet[] docs)
      throws IOException {
    var byNumber = new LongLongHashMap();
    forEachDocument(
        field,
        docs,
        (numbers, count) -> {
          for (int i = 0; i < count; i++) {
            if (i == 0 || numbers[i] != numbers[i - 1]) {
              byNumber.addTo(numbers[i], 1);
            }
          }
        });
    var byKey = new ObjectLongHashMap<String>(byNumber.size());
    for (var entry : byNumber) {
      byKey.put(Long.toString(entry.key), entry.value);
    }
    return byKey;
  }

  private ObjectLongHashMap<String> countKeywords(String field, FixedBitSet[] docs)
      throws IOException {
    var byKey = new ObjectLongHashMap<String>();
    for (int segment = 0; segment < docs.length; segment++) {
      SortedSetDocValues values = DocValues.getSortedSet(search.segment(segment), field);
      int[] counts = new int[Math.toIntExact(values.getValueCount())];
      var members = new BitSetIterator(docs[segment], 0);
      for (int doc = members.nextDoc(); doc != NO_MORE_DOCS; doc = members.nextDoc()) {
        for (int left = values.advanceExact(doc) ? values.docValueCount() : 0; left > 0; left--) {
          counts[(int) values.nextOrd()]++;
        }
      }
      for (int ordinal = 0; ordinal < counts.length; ordinal++) {
        if (counts[ordinal] > 0) {
          byKey.addTo(values.lookupOrd(ordinal).utf8ToString(), counts[ordinal]);
        }
      }
    }
    return byKey;
  }

  private void forEachDocument(String field, FixedBitSet[] docs, NumberSink sink)
      throws IOException {
    long[] numbers = new long[1];
    for (int segment = 0; segment < docs.length; segment++) {
      SortedNumericDocValues values = DocValues.getSortedNumeric(search.segment(segment), field);
      var members = new BitSetIterator(docs[segment], 0);
      for (int doc = members.nextDoc(); doc != NO_MORE_DOCS; doc = members.nextDoc()) {
        int count = values.advanceExact(doc) ? values.docValueCount() : 0;
        numbers = count > numbers.length ? new long[count] : numbers;
        for (int i = 0; i < count; i++) {
          numbers[i] = values.nextValue();
        }
        sink.accept(numbers, count);
      }
    }
  }

  private static Node filter(String field, AggPlan.Range range) {
    return range.min() > range.max()
        ? Node.NONE
        : new Node.NumberRange(field, range.min(), range.max());
  }

  private static Node filter(AggPlan.Terms plan, String key) {
    return plan.numeric()
        ? new Node.NumberSet(plan.field(), List.of(Long.parseLong(key)))
        : new Node.TermSet(plan.field(), List.of(key));
  }

  private static long count(FixedBitSet[] docs) {
    return Arrays.stream(docs).mapToLong(FixedBitSet::cardinality).sum();
  }
}
