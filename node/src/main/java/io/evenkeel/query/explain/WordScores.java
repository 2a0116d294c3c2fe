package io.evenkeel.query.explain;

import static org.apache.lucene.search.Explanation.match;

import io.evenkeel.query.plan.Bm25;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.TermStatistics;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongBiFunction;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.util.SmallFloat;

/** Takes the BM25 score of a term, a set of synonyms or a phrase apart. */
record WordScores(
    NodeText text, TermStatistics statistics, ToLongBiFunction<String, String> docFreqs) {
  /** A frequency or a boost that is worked back from floats is good to this many digits. */
  private static final MathContext SURE_DIGITS = new MathContext(5);

  private static final int LONGEST_EXACT_LENGTH = 39;

  /** Any other leaf gets its score and its text. */
  Explanation explain(Node leaf, float score, ListingFacts listing) {
    return switch (leaf) {
      case Node.Term n ->
          weighed(
              n,
              score,
              n.weight(),
              idf(n.field(), n.text()),
              tf(
                  new Node.Term(n.field(), n.text(), 1, n.averageLength()),
                  n.field(),
                  n.averageLength(),
                  listing));
      case Node.Synonyms n -> {
        String commonest =
            Collections.max(
                n.texts(), Comparator.comparingLong(term -> docFreqs.applyAsLong(n.field(), term)));
        yield weighed(
            n,
            score,
            n.weight(),
            idf(n.field(), commonest),
            tf(
                new Node.Synonyms(n.field(), n.texts(), 1, n.averageLength()),
                n.field(),
                n.averageLength(),
                listing));
      }
      case Node.Phrase n ->
          weighed(
              n,
              score,
              n.weight(),
              idf(n),
              tf(
                  new Node.Phrase(n.field(), n.words(), n.slop(), 1, n.averageLength()),
                  n.field(),
                  n.averageLength(),
                  listing));
      default -> match(score, text.of(leaf));
    };
  }

  private Explanation weighed(
      Node leaf, float score, float weight, Explanation idf, Explanation tf) {
    float boost = sure(weight / idf.getValue().doubleValue());
    return match(
        score,
        "weight(" + text.of(leaf) + " in 0) [PerFieldSimilarity], result of:",
        match(
            score,
            "score(freq=" + tf.getDetails()[0].getValue() + "), computed as boost * idf * tf from:",
            boost == 1 ? List.of(idf, tf) : List.of(match(boost, "boost"), idf, tf)));
  }

  private Explanation idf(Node.Phrase phrase) {
    List<Explanation> each =
        phrase.words().stream().map(word -> idf(phrase.field(), word.text())).toList();
    return match(
        (float) each.stream().mapToDouble(idf -> idf.getValue().doubleValue()).sum(),
        "idf, sum of:",
        each);
  }

  private Explanation idf(String field, String term) {
    long all = statistics.docCount(field);
    long having = Math.min(all, docFreqs.applyAsLong(field, term));
    return match(
        Bm25.idf(having, all),
        "idf, computed as log(1 + (N - n + 0.5) / (n + 0.5)) from:",
        match(having, "n, number of documents containing term"),
        match(all, "N, total number of documents with field"));
  }

  /** With a weight of 1, a leaf's score is its {@code tf}, which gives away its frequency. */
  private static Explanation tf(
      Node unweighted, String field, float averageLength, ListingFacts listing) {
    float tf = listing.score(unweighted);
    int length = listing.length(field);
    float frequency =
        sure(tf / (1.0 - tf) / Bm25.lengthFactor(SmallFloat.intToByte4(length), averageLength));
    String name =
        switch (unweighted) {
          case Node.Phrase _ -> "phraseFreq=" + frequency;
          case Node.Synonyms _ -> "termFreq=" + frequency;
          default -> "freq, occurrences of term within document";
        };
    return match(
        tf,
        "tf, computed as freq / (freq + k1 * (1 - b + b * dl / avgdl)) from:",
        match(frequency, name),
        match(Bm25.K1, "k1, term saturation parameter"),
        match(Bm25.B, "b, length normalization parameter"),
        match(
            (float) length,
            "dl, length of field" + (length > LONGEST_EXACT_LENGTH ? " (approximate)" : "")),
        match(averageLength, "avgdl, average length of field"));
  }

  private static float sure(double value) {
    return new BigDecimal(value, SURE_DIGITS).floatValue();
  }
}
