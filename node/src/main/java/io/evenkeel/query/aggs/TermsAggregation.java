package io.evenkeel.query.aggs;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.FacetValue;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.Surrogates;
import io.evenkeel.schema.value.DateMath;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.LongHeap;
import org.jspecify.annotations.Nullable;

/** The {@code terms} aggregation. */
final class TermsAggregation implements Aggregation {
  /** Counts are exact while no server's matches hold more values than this. */
  static final int EXACT_VALUES = 100;

  private static final int MAX_SIZE = 10_000;

  private static final int MAX_LISTED_KEYS = 65_536;

  private final FacetField field;
  private final int size;
  private final int minCount;
  private final Aggregations subs;
  private final AggPlan.@Nullable Keys include;
  private final AggPlan.@Nullable Keys exclude;
  private final AggPlan.Terms plan;
  private final AggPlan chosenPlan;
  private final boolean countsObjects;
  private final @Nullable MetricOrder byMetric;

  /**
   * The number of the hidden plan that lists the index's first keys, if empty buckets are shown.
   */
  private final int everyKey;

  /** A keyword's {@code missing}, if it has a bucket even when no listing lacks the field. */
  private final @Nullable String alwaysShown;

  TermsAggregation(AggregationParser parser, Options options, Aggregations subs) {
    this.subs = subs;
    countsObjects = !parser.context().nesting().levels().isEmpty();
    field = FacetField.of(parser.context(), options, "terms");
    size = options.integer("size", 10, 1, MAX_SIZE);
    minCount = options.integer("min_doc_count", 1, 0, Integer.MAX_VALUE);
    include = keys(parser.context(), options, "include");
    exclude = keys(parser.context(), options, "exclude");
    options.allowOnly("shard_min_doc_count", "0");
    options.allowOnly("show_term_doc_count_error", "false");
    // These only tune OpenSearch.
    options.get("execution_hint");
    options.get("collect_mode");
    byMetric = subs.isEmpty() ? null : MetricOrder.parse(options, subs);
    AggPlan.Order order =
        byMetric == null
            ? order(options, AggPlan.Order.COUNT_DESCENDING)
            : AggPlan.Order.COUNT_DESCENDING;
    // By a metric, or with empty buckets first, no server can tell which keys will be shown.
    boolean anyKey = byMetric != null || (minCount == 0 && order == AggPlan.Order.COUNT_ASCENDING);
    int usual = anyKey ? MAX_SIZE : Math.max(parser.exactValues(), size * 3 / 2 + 10);
    int limit = Math.max(size, options.integer("shard_size", usual, 1, 2 * MAX_SIZE));
    plan = new AggPlan.Terms(field.name(), field.isNumeric(), limit, order, subs.plans());
    chosenPlan = chosen(plan);
    String missing = field.missing();
    alwaysShown =
        minCount == 0
                && missing != null
                && field.type() instanceof FieldType.Keyword
                && KeyFilter.of(include, exclude).test(FacetValue.of(missing))
            ? missing
            : null;
    everyKey =
        minCount > 0
            ? -1
            : parser.hide(
                firstKeys(
                    anyKey ? limit : size, parser.context().nestedAbove(options.text("field"))));
  }

  private AggPlan firstKeys(int count, List<String> paths) {
    var order =
        plan.order() == AggPlan.Order.KEY_DESCENDING ? plan.order() : AggPlan.Order.KEY_ASCENDING;
    List<AggPlan> keys =
        List.of(chosen(new AggPlan.Terms(plan.field(), plan.numeric(), count, order, List.of())));
    return new AggPlan.Global(paths.isEmpty() ? keys : List.of(new AggPlan.Nested(paths, keys)));
  }

  private AggPlan.@Nullable Keys keys(ParseContext context, Options options, String option) {
    JsonNode given = options.get(option);
    if (given == null) {
      return null;
    } else if (given.isArray() && given.size() <= MAX_LISTED_KEYS) {
      return new AggPlan.Keys(options.texts(option).stream().map(field::key).toList(), null);
    } else if (given.isTextual() && field.type() instanceof FieldType.Keyword) {
      return new AggPlan.Keys(
          List.of(), context.automata().count(Surrogates.mended(given.textValue())));
    }
    throw options.error(
        "does not support that [%s]: it takes up to %d values, or for a keyword a regular expression"
            .formatted(option, MAX_LISTED_KEYS));
  }

  private AggPlan chosen(AggPlan.Terms terms) {
    return field.missing() == null && include == null && exclude == null
        ? terms
        : new AggPlan.ChosenTerms(terms, field.missing(), include, exclude);
  }

  /** Reads {@code order}. */
  static AggPlan.Order order(Options options, AggPlan.Order fallback) {
    List<String> keys = new ArrayList<>();
    for (JsonNode entry : options.list("order")) {
      Options order = ParseContext.options(entry, "order");
      String key = order.soleRemaining("key");
      keys.add(key + " " + order.text(key).toLowerCase(Locale.ROOT));
    }
    return switch (String.join(", ", keys)) {
      case "" -> fallback;
      case "_count desc", "_count desc, _key asc" -> AggPlan.Order.COUNT_DESCENDING;
      case "_count asc", "_count asc, _key asc" -> AggPlan.Order.COUNT_ASCENDING;
      case "_key asc" -> AggPlan.Order.KEY_ASCENDING;
      case "_key desc" -> AggPlan.Order.KEY_DESCENDING;
      default -> throw options.unsupported("order", String.join(", ", keys));
    };
  }

  @Override
  public AggPlan plan() {
    return chosenPlan;
  }

  /** The plan with only the metrics that order the buckets, or null if that saves nothing. */
  @Nullable AggPlan ranking() {
    List<AggPlan> compared = byMetric == null ? plan.subs() : byMetric.onlyCompared(plan.subs());
    return compared.equals(plan.subs()) ? null : chosenPlan.withSubs(compared);
  }

  AggPlan planFor(List<String> keys) {
    return new AggPlan.ChosenTerms(plan, field.missing(), new AggPlan.Keys(keys, null), null);
  }

  @Override
  public String typeName() {
    return switch (field.type()) {
      case FieldType.Keyword _ -> "sterms";
      case FieldType.Numeric numeric when numeric.kind().floating() -> "dterms";
      default -> "lterms";
    };
  }

  @Override
  public void write(@Nullable AggPartial result, Rendering rendering, JsonGenerator json)
      throws IOException {
    write(
        result == null ? AggPartial.Terms.NONE : (AggPartial.Terms) result,
        (terms, bucket) -> terms.subs().isEmpty() ? List.of() : terms.subs().get(bucket),
        rendering,
        json);
  }

  /** Gives the results of the sub-aggregations in one of the buckets. */
  interface Contents {
    List<AggPartial> of(AggPartial.Terms terms, int bucket);
  }

  void write(AggPartial.Terms found, Contents contents, Rendering rendering, JsonGenerator json)
      throws IOException {
    AggPartial.Terms terms = everyKey < 0 ? found : withEmpty(found, rendering.hidden(everyKey));
    List<Integer> shown = first(terms);
    long inherited = rendering.lacking();
    long bound = withInherited(errorBound(terms, shown), inherited);
    json.writeNumberField("doc_count_error_upper_bound", bound);
    rendering.lacking(bound);
    json.writeNumberField("sum_other_doc_count", otherCount(terms, shown));
    json.writeArrayFieldStart("buckets");
    for (int bucket : shown) {
      json.writeStartObject();
      writeKey(terms.keys().get(bucket), json);
      subs.writeBucket(terms.counts()[bucket], contents.of(terms, bucket), rendering, json);
      json.writeEndObject();
    }
    json.writeEndArray();
    rendering.lacking(inherited);
  }

  private long otherCount(AggPartial.Terms terms, List<Integer> shown) {
    long[] counts = terms.counts();
    long others = terms.otherCount();
    for (long count : counts) {
      others += count >= minCount ? count : 0;
    }
    for (int bucket : shown) {
      others -= counts[bucket];
    }
    return others;
  }

  /** Adds an empty bucket for each of the index's first keys that no match has. */
  private AggPartial.Terms withEmpty(AggPartial.Terms terms, @Nullable AggPartial global) {
    if (!(global instanceof AggPartial.Buckets index) || index.counts()[0] == 0) {
      return terms;
    }
    if (!(index.subs().getFirst().getFirst() instanceof AggPartial.Terms first)) {
      return withEmpty(terms, index.subs().getFirst().getFirst()); // They are of nested objects.
    }
    Set<String> keys = new LinkedHashSet<>(terms.keys());
    keys.addAll(first.keys());
    if (alwaysShown != null) {
      keys.add(alwaysShown);
    }
    List<List<AggPartial>> within = new ArrayList<>(terms.subs());
    within.addAll(Collections.nCopies(keys.size() - within.size(), List.of()));
    return new AggPartial.Terms(
        List.copyOf(keys),
        Arrays.copyOf(terms.counts(), keys.size()),
        within,
        terms.otherCount(),
        terms.errorBound());
  }

  /** The buckets to show, in order. There are usually many more, which are not worth sorting. */
  List<Integer> first(AggPartial.Terms terms) {
    long[] counts = terms.counts();
    long least = Math.max(minCount, leastShown(counts));
    List<Integer> first = new ArrayList<>();
    for (int bucket = 0; bucket < counts.length; bucket++) {
      if (counts[bucket] >= least) {
        first.add(bucket);
      }
    }
    Integer[] buckets = first.toArray(Integer[]::new);
    Comparator<Integer> order = order(terms);
    if (buckets.length > size) {
      ArrayUtil.select(buckets, 0, buckets.length, size, order);
      buckets = Arrays.copyOf(buckets, size);
    }
    Arrays.sort(buckets, order);
    return Arrays.asList(buckets);
  }

  /** A count that every shown bucket reaches. It rules most out without a look at their keys. */
  private long leastShown(long[] counts) {
    if (byMetric != null
        || plan.order() != AggPlan.Order.COUNT_DESCENDING
        || counts.length <= size) {
      return 0;
    }
    var largest = new LongHeap(size);
    for (long count : counts) {
      largest.insertWithOverflow(count);
    }
    return largest.top();
  }

  /** The most that a count may lack for the servers' limits, or -1 if that is unknown. */
  private long errorBound(AggPartial.Terms terms, List<Integer> shown) {
    return switch (plan.order()) {
      case COUNT_DESCENDING ->
          byMetric == null || terms.otherCount() == 0 ? terms.errorBound() : -1;
      case COUNT_ASCENDING -> terms.otherCount() == 0 ? 0 : -1;
      case KEY_ASCENDING, KEY_DESCENDING ->
          endsWithinTheLimit(terms, shown) ? 0 : terms.errorBound();
    };
  }

  /**
   * The first keys are among every server's first keys, so their counts are whole. But a page that
   * passes over rare keys can reach beyond them.
   */
  private boolean endsWithinTheLimit(AggPartial.Terms terms, List<Integer> shown) {
    Comparator<Integer> order = order(terms);
    return shown.size() == size
        && IntStream.range(0, terms.counts().length)
                .filter(bucket -> order.compare(bucket, shown.getLast()) <= 0)
                .count()
            <= plan.limit();
  }

  /** A listing that the enclosing bucket lacks may be in this one, with any number of objects. */
  private long withInherited(long own, long inherited) {
    return own < 0 || inherited < 0 || (inherited > 0 && countsObjects) ? -1 : own + inherited;
  }

  private Comparator<Integer> order(AggPartial.Terms terms) {
    long[] counts = terms.counts();
    List<String> keys = terms.keys();
    if (byMetric != null) {
      return byMetric.of(terms).thenComparing(keys::get, this::compareKeys);
    }
    return (a, b) -> {
      int byCount = Long.compare(counts[a], counts[b]);
      return switch (plan.order()) {
        case COUNT_DESCENDING -> byCount != 0 ? -byCount : compareKeys(keys.get(a), keys.get(b));
        case COUNT_ASCENDING -> byCount != 0 ? byCount : compareKeys(keys.get(a), keys.get(b));
        case KEY_ASCENDING -> compareKeys(keys.get(a), keys.get(b));
        case KEY_DESCENDING -> compareKeys(keys.get(b), keys.get(a));
      };
    };
  }

  private int compareKeys(String a, String b) {
    return plan.numeric()
        ? Long.compare(Long.parseLong(a), Long.parseLong(b))
        : SortValue.compareText(a, b);
  }

  private void writeKey(String key, JsonGenerator json) throws IOException {
    switch (field.type()) {
      case FieldType.Keyword _ -> json.writeStringField("key", key);
      case FieldType.Bool _ -> {
        json.writeNumberField("key", key.equals("true") ? 1 : 0);
        json.writeStringField("key_as_string", key);
      }
      case FieldType.Numeric numeric when numeric.kind().floating() ->
          json.writeNumberField("key", LuceneLayout.toDouble(Long.parseLong(key), true));
      default -> json.writeNumberField("key", Long.parseLong(key));
    }
    DateMath dates = field.dates();
    if (dates != null) {
      json.writeStringField("key_as_string", dates.print(Long.parseLong(key)));
    }
  }
}
