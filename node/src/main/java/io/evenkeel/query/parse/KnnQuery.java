package io.evenkeel.query.parse;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.schema.FieldType;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.json.Options;
import java.util.List;
import java.util.stream.Stream;

/** The {@code knn} query. Its {@code k} matches are the nearest of the whole index. */
final class KnnQuery {
  private static final int MOST_NEIGHBOURS = 10_000;

  private KnnQuery() {}

  static Node parse(
      ParseContext context, QueryParser queries, String path, Options options, float outer) {
    context.countClause();
    if (Stream.of("k", "min_score", "max_distance").filter(options::has).count() != 1) {
      throw options.error("requires exactly one of [k], [min_score] and [max_distance]");
    }
    int k = options.has("k") ? options.integer("k", 1, 1, MOST_NEIGHBOURS) : 0;
    double minScore = options.number("min_score", 0);
    double maxDistance = options.number("max_distance", 0);
    float boost = ParseContext.boost(options, outer);
    JsonNode vector = options.require("vector");
    JsonNode filter = options.get("filter");
    List.of("method_parameters", "rescore").forEach(options::get); // The search is exact.
    boolean ignoreUnmapped = options.flag("ignore_unmapped", false);
    Mapped.Leaf field = context.searchable(path);
    if (field == null && ignoreUnmapped) {
      return Node.NONE;
    }
    if (field == null || !(field.type() instanceof FieldType.Vector type)) {
      throw ParseContext.unfit("Field '" + path + "' is not knn_vector type.");
    }
    if (!context.nesting().levels().isEmpty() || !context.nestedAbove(path).isEmpty()) {
      throw options.error("is not supported on nested objects");
    }

    // No boost has a part in which listings match.
    var near = new Node.Near(path, type.read(vector), type.space(), 1);
    Node allowed = filter == null ? Node.ALL : queries.filter(filter);
    Node chosen;
    if (k > 0) {
      Node ranking = new Node.Within(near, Double.POSITIVE_INFINITY, true);
      chosen = context.preliminaries().amongBest(Nodes.filtered(ranking, allowed), k);
    } else if (options.has("max_distance")) {
      chosen = within(near, maxDistance);
    } else {
      chosen = new Node.MinScore(near, (float) minScore);
    }

    Node scored =
        boost == 0 ? Nodes.unscored(near) : new Node.Near(path, near.vector(), near.space(), boost);
    return Nodes.filtered(Nodes.filtered(scored, allowed), chosen);
  }

  /** The score rules out most listings cheaply, but is too coarse to decide. */
  private static Node within(Node.Near near, double maxDistance) {
    float least = (float) near.space().score(maxDistance);
    return Nodes.filtered(
        Nodes.unscored(new Node.MinScore(near, least)), new Node.Within(near, maxDistance, false));
  }
}
