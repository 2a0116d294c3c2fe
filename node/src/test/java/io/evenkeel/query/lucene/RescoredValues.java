package io.evenkeel.query.lucene;

import io.evenkeel.query.plan.Rescoring;
import io.evenkeel.query.plan.Rescoring.Formula;
import io.evenkeel.schema.LuceneLayout;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongToDoubleFunction;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.DoubleValues;
import org.apache.lucene.search.DoubleValuesSource;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.Weight;

/** The scores of a {@code function_score} query. */
final class RescoredValues extends DoubleValuesSource {
  private final Rescoring rescoring;

  private final List<Weight> filters;

  RescoredValues(Rescoring rescoring) {
    this(rescoring, List.of());
  }

  private RescoredValues(Rescoring rescoring, List<Weight> filters) {
    this.rescoring = rescoring;

    this.filters = filters;
  }

  /** A function's value for listings in increasing order. */
  private interface Values {
    double of(int doc) throws IOException;
  }

  /** A function within one segment. */
  private record Bound(DocIdSetIterator applies, Values values, float weight) {}

  @Override
  public DoubleValuesSource rewrite(IndexSearcher searcher) throws IOException {
    List<Weight> weights = new ArrayList<>();
    for (Rescoring.Part part : rescoring.parts()) {
      Query filter = ReferenceQueries.of(part.filter(), searcher);
      weights.add(searcher.createWeight(filter, ScoreMode.COMPLETE_NO_SCORES, 1));
    }
    return new RescoredValues(rescoring, weights);
  }

  @Override
  public DoubleValues getValues(LeafReaderContext leaf, DoubleValues scores) throws IOException {
    List<Bound> functions = new ArrayList<>();
    for (int i = 0; i < filters.size(); i++) {
      Rescoring.Part part = rescoring.parts().get(i);
      Scorer filter = filters.get(i).scorer(leaf);
      if (filter != null) {
        functions.add(
            new Bound(filter.iterator(), values(part.formula(), leaf.reader()), part.weight()));
      }
    }
    return new DoubleValues() {
      private double factor;

      @Override
      public boolean advanceExact(int doc) throws IOException {
        factor = Math.min(combine(functions, doc), rescoring.maxBoost());
        return true;
      }

      @Override
      public double doubleValue() throws IOException {
        return Math.min(Float.MAX_VALUE, join(scores.doubleValue(), factor));
      }
    };
  }

  private double combine(List<Bound> functions, int doc) throws IOException {
    double result = Double.NaN;
    double weights = 0;
    for (Bound function : functions) {
      DocIdSetIterator applies = function.applies();
      if ((applies.docID() < doc ? applies.advance(doc) : applies.docID()) == doc) {
        double value = function.values().of(doc) * function.weight();
        weights += function.weight();
        result = Double.isNaN(result) ? value : combine(result, value);
      }
    }
    return switch (rescoring.scoreMode()) {
      case AVG -> weights == 0 ? 1 : result / weights;
      case SUM -> weights == 0 ? 1 : result;
      case MULTIPLY, FIRST, MAX, MIN -> Double.isNaN(result) ? 1 : result;
    };
  }

  private double combine(double soFar, double value) {
    return switch (rescoring.scoreMode()) {
      case MULTIPLY -> soFar * value;
      case SUM, AVG -> soFar + value;
      case FIRST -> soFar;
      case MAX -> Math.max(soFar, value);
      case MIN -> Math.min(soFar, value);
    };
  }

  private double join(double score, double factor) {
    return switch (rescoring.boostMode()) {
      case MULTIPLY -> score * factor;
      case REPLACE -> factor;
      case SUM -> score + factor;
      case AVG -> (score + factor) / 2;
      case MAX -> Math.max(score, factor);
      case MIN -> Math.min(score, factor);
    };
  }

  private static Values values(Formula formula, LeafReader reader) throws IOException {
    return switch (formula) {
      case Formula.One _ -> _ -> 1;
      case Formula.Random _, Formula.Feature _, Formula.Scripted _ ->
          throw new IllegalArgumentException("it has no reference: " + formula);
      case Formula.FieldValue f -> {
        SortedNumericDocValues values = DocValues.getSortedNumeric(reader, f.field());
        yield doc ->
            f.of(
                values.advanceExact(doc)
                    ? LuceneLayout.toDouble(values.nextValue(), f.floating())
                    : f.missing());
      }
      case Formula.NumberDecay f ->
          decay(
              DocValues.getSortedNumeric(reader, f.field()),
              stored -> Math.abs(LuceneLayout.toDouble(stored, f.floating()) - f.origin()),
              f.curve());
      case Formula.DistanceDecay f ->
          decay(
              DocValues.getSortedNumeric(reader, f.field()),
              point -> LuceneLayout.meters(f.latitude(), f.longitude(), point),
              f.curve());
    };
  }

  private static Values decay(
      SortedNumericDocValues values, LongToDoubleFunction distance, Rescoring.Curve curve) {
    DoubleUnaryOperator height = curve.height();
    return doc -> {
      if (!values.advanceExact(doc)) {
        return 1;
      }
      double nearest = Double.POSITIVE_INFINITY;
      for (int i = values.docValueCount(); i > 0; i--) {
        nearest = Math.min(nearest, distance.applyAsDouble(values.nextValue()));
      }
      return height.applyAsDouble(nearest);
    };
  }

  @Override
  public boolean needsScores() {
    return true;
  }

  @Override
  public boolean isCacheable(LeafReaderContext leaf) {
    return false;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof RescoredValues that && rescoring.equals(that.rescoring);
  }

  @Override
  public int hashCode() {
    return rescoring.hashCode();
  }

  @Override
  public String toString() {
    return rescoring.toString();
  }
}
