package io.evenkeel.query.parse;

import com.fasterxml.jackson.databind.node.TextNode;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.value.DateFormat;
import io.evenkeel.schema.value.DateMath;
import io.evenkeel.schema.value.NumberKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@code range} query. */
final class RangeQueries {
  record Bound(@Nullable String value, boolean included) {
    static final Bound NONE = new Bound(null, true);
  }

  private RangeQueries() {}

  static Node parse(ParseContext context, String path, Options options) {
    Bound lower = bound(context, options, List.of("gt", "gte"), "from", "include_lower");
    Bound upper = bound(context, options, List.of("lt", "lte"), "to", "include_upper");
    return between(context, path, lower, upper, options);
  }

  static Node between(
      ParseContext context, String path, Bound lower, Bound upper, Options options) {
    Mapped.Leaf field = context.searchable(path);
    FieldType ends =
        field == null
            ? null
            : field.type() instanceof FieldType.Range range ? range.ends() : field.type();
    boolean ofSpans = field == null || field.type() instanceof FieldType.Range;
    if (!ofSpans) {
      options.allowOnly("relation", "intersects");
    }
    Spans.Relation relation = options.choice("relation", Spans.Relation.INTERSECTS);
    DateMath dates =
        context.dates(
            ends instanceof FieldType.Date date ? date.format() : DateFormat.DEFAULT, options);
    if (field == null || ends == null) {
      return Node.NONE;
    }
    if (lower.value() == null && upper.value() == null) {
      return new ValueQueries(context).exists(path);
    }
    Node matching =
        switch (ends) {
          case FieldType.Bool _ -> booleans(field, lower, upper);
          case FieldType.Text _, FieldType.Keyword _, FieldType.Ip _ ->
              context
                  .automata()
                  .count(
                      new Node.TermRange(
                          path,
                          term(field, lower),
                          lower.included(),
                          term(field, upper),
                          upper.included()));
          case FieldType.Numeric type ->
              numbers(path, lower, upper, (value, up) -> number(type, value, !up));
          case FieldType.Date _ -> numbers(path, lower, upper, dates::parse);
          default -> throw ValueQueries.needsItsOwnQuery(field);
        };
    if (!ofSpans) {
      return matching;
    }
    boolean ints = ends instanceof FieldType.Numeric type && type.kind() == NumberKind.INTEGER;
    return Spans.related(ints ? Spans.inInts(matching, relation) : matching, relation);
  }

  private static Bound bound(
      ParseContext context, Options options, List<String> keys, String plain, String includeKey) {
    List<String> order = options.has(includeKey) ? options.remaining() : List.of();
    boolean flag = options.flag(includeKey, true);
    var bound = new Bound(options.optionalText(plain), flag);
    for (String key : keys) {
      String value = options.optionalText(key);
      if (value == null) {
        continue;
      } else if (bound.value() != null) {
        throw options.error("has two bounds on the side of [" + key + "]");
      }
      boolean included = key.endsWith("e");
      if (options.has(includeKey) && flag != included) {
        context.refuseInWrite("an [" + includeKey + "] that contradicts its bound");
      }
      // As in OpenSearch, the later of the two keys decides.
      bound = new Bound(value, order.indexOf(includeKey) > order.indexOf(key) ? flag : included);
    }
    return bound;
  }

  private static Node booleans(Mapped.Leaf field, Bound lower, Bound upper) {
    List<String> values =
        Stream.of("false", "true")
            .filter(value -> admits(field, lower, value, 1) && admits(field, upper, value, -1))
            .toList();
    return Nodes.termSet(field.path(), values);
  }

  private static boolean admits(Mapped.Leaf field, Bound bound, String value, int side) {
    String limit = term(field, bound);
    return limit == null
        || (value.equals(limit)
            ? bound.included()
            : Integer.signum(value.compareTo(limit)) == side);
  }

  private static @Nullable String term(Mapped.Leaf field, Bound bound) {
    return bound.value() == null
        ? null
        : ValueQueries.limitedPattern(ValueQueries.termOf(field, bound.value()));
  }

  private static long number(FieldType.Numeric type, String value, boolean ceiling) {
    BigDecimal number = type.read(TextNode.valueOf(value));
    return type.kind()
        .widened()
        .stored(number, ceiling ? RoundingMode.CEILING : RoundingMode.FLOOR);
  }

  /** {@code stored} gives the last stored number within a value if asked, else the first. */
  private static Node numbers(
      String path, Bound lower, Bound upper, BiFunction<String, Boolean, Long> stored) {
    long min =
        lower.value() == null ? Long.MIN_VALUE : stored.apply(lower.value(), !lower.included());
    long max =
        upper.value() == null ? Long.MAX_VALUE : stored.apply(upper.value(), upper.included());
    int above = lower.value() == null || lower.included() ? 0 : 1;
    int below = upper.value() == null || upper.included() ? 0 : 1;
    if (min > Long.MAX_VALUE - above || max < Long.MIN_VALUE + below || min + above > max - below) {
      return Node.NONE;
    }
    return new Node.NumberRange(path, min + above, max - below);
  }
}
