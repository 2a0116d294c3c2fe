package io.evenkeel.schema.analysis;

import io.evenkeel.schema.json.Options;
import io.evenkeel.schema.json.StrictJson;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.AnalyzerWrapper;

/** Any analyzer, followed by a {@code shingle} filter of one size. */
final class Shingles extends AnalyzerWrapper {
  record Of(Analyzer words, int size) {}

  private final Analyzer words;
  private final Chain.Step filter;

  Shingles(Of kind) {
    super(new Chain.WeakReuse());
    words = kind.words;
    var settings =
        StrictJson.newObject()
            .put("type", "shingle")
            .put("min_shingle_size", kind.size)
            .put("max_shingle_size", kind.size)
            .put("output_unigrams", false)
            .put("filler_token", "");
    filter =
        TokenFilters.step(
            new Options(settings, "shingle", "illegal_argument_exception"), words, true);
  }

  @Override
  protected Analyzer getWrappedAnalyzer(String field) {
    return words;
  }

  @Override
  protected TokenStreamComponents wrapComponents(String field, TokenStreamComponents parts) {
    return new TokenStreamComponents(
        parts.getSource(), filter.wrap().apply(parts.getTokenStream()));
  }
}
