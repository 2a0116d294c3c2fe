package io.evenkeel.query.aggs;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.value.DateMath;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The {@code terms} aggregation. */
final class TermsAggregation implements Aggregation {
  /** Counts are exact while no server's matches hold more values than this. */
  static final int EXACT_VALUES = 100;

  private static final int MAX_SIZE = 10_000;

  private final FieldType type;
  private final @Nullable DateMath dates;
  private final int size;
  private final int minCount;
  private final Aggregations subs;
  private final AggPlan.Terms plan;

  TermsAggregation(ParseContext context, Options options, Aggregations subs) {
    this.subs = subs;
    String path = options.text("field");
    type = Objects.requireNonNullElse(context.sortable(path), new FieldType.Keyword(null, 0));
    if (type instanceof FieldType.Geo) {
      throw AggregationParser.wrongType(path, type, "terms");
    }
    dates = type instanceof FieldType.Date date ? context.dates(date.format(), options) : null;
    size = options.integer("size", 10, 1, MAX_SIZE);
    minCount = options.integer("min_doc_count", 1, 1, Integer.MAX_VALUE);
    options.allowOnly("shard_min_doc_count", "0");
    options.allowOnly("show_term_doc_count_error", "false");
    int limit =
        options.integer("shard_size", Math.max(EXACT_VALUES, size * 3 / 2 + 10), 1, 2 * MAX_SIZE);
    boolean numeric = !(type instanceof FieldType.Exact);
    plan =
        new AggPlan.Terms(
            context.luceneName(path), numeric, Math.max(size, limit), order(options), subs.plans());
  }

  private static AggPlan.Order order(Options options) {
    List<String> keys = new ArrayList<>();
    for (JsonNode entry : options.list("order")) {
      Options order = ParseContext.options(entry, "order");
      String key = order.soleRemaining("key");
      keys.add(key + " " + order.text(key).toLowerCase(Locale.ROOT));
    }
    return switch (String.join(", ", keys)) {
      case "", "_count desc", "_count desc, _key asc" -> AggPlan.Order.COUNT_DESCENDING;
      case "_count asc", "_count asc, _key asc" -> AggPlan.Order.COUNT_ASCENDING;
      case "_key asc" -> AggPlan.Order.KEY_ASCENDING;
      case "_key desc" -> AggPlan.Order.KEY_DESCENDING;
      default -> throw options.unsupported("order", String.join(", ", keys));
    };
  }

  @Override
  public AggPlan plan() {
    return plan;
  }

  @Override
  public String typeName() {
    return switch (type) {
      case FieldType.Keyword _ -> "sterms";
      case FieldType.Numeric numeric when numeric.kind().floating() -> "dterms";
      default -> "lterms";
    };
  }

  @Override
  public void write(@Nullable AggPartial result, boolean typedKeys, JsonGenerator json)
      throws IOException {
    var terms =
        result == null
            ? new AggPartial.Terms(List.of(), new long[0], List.of(), 0, 0)
            : (AggPartial.Terms) result;
    long[] counts = terms.counts();
    List<Integer> shown = first(terms);
    long others = terms.otherCount();
    for (long count : counts) {
      others += count >= minCount ? count : 0;
    }
    for (int bucket : shown) {
      others -= counts[bucket];
    }
    json.writeNumberField("doc_count_error_upper_bound", errorBound(terms));
    json.writeNumberField("sum_other_doc_count", others);
    json.writeArrayFieldStart("buckets");
    for (int bucket : shown) {
      json.writeStartObject();
      writeKey(terms.keys().get(bucket), json);
      subs.writeBucket(counts[bucket], terms.subs(), bucket, typedKeys, json);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  /** The buckets to show, in order. There are usually many more, which are not worth sorting. */
  private List<Integer> first(AggPartial.Terms terms) {
    Comparator<Integer> order = order(terms);
    var kept = new PriorityQueue<Integer>(order.reversed());
    for (int bucket = 0; bucket < terms.counts().length; bucket++) {
      if (terms.counts()[bucket] >= minCount
          && (kept.size() < size || order.compare(bucket, kept.element()) < 0)) {
        kept.add(bucket);
        if (kept.size() > size) {
          kept.remove();
        }
      }
    }
    List<Integer> first = new ArrayList<>(kept);
    first.sort(order);
    return first;
  }

  /** The first keys are among every server's first keys, so their counts are whole. */
  private long errorBound(AggPartial.Terms terms) {
    return switch (plan.order()) {
      case COUNT_DESCENDING -> terms.errorBound();
      case COUNT_ASCENDING -> terms.otherCount() == 0 ? 0 : -1;
      case KEY_ASCENDING, KEY_DESCENDING -> 0;
    };
  }

  private Comparator<Integer> order(AggPartial.Terms terms) {
    long[] counts = terms.counts();
    List<String> keys = terms.keys();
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
    switch (type) {
      case FieldType.Keyword _ -> json.writeStringField("key", key);
      case FieldType.Bool _ -> {
        json.writeNumberField("key", key.equals("true") ? 1 : 0);
        json.writeStringField("key_as_string", key);
      }
      case FieldType.Numeric numeric when numeric.kind().floating() ->
          json.writeNumberField("key", LuceneLayout.toDouble(Long.parseLong(key), true));
      default -> json.writeNumberField("key", Long.parseLong(key));
    }
    if (dates != null) {
      json.writeStringField("key_as_string", dates.print(Long.parseLong(key)));
    }
  }
}
