package io.evenkeel.query.parse;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.schema.json.Options;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * How a search pipeline joins the scores of a {@code hybrid} query's parts.
 *
 * @param weights one for each part, or none for equal ones
 */
public record Fusion(Technique technique, List<Double> weights, int rankConstant) {
  /** How one part's scores are made comparable with the others'. {@code RRF} goes by rank alone. */
  enum Technique {
    MIN_MAX,
    L2,
    RRF
  }

  private static final int MOST_PARTS = 5;

  /** What {@code min_max} gives a part's last hit, to keep it above those that the part lacks. */
  private static final double LEAST = 0.001;

  /** Reads a pipeline. One without a processor takes the mean of {@code min_max} scores. */
  public static Fusion of(JsonNode json) {
    Options pipeline = ParseContext.options(json, "search_pipeline");
    List.of("description", "version").forEach(pipeline::optionalText);
    List<JsonNode> processors = pipeline.list("phase_results_processors");
    pipeline.finish();
    if (processors.isEmpty()) {
      return new Fusion(Technique.MIN_MAX, List.of(), 0);
    } else if (processors.size() > 1) {
      throw pipeline.error("takes one of [phase_results_processors] at most");
    }
    Options wrapper = ParseContext.options(processors.getFirst(), "phase_results_processors");
    boolean byRank = wrapper.has("score-ranker-processor");
    Options processor =
        wrapper.object(byRank ? "score-ranker-processor" : "normalization-processor");
    List.of("description", "tag", "ignore_failure").forEach(processor::optionalText);
    Options combination = processor.object("combination");
    combination.allowOnly("technique", byRank ? "rrf" : "arithmetic_mean");
    Options parameters = combination.object("parameters");
    Options normalization = byRank ? combination : processor.object("normalization");
    var fusion =
        new Fusion(
            normalization.choice("technique", byRank ? Technique.RRF : Technique.MIN_MAX),
            weights(parameters),
            byRank
                ? combination.integer(
                    "rank_constant", parameters.integer("rank_constant", 60, 1, 10_000), 1, 10_000)
                : 0);
    if (!byRank && fusion.technique == Technique.RRF) {
      throw normalization.unsupported("technique", "rrf");
    }
    List.of(wrapper, processor, combination, parameters, normalization).forEach(Options::finish);
    return fusion;
  }

  private static List<Double> weights(Options parameters) {
    List<Double> weights =
        parameters.list("weights").stream().map(each -> each.asDouble(-1)).toList();
    double sum = weights.stream().mapToDouble(weight -> weight).sum();
    if (!weights.isEmpty() && !(Collections.min(weights) >= 0 && Math.abs(sum - 1) <= 0.01)) {
      throw parameters.error("[weights] must be from 0 to 1, and add up to 1");
    }
    return weights;
  }

  /**
   * Reads a {@code hybrid} query. It matches what any part does, and each part's best hits score.
   *
   * @param depth how many of those by default
   * @return the query, given a filter for the hits that may score
   */
  public UnaryOperator<Node> hybrid(ParseContext context, Options options, int depth) {
    List<JsonNode> given = options.list("queries");
    if (given.isEmpty()
        || given.size() > MOST_PARTS
        || !(weights.isEmpty() || weights.size() == given.size())) {
      throw options.error(
          "needs from 1 to "
              + MOST_PARTS
              + " [queries], and as many as its pipeline has [weights]");
    }
    int count =
        options.integer(
            "pagination_depth", depth, 1, Math.max(depth, context.schema().resultWindow()));
    JsonNode filter = options.get("filter");
    if (options.number("boost", 1) != 1) {
      throw options.error("does not support [boost]");
    }
    options.finish();
    var queries = new QueryParser(context);
    Preliminaries preliminaries = context.preliminaries();
    Node scope = preliminaries.scope();
    Node common = filter == null ? Node.ALL : queries.filter(filter);
    preliminaries.narrowTo(Nodes.filtered(scope, common));
    List<Node> parts = given.stream().map(json -> queries.parse(json, 1)).toList();
    preliminaries.narrowTo(scope);
    return among ->
        Nodes.bool(
            List.of(),
            scores(preliminaries, parts, Nodes.filtered(among, common), count),
            List.of(Nodes.anyOf(parts), common),
            List.of(),
            0);
  }

  private List<Node> scores(Preliminaries preliminaries, List<Node> parts, Node among, int count) {
    List<Node> scores = new ArrayList<>();
    for (int i = 0; i < parts.size(); i++) {
      double weight =
          !weights.isEmpty() ? weights.get(i) : technique == Technique.RRF ? 1 : 1.0 / parts.size();
      scores.add(
          normalized(preliminaries.best(Nodes.filtered(parts.get(i), among), count), weight));
    }
    return scores;
  }

  private Node normalized(List<Preliminaries.Scored> hits, double weight) {
    double length =
        Math.sqrt(hits.stream().mapToDouble(hit -> (double) hit.score() * hit.score()).sum());
    Map<String, Float> scores = new TreeMap<>();
    for (int rank = 1; rank <= hits.size(); rank++) {
      Preliminaries.Scored hit = hits.get(rank - 1);
      double above = (double) hit.score() - hits.getLast().score();
      double range = (double) hits.getFirst().score() - hits.getLast().score();
      double score =
          switch (technique) {
            case MIN_MAX -> range == 0 ? 1 : above == 0 ? LEAST : above / range;
            case L2 -> length == 0 ? 0 : hit.score() / length;
            case RRF -> 1.0 / (rankConstant + rank);
          };
      scores.put(hit.id(), (float) (weight * score));
    }
    return new Node.Listed(scores);
  }
}
