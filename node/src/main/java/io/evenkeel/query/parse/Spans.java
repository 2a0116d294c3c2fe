package io.evenkeel.query.parse;

import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.json.StrictJson;
import java.util.ArrayList;
import java.util.List;

/** Queries on a {@link FieldType.Range}. */
final class Spans {
  /** How a listing's span must lie to the query's. */
  enum Relation {
    INTERSECTS,
    CONTAINS,
    WITHIN
  }

  private Spans() {}

  /** Takes the node that the query's span would be on a field of single values. */
  static Node related(Node span, Relation relation) {
    if (!(span instanceof Node.NumberRange(String path, long min, long max))) {
      return span;
    }
    long latestFirst = relation == Relation.CONTAINS ? min : max;
    long earliestLast = relation == Relation.CONTAINS ? max : min;
    boolean within = relation == Relation.WITHIN;
    List<Node> ends =
        List.of(
            new Node.NumberRange(
                FieldType.Range.firstOf(path), within ? min : Long.MIN_VALUE, latestFirst),
            new Node.NumberRange(
                FieldType.Range.lastOf(path), earliestLast, within ? max : Long.MAX_VALUE));
    return Nodes.nested(
        List.of(path), Nodes.bool(List.of(), List.of(), ends, List.of(), 0), Node.Nested.Mode.NONE);
  }

  /** An open end is stored as a long's limit, which in a range of ints stands for an int's. */
  static Node inInts(Node span, Relation relation) {
    if (!(span instanceof Node.NumberRange(String path, long min, long max))) {
      return span;
    } else if (relation == Relation.CONTAINS) {
      return new Node.NumberRange(
          path,
          min == Long.MIN_VALUE ? Integer.MIN_VALUE : min,
          max == Long.MAX_VALUE ? Integer.MAX_VALUE : max);
    }
    return new Node.NumberRange(
        path,
        min <= Integer.MIN_VALUE ? Long.MIN_VALUE : min,
        max >= Integer.MAX_VALUE ? Long.MAX_VALUE : max);
  }

  static Node holdingAny(ParseContext context, String path, List<String> values) {
    List<Node> choices = new ArrayList<>();
    for (String value : values) {
      context.countClause();
      var span = StrictJson.newObject().put("gte", value).put("lte", value);
      choices.add(RangeQueries.parse(context, path, ParseContext.options(span, "range")));
    }
    return Nodes.anyOf(choices);
  }
}
