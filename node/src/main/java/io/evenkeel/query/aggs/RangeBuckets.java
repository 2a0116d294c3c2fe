package io.evenkeel.query.aggs;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.runtime.Lists;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.schema.value.DateMath;
import io.evenkeel.schema.value.NumberKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/** Reads the {@code range} and {@code date_range} aggregations. A range excludes its end. */
final class RangeBuckets {
  private static final int MAX_RANGES = 1000;
  private static final int FEW_RANGES = 16;
  private static final Comparator<Range> BY_BOUNDS =
      Comparator.comparingDouble(Range::from).thenComparingDouble(Range::to);

  private record Range(@Nullable String key, double from, double to) {}

  private final NumberKind kind;
  private final @Nullable DateMath dates;

  /** Where a range without a {@code from} starts. */
  private final double lowest;

  private RangeBuckets(NumberKind kind, @Nullable DateMath dates, double lowest) {
    this.lowest = lowest;
    this.kind = kind;
    this.dates = dates;
  }

  static Aggregation parse(ParseContext context, String type, Options options, Aggregations subs) {
    var field = FacetField.of(context, options, type);
    NumberKind kind =
        field.type() instanceof FieldType.Numeric numeric ? numeric.kind() : NumberKind.LONG;
    var reader = new RangeBuckets(kind, field.dates(), Double.NEGATIVE_INFINITY);
    return reader.read(
        type,
        options,
        ranges -> reader.plan(field, Lists.map(ranges, reader::stored), subs.plans()),
        subs);
  }

  /** Those of {@code geo_distance}, whose filter for two bounds is given. */
  static Aggregation ofDistances(
      Options options, BiFunction<Double, Double, Node> between, Aggregations subs) {
    return new RangeBuckets(NumberKind.DOUBLE, null, 0)
        .read(
            "geo_distance",
            options,
            ranges ->
                new AggPlan.Filters(
                    Lists.map(ranges, range -> between.apply(range.from(), range.to())),
                    subs.plans()),
            subs);
  }

  private Aggregation read(
      String type, Options options, Function<List<Range>, AggPlan> plan, Aggregations subs) {

    List<JsonNode> given = options.list("ranges");
    if (given.isEmpty() || given.size() > MAX_RANGES) {
      throw options.error("needs from 1 to " + MAX_RANGES + " [ranges]");
    }
    List<Range> ranges = new ArrayList<>(Lists.map(given, each -> range(type, each)));
    ranges.sort(BY_BOUNDS);
    boolean keyed = options.flag("keyed", false);
    return new FixedBuckets(
        type,
        plan.apply(ranges),
        keyed ? FixedBuckets.Layout.KEYED : FixedBuckets.Layout.ARRAY,
        Lists.map(ranges, range -> labelOf(range, keyed, ranges.size())),
        subs);
  }

  private AggPlan plan(FacetField field, List<AggPlan.Range> ranges, List<AggPlan> subs) {
    Long missing = field.missingNumber();
    return missing == null
        ? new AggPlan.Ranges(field.name(), ranges, subs)
        : new AggPlan.Filters(
            ranges.stream().map(range -> range.filter(field.name(), asStored(missing))).toList(),
            subs);
  }

  /** Rounds the stand-in for a missing float as the bounds are rounded. */
  private long asStored(long missing) {
    return kind == NumberKind.FLOAT
        ? firstFrom(NumericUtils.sortableLongToDouble(missing))
        : missing;
  }

  private Range range(String type, JsonNode json) {
    Options options = ParseContext.options(json, "ranges");
    var range =
        new Range(
            options.optionalText("key"),
            bound(type, options, "from", lowest),
            bound(type, options, "to", Double.POSITIVE_INFINITY));
    options.finish();
    return range;
  }

  /** Only {@code date_range} reads a JSON number by the field's format. */
  private double bound(String type, Options options, String key, double open) {
    JsonNode value = options.get(key);
    if (value == null) {
      return open;
    }
    if (dates == null || (value.isNumber() && type.equals("range"))) {
      return options.number(key, open);
    }
    return (double)
        dates.parse(
            value.canConvertToLong() ? String.valueOf(value.longValue()) : options.text(key),
            false);
  }

  private AggPlan.Range stored(Range range) {
    long end = firstFrom(range.to());
    if (end == Long.MIN_VALUE || (!kind.floating() && range.from() > 0x1p63)) {
      return new AggPlan.Range(1, 0);
    }
    return new AggPlan.Range(firstFrom(range.from()), end == Long.MAX_VALUE ? end : end - 1);
  }

  /** The first stored number that is not below the bound, when both are doubles. */
  private long firstFrom(double bound) {
    if (kind.floating() && Double.isFinite(bound)) {
      return NumericUtils.doubleToSortableLong(kind == NumberKind.FLOAT ? (float) bound : bound);
    }
    long first = (long) Math.ceil(bound);
    while (first > Long.MIN_VALUE && (double) (first - 1) >= bound) {
      first--; // Past 2^53, up to 512 numbers round up to the bound.
    }
    return first;
  }

  /** A few short labels are made at once, since searches that share a template share those. */
  private Supplier<FixedBuckets.Label> labelOf(Range range, boolean keyed, int ranges) {
    if (dates != null || ranges > FEW_RANGES) {
      return () -> label(range, keyed);
    }
    FixedBuckets.Label label = label(range, keyed);
    return () -> label;
  }

  private FixedBuckets.Label label(Range range, boolean keyed) {
    String key =
        range.key() != null
            ? range.key()
            : (range.from() == lowest ? "*" : print(range.from())) + "-" + print(range.to());
    ObjectNode fields = keyed ? StrictJson.newObject() : StrictJson.newObject().put("key", key);
    describe(fields, "from", range.from());
    describe(fields, "to", range.to());
    return new FixedBuckets.Label(key, fields);
  }

  private void describe(ObjectNode fields, String name, double bound) {
    if (Double.isFinite(bound)) {
      fields.put(name, bound);
      if (dates != null) {
        fields.put(name + "_as_string", print(bound));
      }
    }
  }

  private String print(double bound) {
    if (Double.isInfinite(bound)) {
      return "*";
    }
    return dates == null ? String.valueOf(bound) : dates.print((long) bound);
  }
}
