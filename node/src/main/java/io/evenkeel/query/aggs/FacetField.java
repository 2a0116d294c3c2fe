package io.evenkeel.query.aggs;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.TextNode;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.Surrogates;
import io.evenkeel.schema.value.DateFormat;
import io.evenkeel.schema.value.DateMath;
import io.evenkeel.schema.value.NumberKind;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The field whose values an aggregation takes as keys. A <em>key</em> is a keyword, or a stored
 * number in decimal.
 *
 * @param name the field's name on the servers
 * @param missing the key of a listing without a value, or null to leave those out
 */
record FacetField(String name, FieldType type, @Nullable DateMath dates, @Nullable String missing) {
  /**
   * Reads {@code field} and {@code missing}, and for a date {@code format} and {@code time_zone}.
   */
  static FacetField of(ParseContext context, Options options, String aggregation) {
    String path = options.text("field");
    String missing = options.optionalText("missing");
    String constant = context.constantOf(path);
    if (constant != null && isAnyType(aggregation)) {
      return new FacetField(LuceneLayout.ABSENT, new FieldType.Keyword(null, 0), null, constant);
    }
    FieldType type = context.aggregated(path);
    type = type == null ? unmapped(aggregation) : type;
    if (type instanceof FieldType.Geo
        || (type instanceof FieldType.Exact && !isAnyType(aggregation))) {
      throw AggregationParser.wrongType(path, type, aggregation);
    }
    DateMath dates =
        type instanceof FieldType.Date date ? context.dates(date.format(), options) : null;
    var field = new FacetField(context.luceneName(path), type, dates, null);
    return missing == null ? field : new FacetField(field.name, type, dates, field.key(missing));
  }

  private static boolean isAnyType(String aggregation) {
    return aggregation.equals("terms") || aggregation.equals("cardinality");
  }

  private static FieldType unmapped(String aggregation) {
    if (aggregation.startsWith("date_")) {
      return new FieldType.Date(DateFormat.DEFAULT);
    }
    return isAnyType(aggregation)
        ? new FieldType.Keyword(null, 0)
        : new FieldType.Numeric(NumberKind.DOUBLE, true);
  }

  boolean isNumeric() {
    return !(type instanceof FieldType.Exact);
  }

  boolean isFloating() {
    return type instanceof FieldType.Numeric numeric && numeric.kind().floating();
  }

  /** The stored number of a listing without a value, on a numeric field. */
  @Nullable Long missingNumber() {
    return missing == null ? null : Long.valueOf(missing);
  }

  /** The key of a value as a request writes it. */
  String key(String value) {
    if (dates != null) {
      return Long.toString(dates.parse(value, false));
    } else if (isNumeric()) {
      NumberKind kind = isFloating() ? NumberKind.DOUBLE : NumberKind.LONG;
      BigDecimal number = NumberKind.decimal(TextNode.valueOf(value));
      if (!kind.holdsExactly(number)) {
        throw new IllegalArgumentException(
            "["
                + name
                + "] holds whole numbers, so an aggregation cannot take ["
                + value
                + "] for one");
      }
      return Long.toString(kind.stored(number, RoundingMode.DOWN));
    }
    return type instanceof FieldType.Bool bool
        ? bool.term(value.equals("1") ? "true" : value.equals("0") ? "false" : value)
        : Surrogates.mended(value);
  }

  /**
   * The plan for a summary of its numbers. With {@code missing}, a second bucket counts the
   * listings that lack a value.
   */
  AggPlan summing(AggPlan summary) {
    return missing == null
        ? summary
        : new AggPlan.Filters(
            List.of(Node.ALL, Nodes.not(new Node.Exists(name))), List.of(summary));
  }

  /** Reads the result of that plan. {@code repeated} sums up one value that comes so many times. */
  AggPartial.Summary summary(
      @Nullable AggPartial result,
      AggPartial.Summary empty,
      BiFunction<Double, Long, AggPartial.Summary> repeated) {
    Long stored = missingNumber();
    if (stored == null || !(result instanceof AggPartial.Buckets buckets)) {
      return result == null ? empty : (AggPartial.Summary) result;
    }
    var present =
        buckets.counts()[0] == 0
            ? empty
            : (AggPartial.Summary) buckets.subs().getFirst().getFirst();
    long lacking = buckets.counts()[1];
    return lacking == 0
        ? present
        : present.plus(repeated.apply(LuceneLayout.toDouble(stored, isFloating()), lacking));
  }

  /** Writes one of its values as a field, with null for NaN. */
  void writeValue(String key, double value, JsonGenerator json) throws IOException {
    if (Double.isNaN(value)) {
      json.writeNullField(key);
      return;
    }
    json.writeNumberField(key, value);
    if (dates != null) {
      json.writeStringField(key + "_as_string", dates.print((long) value));
    }
  }
}
