package io.evenkeel.query.aggs;

import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.schema.json.Options;
import java.util.List;
import java.util.stream.Stream;

/** Reads the {@code nested} and {@code reverse_nested} aggregations. */
final class NestedBuckets {
  private NestedBuckets() {}

  /**
   * The nested objects that an aggregation's sub-aggregations are about, as in {@link
   * Nesting#levels}.
   */
  static List<String> levelsWithin(ParseContext context, Options aggregation) {
    for (String type : List.of("nested", "reverse_nested")) {
      if (aggregation.has(type)) {
        return levels(context, type, aggregation.peek(type));
      }
    }
    return context.nesting().levels();
  }

  private static List<String> levels(ParseContext context, String type, Options options) {
    String path = type.equals("nested") ? options.text("path") : options.optionalText("path");
    if (path == null) {
      return List.of();
    }
    List<String> levels = context.nesting().levelsOf(path);
    if (levels != null) {
      return levels;
    } else if (context.schema().has(path) && context.schema().field(path) == null) {
      throw options.error("path [" + path + "] is not nested");
    }
    // An unmapped path has no objects. It stands one level down, where nothing is found.
    return Stream.concat(context.nesting().levels().stream(), Stream.of(LuceneLayout.ABSENT))
        .toList();
  }

  static AggPlan plan(ParseContext context, String type, Options options, Aggregations subs) {
    List<String> from = context.nesting().levels();
    boolean reverse = type.equals("reverse_nested");
    if (reverse && from.isEmpty()) {
      throw options.error("can only be used inside a [nested] aggregation");
    }
    List<String> to = levels(context, type, options);
    if (to.contains(LuceneLayout.ABSENT) || from.contains(LuceneLayout.ABSENT)) {
      return new AggPlan.Nested(List.of(LuceneLayout.ABSENT), subs.plans());
    } else if (!reverse) {
      return new AggPlan.Nested(context.nesting().pathsTo(to), subs.plans());
    } else if (!from.containsAll(to)) {
      throw options.error("path [" + to.getLast() + "] does not hold [" + from.getLast() + "]");
    }
    return new AggPlan.Holders(from.size() - to.size(), subs.plans());
  }
}
