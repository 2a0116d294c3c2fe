package io.evenkeel.query.parse;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.schema.json.Options;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the {@code nested} query. */
final class NestedQuery {
  private NestedQuery() {}

  static Node parse(ParseContext context, QueryParser queries, Options options, float boost) {
    context.countClause();
    Nesting nesting = context.nesting();
    String path = options.text("path");
    JsonNode json = options.require("query");
    Node.Nested.Mode mode = options.choice("score_mode", Node.Nested.Mode.AVG);
    Options innerHits = options.get("inner_hits") == null ? null : options.object("inner_hits");
    boolean ignoreUnmapped = options.flag("ignore_unmapped", false);
    if (ignoreUnmapped && (!context.schema().has(path) || context.schema().field(path) != null)) {
      return Node.NONE;
    }
    List<String> levels = levelsOf(context, path);
    List<String> paths = nesting.pathsTo(levels);
    List<Nesting.InnerHits> met = new ArrayList<>(nesting.takeInnerHits());
    Map<String, Node> earlier = innerHits == null ? Map.of() : new HashMap<>(context.named());
    Node boosted = nesting.at(levels, () -> queries.parse(json, boost));
    // As in OpenSearch, inner hits within this query are shown only within its own.
    List<Nesting.InnerHits> within = nesting.takeInnerHits();
    if (innerHits != null) {
      // A boost counts in the listing's score, but not in those of its inner hits.
      Node query = boost == 1 ? boosted : nesting.at(levels, () -> queries.parse(json, 1));
      Map<String, Node> named = new HashMap<>(context.named());
      named.entrySet().removeAll(earlier.entrySet());
      met.add(new Nesting.InnerHits(levels, innerHits, query, named, within));
    }
    nesting.setInnerHits(met);
    return Nodes.nested(paths, boosted, mode);
  }

  /** The levels of a path that must name a nested object. */
  static List<String> levelsOf(ParseContext context, String path) {
    List<String> levels = context.nesting().levelsOf(path);
    if (levels == null) {
      throw ParseContext.unfit("[nested] failed to find nested object under path [" + path + "]");
    }
    return levels;
  }
}
