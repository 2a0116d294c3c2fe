package io.evenkeel.query.result;

import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One aggregation's result over some of the listings.
 *
 * <p>{@code subs} is empty if the plan has no sub-aggregations. Otherwise it has an entry per
 * bucket, which holds a result per sub-aggregation, or nothing if the bucket is empty.
 */
public sealed interface AggPartial {
  /**
   * Buckets by value, in any order, none of them empty.
   *
   * @param otherCount the sum of the counts that the plan's limit left out
   * @param errorBound the most that any one count may lack. On a server, it is the largest count
   *     left out, or 0
   */
  record Terms(
      List<String> keys,
      long[] counts,
      List<List<AggPartial>> subs,
      long otherCount,
      long errorBound)
      implements AggPartial {
    public static final Terms NONE = new Terms(List.of(), new long[0], List.of(), 0, 0);
  }

  /** One bucket per range or filter of the plan, in the plan's order. */
  record Buckets(long[] counts, List<List<AggPartial>> subs) implements AggPartial {}

  /** A result without buckets. It travels in the layout that its record declares. */
  sealed interface Summary extends AggPartial {
    /** The result over both sets of listings. The other is of the same aggregation. */
    Summary plus(Summary other);
  }

  /** A summary of numbers. */
  record Stats(long count, double min, double max, double sum) implements Summary {
    public static final Stats EMPTY =
        new Stats(0, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, 0);

    @Override
    public Stats plus(Summary summary) {
      var other = (Stats) summary;
      return new Stats(
          count + other.count, Math.min(min, other.min), Math.max(max, other.max), sum + other.sum);
    }
  }

  /**
   * How some numbers are spread: ascending values, and how often each comes. Past {@link #MOST}
   * values, those whose doubles differ only in their last {@code dropped} bits count as the least
   * of them. So the result does not depend on the order in which parts are added.
   */
  record Spread(double[] values, long[] counts, int dropped) implements Summary {
    public static final int MOST = 8192;
    public static final Spread EMPTY = new Spread(new double[0], new long[0], 0);

    /** It takes the array over. */
    public static Spread of(double[] values) {
      Arrays.sort(values);
      long[] ones = new long[values.length];
      Arrays.fill(ones, 1);
      return joined(values, ones, 0);
    }

    @Override
    public Spread plus(Summary summary) {
      var other = (Spread) summary;
      double[] both = new double[values.length + other.values.length];
      long[] bothCounts = new long[both.length];
      for (int own = 0, theirs = 0; own + theirs < both.length; ) {
        int at = own + theirs;
        boolean ownFirst =
            theirs == other.values.length
                || (own < values.length && values[own] <= other.values[theirs]);
        both[at] = ownFirst ? values[own] : other.values[theirs];
        bothCounts[at] = ownFirst ? counts[own++] : other.counts[theirs++];
      }
      return joined(both, bothCounts, Math.max(dropped, other.dropped));
    }

    private static Spread joined(double[] values, long[] counts, int dropped) {
      int kept = 0;
      for (int i = 0; i < values.length; i++) {
        if (kept > 0
            && (Double.doubleToLongBits(values[i]) ^ Double.doubleToLongBits(values[kept - 1]))
                    >>> dropped
                == 0) {
          counts[kept - 1] += counts[i];
        } else {
          values[kept] = values[i];
          counts[kept++] = counts[i];
        }
      }
      var spread = new Spread(Arrays.copyOf(values, kept), Arrays.copyOf(counts, kept), dropped);
      return kept <= MOST ? spread : joined(spread.values, spread.counts, dropped + 1);
    }

    /** The value that has that percentage of the numbers before it, or NaN if there are none. */
    public double percentile(double percent) {
      long before = (long) (percent / 100 * (double) Arrays.stream(counts).sum());
      int at = 0;
      while (at < values.length - 1 && before >= counts[at]) {
        before -= counts[at++];
      }
      return values.length == 0 ? Double.NaN : values[at];
    }
  }

  /**
   * The smallest hashes of a set of values, in ascending order. Until there are {@code most}, they
   * count the values exactly. Hashes are spread evenly, so from then on the last tells how many
   * there must be, to within about one part in {@code sqrt(most)}.
   */
  record Distinct(long[] hashes, int most) implements Summary {
    /** It takes the array over. */
    public static Distinct of(long[] hashes, int most) {
      Arrays.sort(hashes);
      int kept = 0;
      for (int i = 0; i < hashes.length && kept < most; i++) {
        if (kept == 0 || hashes[i] != hashes[kept - 1]) {
          hashes[kept++] = hashes[i];
        }
      }
      return new Distinct(Arrays.copyOf(hashes, kept), most);
    }

    @Override
    public Distinct plus(Summary summary) {
      long[] others = ((Distinct) summary).hashes;
      long[] both = Arrays.copyOf(hashes, hashes.length + others.length);
      System.arraycopy(others, 0, both, hashes.length, others.length);
      return of(both, most);
    }

    public long count() {
      return hashes.length < most
          ? hashes.length
          : Math.max(most, Math.round((most - 1) / ((double) hashes[most - 1] / 0x1p64 + 0.5)));
    }
  }

  /** The first terms that a fuzzy or unfinished word stands for. */
  record Expanded(List<Choice> terms, int most) implements Summary {
    /** A term, and how near it is to the word. All completions are equally near. */
    public record Choice(String text, float nearness) {
      public static final Comparator<Choice> ORDER =
          Comparator.comparingDouble(Choice::nearness)
              .reversed()
              .thenComparing(Choice::text, SortValue::compareText);

      public Choice {
        if (!(nearness <= 1)) {
          throw new IllegalArgumentException("a nearness of " + nearness);
        }
      }
    }

    @Override
    public Expanded plus(Summary other) {
      Stream<Choice> both = Stream.concat(terms.stream(), ((Expanded) other).terms.stream());
      return new Expanded(both.distinct().sorted(Choice.ORDER).limit(most).toList(), most);
    }
  }

  /**
   * The first hits of a bucket, as yet unconfirmed, and how many listings it has.
   *
   * @param most the plan's {@code topN}
   * @param collapsed whether no two hits may have the same last sort value
   * @param maxScore the best score of any of its listings, or NaN if none was scored
   */
  record TopHits(
      List<SortKey> sort, int most, boolean collapsed, long total, float maxScore, List<Hit> hits)
      implements Summary {
    public static final TopHits NONE = new TopHits(List.of(), 0, false, 0, Float.NaN, List.of());

    @Override
    public TopHits plus(Summary summary) {
      var other = (TopHits) summary;
      Set<SortValue> groups = new HashSet<>();
      List<Hit> first =
          Stream.concat(hits.stream(), other.hits.stream())
              .sorted(Hit.order(new Plan(Node.NONE, null, sort, List.of(), most, false, List.of())))
              .filter(hit -> !collapsed || groups.add(hit.sort().getLast()))
              .limit(most)
              .toList();
      float best = Hit.better(maxScore, other.maxScore);
      return new TopHits(sort, most, collapsed, total + other.total, best, first);
    }

    /** The hits after those of earlier pages. */
    public List<Hit> from(int skipped) {
      return hits.subList(Math.min(skipped, hits.size()), hits.size());
    }
  }
}
