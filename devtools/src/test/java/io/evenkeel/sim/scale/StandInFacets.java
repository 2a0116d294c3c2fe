package io.evenkeel.sim.scale;

import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.query.result.FacetValue;
import io.evenkeel.tools.corpus.Keyword;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Makes up one server's facets, which are about as large as real ones. */
final class StandInFacets {
  /** A share's matches are spread evenly over the orders of magnitude, up to this. */
  private static final int MOST_MATCHES = 300;

  private final int mostValues;
  private final Map<String, FacetValue[]> byField = new HashMap<>();

  StandInFacets(int mostValues) {
    this.mostValues = mostValues;
    for (Keyword keyword : Keyword.values()) {
      byField.put(keyword.field(), new FacetValue[Math.min(mostValues, keyword.names().size())]);
    }
  }

  /** Their cost is in {@link Cost#SEARCH}. */
  void write(Plan plan, int shares, RandomGenerator random, AnswerWriter answer) {
    long stepsBefore = Steps.count;
    for (int i = 0; mostValues > 0 && i < plan.aggs().size(); i++) {
      if (plan.aggs().get(i) instanceof AggPlan.Terms terms) {
        int matches = (int) (shares * StrictMath.pow(MOST_MATCHES, random.nextDouble()));
        writeTerms(terms.field(), Math.min(terms.limit(), matches), random, answer);
      } else {
        var ranges = ((AggPlan.Ranges) plan.aggs().get(i)).ranges();
        answer.buckets(ranges.size(), false);
        ranges.forEach(_ -> answer.bucket(shares));
      }
    }
    Steps.count = stepsBefore;
  }

  /** The first values are the commonest. */
  private void writeTerms(String field, int most, RandomGenerator random, AnswerWriter answer) {
    FacetValue[] values = byField.get(field);
    int buckets = Math.min(most, values.length);
    answer.terms(buckets, 0, 0, false);
    for (int bucket = 0; bucket < buckets; bucket++) {
      double part = (bucket + random.nextDouble()) / buckets;
      int value = bucket + (int) ((values.length - buckets) * part * part * part * part);
      if (values[value] == null) {
        values[value] = FacetValue.of(field + " no. " + value);
      }
      answer.term(values[value], 1);
    }
  }
}
