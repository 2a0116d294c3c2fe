package io.evenkeel.schema.analysis;

import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import java.io.IOException;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.AnalyzerWrapper;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.shingle.FixedShingleFilter;

/** Any analyzer, followed by a filter that gives only runs of some number of its words. */
final class Shingles extends AnalyzerWrapper {
  record Of(Analyzer words, int size) {}

  /** Lucene's filter gives up on a graph with too many paths. */
  private static final class Limited extends TokenFilter {
    Limited(TokenStream shingles) {
      super(shingles);
    }

    @Override
    public boolean incrementToken() throws IOException {
      try {
        return input.incrementToken();
      } catch (IllegalStateException e) {
        throw new Budget.Exceeded(
            "a text has too many terms at a position for [search_as_you_type]: " + e.getMessage());
      }
    }
  }

  final Analyzer words;
  private final UnaryOperator<TokenStream> filter;

  Shingles(Of kind, AnalysisVersion version) {
    super(new Chain.WeakReuse());
    words = kind.words;
    filter =
        version.isAtLeast(AnalysisVersion.SHINGLES)
            ? in ->
                MeteredTokens.multiplied(
                    new Limited(new FixedShingleFilter(in, kind.size, " ", "")))
            : startingAtGaps(kind);
  }

  private static UnaryOperator<TokenStream> startingAtGaps(Of kind) {
    var settings =
        StrictJson.newObject()
            .put("type", "shingle")
            .put("min_shingle_size", kind.size)
            .put("max_shingle_size", kind.size)
            .put("output_unigrams", false)
            .put("filler_token", "");
    return TokenFilters.step(
            new Options(settings, "shingle", "illegal_argument_exception"), kind.words, true)
        .wrap();
  }

  @Override
  protected Analyzer getWrappedAnalyzer(String field) {
    return words;
  }

  @Override
  protected TokenStreamComponents wrapComponents(String field, TokenStreamComponents parts) {
    return new TokenStreamComponents(parts.getSource(), filter.apply(parts.getTokenStream()));
  }
}
