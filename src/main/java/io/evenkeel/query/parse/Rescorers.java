package io.evenkeel.query.parse;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.Rescoring;
import io.evenkeel.schema.json.Options;
import java.util.List;

/** Reads {@code rescore}: each rescorer changes the scores of the best hits of the whole index. */
public final class Rescorers {
  private enum Mode {
    TOTAL,
    MULTIPLY,
    AVG,
    MAX,
    MIN
  }

  private static final int WIDEST_WINDOW = 10_000;

  private Rescorers() {}

  public static Node apply(ParseContext context, Options search, Node query, Node postFilter) {
    List<JsonNode> rescorers = search.list("rescore");
    ParseContext.checkDepth(rescorers.size());
    Node rescored = query;
    for (JsonNode json : rescorers) {
      Options rescorer = ParseContext.options(json, "rescore");
      int size = rescorer.integer("window_size", 10, 0, WIDEST_WINDOW);
      Options options = rescorer.object("query");
      rescorer.finish();
      Node second = new QueryParser(context).parse(options.require("rescore_query"), 1);
      Mode mode = options.choice("score_mode", Mode.TOTAL);
      Node window = context.preliminaries().amongBest(Nodes.filtered(rescored, postFilter), size);
      rescored =
          new Node.Blend(
              rescored,
              ParseContext.boost(1, options.number("query_weight", 1)),
              Nodes.filtered(second, window),
              ParseContext.boost(1, options.number("rescore_query_weight", 1)),
              mode == Mode.TOTAL
                  ? Rescoring.BoostMode.SUM
                  : Rescoring.BoostMode.valueOf(mode.name()));
      options.finish();
    }
    return rescored;
  }
}
