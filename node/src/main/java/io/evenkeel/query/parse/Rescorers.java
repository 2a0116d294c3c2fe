package io.evenkeel.query.parse;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.Rescoring;
import io.evenkeel.runtime.Lists;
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

  private record Rescorer(
      int windowSize,
      float queryWeight,
      Node second,
      float secondWeight,
      Rescoring.BoostMode mode) {}

  private final Preliminaries preliminaries;
  private final List<Rescorer> rescorers;

  public Rescorers(ParseContext context, Options search) {
    List<JsonNode> given = search.list("rescore");
    ParseContext.checkDepth(given.size());
    preliminaries = context.preliminaries();
    rescorers = Lists.map(given, json -> parse(context, json));
  }

  private static Rescorer parse(ParseContext context, JsonNode json) {
    Options rescorer = ParseContext.options(json, "rescore");
    Options options = rescorer.object("query");
    Mode mode = options.choice("score_mode", Mode.TOTAL);
    var parsed =
        new Rescorer(
            rescorer.integer("window_size", 10, 0, WIDEST_WINDOW),
            ParseContext.boost(1, options.number("query_weight", 1)),
            new QueryParser(context).parse(options.require("rescore_query"), 1),
            ParseContext.boost(1, options.number("rescore_query_weight", 1)),
            mode == Mode.TOTAL
                ? Rescoring.BoostMode.SUM
                : Rescoring.BoostMode.valueOf(mode.name()));
    rescorer.finish();
    options.finish();
    return parsed;
  }

  /** The query with its new scores. The windows hold only hits that pass the filter. */
  public Node apply(Node query, Node filter) {
    Node rescored = query;
    for (Rescorer each : rescorers) {
      Node window = preliminaries.amongBest(Nodes.filtered(rescored, filter), each.windowSize);
      rescored =
          new Node.Blend(
              rescored,
              each.queryWeight,
              Nodes.filtered(each.second, window),
              each.secondWeight,
              each.mode);
    }
    return rescored;
  }
}
