package io.evenkeel.search;

import io.evenkeel.query.result.AggPartial;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;

/** Adds up the results of the same aggregations over different listings. */
final class Sums {
  private Sums() {}

  /** A list with no results stands for no listings. */
  static List<AggPartial> plus(List<AggPartial> some, List<AggPartial> more) {
    if (some.isEmpty() || more.isEmpty()) {
      return some.isEmpty() ? more : some;
    }
    return IntStream.range(0, some.size()).mapToObj(i -> plus(some.get(i), more.get(i))).toList();
  }

  private static AggPartial plus(AggPartial some, AggPartial more) {
    return switch (some) {
      case AggPartial.Summary summary -> summary.plus((AggPartial.Summary) more);
      case AggPartial.Terms terms -> plus(terms, (AggPartial.Terms) more);
      case AggPartial.Buckets(long[] counts, List<List<AggPartial>> subs) -> {
        var other = (AggPartial.Buckets) more;
        yield new AggPartial.Buckets(
            IntStream.range(0, counts.length)
                .mapToLong(i -> counts[i] + other.counts()[i])
                .toArray(),
            IntStream.range(0, Math.max(subs.size(), other.subs().size()))
                .mapToObj(i -> plus(within(subs, i), within(other.subs(), i)))
                .toList());
      }
    };
  }

  private static AggPartial.Terms plus(AggPartial.Terms some, AggPartial.Terms more) {
    var counts = new LinkedHashMap<String, Long>();
    var subs = new LinkedHashMap<String, List<AggPartial>>();
    for (AggPartial.Terms terms : List.of(some, more)) {
      for (int i = 0; i < terms.keys().size(); i++) {
        counts.merge(terms.keys().get(i), terms.counts()[i], Long::sum);
        subs.merge(terms.keys().get(i), within(terms.subs(), i), Sums::plus);
      }
    }
    return new AggPartial.Terms(
        List.copyOf(counts.keySet()),
        counts.values().stream().mapToLong(count -> count).toArray(),
        some.subs().isEmpty() && more.subs().isEmpty() ? List.of() : List.copyOf(subs.values()),
        some.otherCount() + more.otherCount(),
        some.errorBound() + more.errorBound());
  }

  private static List<AggPartial> within(List<List<AggPartial>> subs, int bucket) {
    return subs.isEmpty() ? List.of() : subs.get(bucket);
  }
}
