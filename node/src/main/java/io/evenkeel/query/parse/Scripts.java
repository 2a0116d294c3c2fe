package io.evenkeel.query.parse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Rescoring;
import io.evenkeel.query.plan.Rescoring.BoostMode;
import io.evenkeel.query.plan.Rescoring.Formula;
import io.evenkeel.query.plan.Script;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.script.ScriptText;
import io.evenkeel.query.script.SearchScript;
import io.evenkeel.query.script.SearchScript.Use;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.value.Precision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the scripts of scores, filters and sorts. */
final class Scripts {
  /** Every server translates each script, so a search may have 16. */
  private static final int CLAUSES = ParseContext.MAX_CLAUSES / 16 - 4;

  private enum SortType {
    NUMBER,
    STRING
  }

  private Scripts() {}

  static Node filter(ParseContext context, Options options) {
    return new Node.Scripted(read(context, options, Use.FILTER));
  }

  static Formula formula(ParseContext context, Options options) {
    return new Formula.Scripted(read(context, options, Use.SCORE), false);
  }

  /**
   * The same scores. If a lone script replaces them with a product or a sum of the query's own, the
   * script is left only the rest, so that the query can skip matches as it does for other
   * functions.
   */
  static Rescoring factored(Rescoring given) {
    Rescoring.Part part = given.parts().getFirst();
    if (!(part.formula() instanceof Formula.Scripted formula)
        || given.parts().size() > 1
        || !(part.filter() instanceof Node.All)
        || given.boostMode() != BoostMode.REPLACE
        || given.maxBoost() < Float.MAX_VALUE) {
      return given;
    }
    BoostMode join = SearchScript.of(formula.script(), Use.SCORE).join();
    if (join == BoostMode.REPLACE || (join == BoostMode.SUM && part.weight() != 1)) {
      return given;
    }
    var factor = new Formula.Scripted(formula.script(), true);
    return new Rescoring(
        List.of(new Rescoring.Part(Node.ALL, factor, part.weight())),
        given.scoreMode(),
        join,
        given.maxBoost());
  }

  static SortField sort(ParseContext context, Options options, boolean descending) {
    options.require("type");
    boolean text = options.choice("type", SortType.NUMBER) == SortType.STRING;
    options.get("mode"); // A script gives one value.
    var key =
        new SortKey.Scripted(
            read(context, options, text ? Use.TEXT : Use.NUMBER), text, descending);
    return text
        ? new SortField(
            key, value -> TextNode.valueOf(value.text()), json -> SortValue.of(json.asText()))
        : new SortField(key, value -> DoubleNode.valueOf(value.asDouble()), Scripts::cursor);
  }

  private static SortValue cursor(JsonNode json) {
    return SortValue.ofDouble(Double.parseDouble(json.asText()));
  }

  private static Script read(ParseContext context, Options options, Use use) {
    return read(context, ScriptText.of(options.require("script")), use);
  }

  static Script read(ParseContext context, ScriptText text, Use use) {
    for (int i = 0; i < CLAUSES; i++) {
      context.countClause();
    }
    return SearchScript.checked(text, use, name -> field(context, name));
  }

  private static Script.@Nullable Field field(ParseContext context, String name) {
    Mapped.Leaf leaf = context.schema().field(name);
    FieldType type = leaf == null || leaf.sortable() ? context.sortable(name) : leaf.type();
    if (leaf == null || type == null) {
      return null;
    }
    return new Script.Field(
        name,
        leaf.sortable() ? kind(type) : Script.Kind.OTHER,
        type instanceof FieldType.Numeric(_, _, Precision.Scaled(double factor)) ? factor : 0);
  }

  private static Script.Kind kind(FieldType given) {
    return switch (given) {
      case FieldType.Numeric type -> type.kind().floating() ? Script.Kind.DOUBLE : Script.Kind.LONG;
      case FieldType.Date _ -> Script.Kind.DATE;
      case FieldType.Geo _ -> Script.Kind.POINT;
      case FieldType.Keyword _ -> Script.Kind.KEYWORD;
      case FieldType.Bool _ -> Script.Kind.BOOLEAN;
      default -> Script.Kind.OTHER;
    };
  }
}
