package io.evenkeel.query.explain;

import static org.apache.lucene.search.Explanation.match;
import static org.apache.lucene.search.Explanation.noMatch;

import com.fasterxml.jackson.core.JsonGenerator;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Rescoring;
import io.evenkeel.query.plan.TermStatistics;
import io.evenkeel.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongBiFunction;
import java.util.stream.Stream;
import org.apache.lucene.search.Explanation;

/** Explains one query's scores, in Lucene's words where the parts are Lucene's. */
public final class Explainer {
  private final Node query;
  private final NodeText text;
  private final WordScores words;

  /** {@code docFreqs} gives the number of listings that each field's terms were weighed by. */
  public Explainer(
      Node query,
      Schema schema,
      TermStatistics statistics,
      ToLongBiFunction<String, String> docFreqs) {
    this.query = query;
    text = new NodeText(schema);
    words = new WordScores(text, statistics, docFreqs);
  }

  public Explanation explain(ListingFacts listing) {
    return explain(query, listing);
  }

  /** Writes one as the value of a field. */
  public static void write(Explanation explanation, JsonGenerator json) throws IOException {
    json.writeStartObject();
    json.writeFieldName("value");
    json.writeNumber(explanation.getValue().toString());
    json.writeStringField("description", explanation.getDescription());
    json.writeArrayFieldStart("details");
    for (Explanation detail : explanation.getDetails()) {
      write(detail, json);
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  private Explanation explain(Node node, ListingFacts listing) {
    float score = listing.score(node);
    if (Float.isNaN(score)) {
      return whyNot(node, listing);
    }
    return switch (node) {
      case Node.Bool n -> sum(n, score, listing);
      case Node.DisMax n ->
          match(
              score,
              n.tieBreaker() == 0 ? "max of:" : "max plus " + n.tieBreaker() + " times others of:",
              matching(n.choices(), listing));
      case Node.Constant n -> match(score, text.of(n.filter()) + (score == 1 ? "" : "^" + score));
      case Node.MinScore n -> explain(n.query(), listing);
      case Node.FunctionScore n -> functions(n, score, listing);
      case Node.Nested n ->
          match(score, text.of(n) + ", using score mode " + NodeText.lower(n.mode()));
      case Node.Blend n ->
          match(
              score,
              "rescored, "
                  + NodeText.lower(n.mode())
                  + " with weights "
                  + n.weight()
                  + " and "
                  + n.otherWeight()
                  + " of:",
              matching(List.of(n.query(), n.other()), listing));
      default -> words.explain(node, score, listing);
    };
  }

  private Explanation sum(Node.Bool bool, float score, ListingFacts listing) {
    List<Explanation> parts = new ArrayList<>(matching(bool.must(), listing));
    parts.addAll(matching(bool.should(), listing));
    for (Node filter : bool.filter()) {
      parts.add(
          match(
              0f,
              "match on required clause, product of:",
              match(0f, "# clause"),
              match(1f, text.of(filter))));
    }
    return match(score, "sum of:", parts);
  }

  private List<Explanation> matching(List<Node> nodes, ListingFacts listing) {
    return each(nodes, listing).filter(Explanation::isMatch).toList();
  }

  private Stream<Explanation> each(List<Node> nodes, ListingFacts listing) {
    return nodes.stream().map(node -> explain(node, listing));
  }

  private Explanation functions(Node.FunctionScore node, float score, ListingFacts listing) {
    Rescoring rescoring = node.rescoring();
    if (rescoring.parts().getFirst().formula() instanceof Rescoring.Formula.Scripted f
        && f.ofFactor()) {
      return match(score, text.of(f), explain(node.query(), listing));
    }
    List<Explanation> parts = new ArrayList<>();
    for (Rescoring.Part part : rescoring.parts()) {
      if (!Float.isNaN(listing.score(part.filter()))) {
        var unweighted = new Rescoring.Part(Node.ALL, part.formula(), 1);
        parts.add(
            match(
                valueOf(node, List.of(part), Rescoring.ScoreMode.FIRST, listing),
                "function score, product of:",
                match(1f, "match filter: " + text.of(part.filter())),
                match(
                    valueOf(node, List.of(unweighted), Rescoring.ScoreMode.FIRST, listing),
                    text.of(part.formula())),
                match(part.weight(), "weight")));
      }
    }
    float combined = valueOf(node, rescoring.parts(), rescoring.scoreMode(), listing);
    return match(
        score,
        "function score, boost mode [" + NodeText.lower(rescoring.boostMode()) + "] of:",
        explain(node.query(), listing),
        match(
            Math.min(combined, rescoring.maxBoost()),
            "min of:",
            match(
                combined,
                "function score, score mode [" + NodeText.lower(rescoring.scoreMode()) + "]",
                parts),
            match(rescoring.maxBoost(), "maxBoost")));
  }

  private static float valueOf(
      Node.FunctionScore node,
      List<Rescoring.Part> parts,
      Rescoring.ScoreMode mode,
      ListingFacts listing) {
    return listing.score(
        new Node.FunctionScore(
            node.query(),
            new Rescoring(parts, mode, Rescoring.BoostMode.REPLACE, Float.MAX_VALUE)));
  }

  private Explanation whyNot(Node node, ListingFacts listing) {
    return switch (node) {
      case Node.Bool n -> whyNot(n, listing);
      case Node.DisMax n -> noMatch("No matching clause", each(n.choices(), listing).toList());
      case Node.Constant n -> whyNot(n.filter(), listing);
      case Node.FunctionScore n -> whyNot(n.query(), listing);
      case Node.MinScore n ->
          noMatch("Expected a score of at least " + n.least(), explain(n.query(), listing));
      default -> noMatch("no match on " + text.of(node));
    };
  }

  private Explanation whyNot(Node.Bool bool, ListingFacts listing) {
    List<Explanation> faults = new ArrayList<>();
    Stream.concat(bool.must().stream(), bool.filter().stream())
        .filter(clause -> Float.isNaN(listing.score(clause)))
        .forEach(
            clause ->
                faults.add(
                    noMatch(
                        "no match on required clause (" + text.of(clause) + ")",
                        whyNot(clause, listing))));
    bool.mustNot().stream()
        .filter(clause -> !Float.isNaN(listing.score(clause)))
        .forEach(
            clause -> faults.add(noMatch("match on prohibited clause (" + text.of(clause) + ")")));
    return faults.isEmpty()
        ? noMatch(
            "Failure to match minimum number of optional clauses: " + bool.minimumShould(),
            each(bool.should(), listing).toList())
        : noMatch("Failure to meet condition(s) of required/prohibited clause(s)", faults);
  }
}
