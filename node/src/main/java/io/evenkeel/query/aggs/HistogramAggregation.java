package io.evenkeel.query.aggs;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Rounding;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.value.DateMath;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The {@code histogram} and {@code date_histogram} aggregations. */
final class HistogramAggregation implements Aggregation {

  /** Far beyond any date, and far enough from the limits of a long to add an interval to. */
  private static final long MAX_MILLIS = Long.MAX_VALUE / 2;

  /** {@code place} is its index in the merged result, or -1 if it is empty. */
  private record Bucket(long key, long count, int place) {}

  private final String typeName;
  private final FacetField field;
  private final Aggregations subs;
  private final Rounding rounding;
  private final AggPlan.Histogram plan;
  private final AggPlan.Order order;
  private final int minCount;
  private final boolean keyed;

  /**
   * The keys that empty buckets must reach to. An open end is beyond every key on the other side.
   */
  private final AggPlan.Range extended;

  HistogramAggregation(ParseContext context, String type, Options options, Aggregations subs) {
    this.typeName = type;
    this.subs = subs;
    field = FacetField.of(context, options, type);
    rounding = rounding(field, type, options);
    order = TermsAggregation.order(options, AggPlan.Order.KEY_ASCENDING);
    minCount = options.integer("min_doc_count", 0, 0, Integer.MAX_VALUE);
    keyed = options.flag("keyed", false);
    Options reach = options.object("extended_bounds");
    extended =
        checked(
            reach,
            reach.has("min") ? key(reach, "min") : Long.MAX_VALUE,
            reach.has("max") ? key(reach, "max") : Long.MIN_VALUE);
    plan =
        new AggPlan.Histogram(
            field.name(),
            rounding,
            hardBounds(options.object("hard_bounds")),
            field.missingNumber(),
            subs.plans());
  }

  /**
   * The keys within {@code hard_bounds}. OpenSearch holds a number's bucket to them by its start
   * without the offset. It rounds dates' bounds without the offset, and leaves their end out.
   */
  private AggPlan.Range hardBounds(Options bounds) {
    if (rounding instanceof Rounding.ByWidth by) {
      return checked(
          bounds,
          (long) Math.ceil(bounds.number("min", Double.NEGATIVE_INFINITY) / by.width()),
          (long) Math.floor(bounds.number("max", Double.POSITIVE_INFINITY) / by.width()));
    }
    long offset = ((Rounding.ByTime) rounding).offset();
    return checked(
        bounds,
        bounds.has("min") ? key(bounds, "min") - offset : Long.MIN_VALUE,
        bounds.has("max") ? key(bounds, "max") - offset - 1 : Long.MAX_VALUE);
  }

  static Rounding rounding(FacetField field, String type, Options options) {
    if (type.equals("histogram")) {
      double width = options.number("interval", 0);
      if (width <= 0) {
        throw options.error("needs an [interval] greater than 0");
      }
      return new Rounding.ByWidth(field.isFloating(), width, options.number("offset", 0));
    } else if (field.dates() != null) {
      return DateIntervals.parse(options, field.dates().zone());
    } else {
      throw AggregationParser.wrongType(field.name(), field.type(), type);
    }
  }

  private AggPlan.Range checked(Options bounds, long min, long max) {
    if (bounds.get("min") != null
        && bounds.get("max") != null
        && key(bounds, "min") > key(bounds, "max")) {
      throw bounds.error("has a [min] greater than its [max]");
    }
    bounds.get("max");
    bounds.finish();
    return new AggPlan.Range(min, max);
  }

  private long key(Options options, String bound) {
    if (rounding instanceof Rounding.ByWidth byWidth) {
      return byWidth.keyAt(options.number(bound, 0));
    }
    JsonNode value = options.require(bound);
    long millis =
        value.isNumber() ? value.longValue() : Long.parseLong(field.key(options.text(bound)));
    // OpenSearch rounds a bound before it applies the offset.
    return rounding
        .rounder()
        .keyOf(Math.clamp(millis, -MAX_MILLIS, MAX_MILLIS) + ((Rounding.ByTime) rounding).offset());
  }

  @Override
  public AggPlan plan() {
    return plan;
  }

  @Override
  public String typeName() {
    return typeName;
  }

  @Override
  public void write(@Nullable AggPartial result, Rendering rendering, JsonGenerator json)
      throws IOException {
    List<List<AggPartial>> within = result == null ? List.of() : ((AggPartial.Terms) result).subs();
    json.writeFieldName("buckets");
    if (keyed) {
      json.writeStartObject();
    } else {
      json.writeStartArray();
    }
    for (Bucket bucket : shown(result)) {
      writeKey(bucket.key(), json);
      rendering.inAGap(bucket.place() < 0);
      subs.writeBucket(
          bucket.count(), bucket.place() < 0 ? List.of() : within, bucket.place(), rendering, json);
      rendering.inAGap(false);
      json.writeEndObject();
    }
    if (keyed) {
      json.writeEndObject();
    } else {
      json.writeEndArray();
    }
  }

  private List<Bucket> shown(@Nullable AggPartial result) {
    var byKey = new TreeMap<Long, Bucket>();
    if (result instanceof AggPartial.Terms terms) {
      for (int place = 0; place < terms.counts().length; place++) {
        long key = Long.parseLong(terms.keys().get(place));
        byKey.put(key, new Bucket(key, terms.counts()[place], place));
      }
    }
    if (minCount == 0) {
      long first = Math.min(extended.min(), byKey.isEmpty() ? Long.MAX_VALUE : byKey.firstKey());
      long last = Math.max(extended.max(), byKey.isEmpty() ? Long.MIN_VALUE : byKey.lastKey());
      Rounding.Rounder rounder = rounding.rounder();
      for (long key = first; key <= last; key = rounder.after(key)) {
        byKey.putIfAbsent(key, new Bucket(key, 0, -1));
        AggPlan.checkBuckets(byKey.size());
      }
    }
    Comparator<Bucket> comparator =
        switch (order) {
          case KEY_ASCENDING -> Comparator.comparingLong(Bucket::key);
          case KEY_DESCENDING -> Comparator.comparingLong(Bucket::key).reversed();
          case COUNT_ASCENDING -> Comparator.comparingLong(Bucket::count);
          case COUNT_DESCENDING -> Comparator.comparingLong(Bucket::count).reversed();
        };
    return byKey.values().stream()
        .filter(bucket -> bucket.count() >= minCount)
        .sorted(comparator)
        .toList();
  }

  /** Starts a bucket's object. */
  private void writeKey(long key, JsonGenerator json) throws IOException {
    double start =
        rounding instanceof Rounding.ByWidth by
            ? (double) key * by.width() + by.offset()
            : (double) key;
    DateMath dates = field.dates();
    String text = dates == null ? String.valueOf(start) : dates.print((long) start);
    if (keyed) {
      json.writeFieldName(text);
    }
    json.writeStartObject();
    if (dates != null) {
      json.writeStringField("key_as_string", text);
    }
    if (rounding instanceof Rounding.ByWidth) {
      json.writeNumberField("key", start);
    } else {
      json.writeNumberField("key", key);
    }
  }
}
