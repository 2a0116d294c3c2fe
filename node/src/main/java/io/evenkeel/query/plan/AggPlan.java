package io.evenkeel.query.plan;

import io.evenkeel.runtime.ApiException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One aggregation over the listings that match a plan's query, its post filter aside. A listing
 * counts once in a bucket, however many of its values fall in it. {@code subs} run on each bucket's
 * listings.
 */
public sealed interface AggPlan {
  /** The most buckets in a response, or in one server's answer. */
  int MAX_BUCKETS = 65_535;

  /** The type of the error for more. */
  String TOO_MANY_BUCKETS = "too_many_buckets_exception";

  /** What runs on each bucket's listings. */
  default List<AggPlan> subs() {
    return List.of();
  }

  /** The same, but with room in each terms aggregation for the values of that many owners. */
  default AggPlan forOwners(int owners) {
    List<AggPlan> subs = subs().stream().map(sub -> sub.forOwners(owners)).toList();
    return switch (this) {
      case Terms a -> new Terms(a.field, a.numeric, a.limit * owners, a.order, subs);
      case ChosenTerms a ->
          new ChosenTerms((Terms) a.terms.forOwners(owners), a.missing, a.include, a.exclude);
      default -> withSubs(subs);
    };
  }

  /** The same with other sub-aggregations, if it takes any. */
  default AggPlan withSubs(List<AggPlan> subs) {
    return switch (this) {
      case Terms a -> new Terms(a.field, a.numeric, a.limit, a.order, subs);
      case ChosenTerms a ->
          new ChosenTerms((Terms) a.terms.withSubs(subs), a.missing, a.include, a.exclude);
      case Histogram a -> new Histogram(a.field, a.rounding, a.keys, a.missing, subs);
      case Global _ -> new Global(subs);
      case Nested a -> new Nested(a.paths, subs);
      case Holders a -> new Holders(a.levels, subs);
      case Ranges a -> new Ranges(a.field, a.ranges, subs);
      case Filters a -> new Filters(a.filters, subs);
      case Composite a -> new Composite(a.sources, a.after, a.limit, subs);
      case Distinct _, TopHits _, Stats _, Spread _, Expand _ -> this;
    };
  }

  /** Refuses the search if it has made more buckets than that. */
  static void checkBuckets(long made) {
    if (made > MAX_BUCKETS) {
      throw new ApiException(
          400,
          TOO_MANY_BUCKETS,
          "Trying to create too many buckets. Must be less than or equal to: [%d] but was [%d]. Lower [size] or [shard_size], or widen the interval."
              .formatted(MAX_BUCKETS, made));
    }
  }

  /**
   * A bucket per value, answered by {@code AggPartial.Terms}. A server returns the first {@code
   * limit} in {@code order}. With {@code numeric}, a key is the stored number in decimal.
   */
  record Terms(String field, boolean numeric, int limit, Order order, List<AggPlan> subs)
      implements AggPlan {}

  /**
   * As {@link Terms}, over only the keys that {@code include} has and {@code exclude} lacks.
   *
   * @param missing the key of a listing without a value, or null to leave those out
   */
  record ChosenTerms(
      Terms terms, @Nullable String missing, @Nullable Keys include, @Nullable Keys exclude)
      implements AggPlan {
    @Override
    public List<AggPlan> subs() {
      return terms.subs();
    }
  }

  /** The keys that are listed, or that fit one of Lucene's regular expressions if there is one. */
  record Keys(List<String> listed, @Nullable String pattern) {}

  /**
   * A bucket per rounded value, answered by {@code AggPartial.Terms} with keys in decimal.
   *
   * @param keys the only keys wanted
   * @param missing the stored number of a listing without one, or null to leave those out
   */
  record Histogram(
      String field, Rounding rounding, Range keys, @Nullable Long missing, List<AggPlan> subs)
      implements AggPlan {}

  /** One bucket of every listing, whatever the query, answered by {@code AggPartial.Buckets}. */
  record Global(List<AggPlan> subs) implements AggPlan {}

  /**
   * One bucket of the listings' nested objects, which stand for listings in {@code subs}. It is
   * answered by {@code AggPartial.Buckets}.
   *
   * @param paths as in {@link Node.Nested}
   */
  record Nested(List<String> paths, List<AggPlan> subs) implements AggPlan {}

  /** Within {@link Nested}, one bucket of what holds the objects that many levels up. */
  record Holders(int levels, List<AggPlan> subs) implements AggPlan {}

  /**
   * A field's distinct values, answered by {@code AggPartial.Distinct} with that many hashes at
   * most.
   *
   * @param missing the key of a listing without a value, as in {@link ChosenTerms}
   */
  record Distinct(String field, boolean numeric, int mostHashes, @Nullable String missing)
      implements AggPlan {}

  /**
   * The hits of a plan among the listings, answered by {@code AggPartial.TopHits}.
   *
   * @param collapsed whether to keep only the first hit for each value of the last sort key
   */
  record TopHits(Plan plan, boolean collapsed) implements AggPlan {}

  /**
   * A bucket per tuple of keys, answered by {@code AggPartial.Terms} with {@linkplain
   * KeySource#joined joined} keys. A server returns the first {@code limit} that come after {@code
   * after}.
   */
  record Composite(List<KeySource> sources, @Nullable String after, int limit, List<AggPlan> subs)
      implements AggPlan {}

  /** Every value of a numeric field, answered by {@code AggPartial.Spread}. */
  record Spread(String field, boolean floating) implements AggPlan {}

  /**
   * The first terms that fit a word, answered by {@code AggPartial.Expanded}.
   *
   * @param word a {@link Node.Fuzzy} or a {@link Node.Prefix} on the field
   */
  record Expand(String field, Node word, int most) implements AggPlan {}

  /** A bucket per range, answered by {@code AggPartial.Buckets}. Ranges may overlap. */
  record Ranges(String field, List<Range> ranges, List<AggPlan> subs) implements AggPlan {}

  /** A bucket per filter, answered by {@code AggPartial.Buckets}. */
  record Filters(List<Node> filters, List<AggPlan> subs) implements AggPlan {}

  /**
   * Every value of a numeric field, answered by {@code AggPartial.Stats}. {@code
   * LuceneLayout.toDouble(stored, floating)} gives a value.
   */
  record Stats(String field, boolean floating) implements AggPlan {}

  /** Stored numbers from {@code min} to {@code max}, both included; empty if {@code min > max}. */
  record Range(long min, long max) {
    public boolean has(long number) {
      return number >= min && number <= max;
    }

    /**
     * The listings with a number in it, where one without any has {@code missing} if that is given.
     */
    public Node filter(String field, @Nullable Long missing) {
      Node within = min > max ? Node.NONE : new Node.NumberRange(field, min, max);
      return missing != null && has(missing) ? Nodes.orLacking(within, field) : within;
    }
  }

  /** The order of a terms aggregation's buckets. Equal counts go by ascending key. */
  enum Order {
    COUNT_DESCENDING,
    COUNT_ASCENDING,
    KEY_ASCENDING,
    KEY_DESCENDING
  }
}
