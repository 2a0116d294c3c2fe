package io.evenkeel.query.parse;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.schema.json.Options;
import java.util.List;

/** Reads the {@code nested} option of a sort. */
final class NestedSort {
  private NestedSort() {}

  /**
   * The key that reads a field's key, which is given, in the nested objects that the option
   * chooses.
   */
  static SortKey of(ParseContext context, JsonNode json, SortKey ofField) {
    Options options = ParseContext.options(json, "nested");
    Nesting nesting = context.nesting();
    List<String> levels = NestedQuery.levelsOf(context, options.text("path"));
    List<String> paths = nesting.pathsTo(levels);
    JsonNode filterJson = options.get("filter");
    JsonNode deeper = options.get("nested");
    options.finish();
    Node filter =
        filterJson == null
            ? Node.ALL
            : nesting.at(levels, () -> new QueryParser(context).filter(filterJson));
    SortKey key = deeper == null ? ofField : nesting.at(levels, () -> of(context, deeper, ofField));
    SortKey first =
        switch (ofField) {
          case SortKey.Distances k -> k.each().getFirst();
          case SortKey.OnPlane k -> k.distances().each().getFirst();
          default -> ofField;
        };
    return switch (first) {
      case SortKey.Numeric k ->
          new SortKey.Nested(paths, filter, key, k.field(), k.useMax(), SortValue.of(k.missing()));
      case SortKey.Keyword k ->
          new SortKey.Nested(paths, filter, key, k.field(), k.useMax(), k.missing());
      case SortKey.Distance k ->
          new SortKey.Nested(
              paths,
              filter,
              key,
              k.field(),
              k.useMax(),
              SortValue.ofDouble(Double.POSITIVE_INFINITY));
      default -> throw new IllegalStateException(ofField + " reads no field");
    };
  }
}
