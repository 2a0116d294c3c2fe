package io.evenkeel.schema.analysis;

import java.io.Reader;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;

/** An analyzer made of parts. */
final class Chain extends Analyzer {
  /** A token filter. {@code normalizes} marks those that also suit keywords and prefixes. */
  record Step(UnaryOperator<TokenStream> wrap, boolean normalizes) {}

  private final List<UnaryOperator<Reader>> charFilters;
  private final Supplier<Tokenizer> tokenizer;
  private final List<Step> steps;

  Chain(List<UnaryOperator<Reader>> charFilters, Supplier<Tokenizer> tokenizer, List<Step> steps) {
    this.charFilters = List.copyOf(charFilters);
    this.tokenizer = tokenizer;
    this.steps = List.copyOf(steps);
  }

  @Override
  protected Reader initReader(String field, Reader reader) {
    Reader filtered = reader;
    for (UnaryOperator<Reader> filter : charFilters) {
      filtered = filter.apply(filtered);
    }
    return filtered;
  }

  @Override
  protected TokenStreamComponents createComponents(String field) {
    Tokenizer source = tokenizer.get();
    TokenStream stream = source;
    for (Step step : steps) {
      stream = step.wrap().apply(stream);
    }
    return new TokenStreamComponents(source, stream);
  }

  @Override
  protected TokenStream normalize(String field, TokenStream in) {
    TokenStream stream = in;
    for (Step step : steps) {
      stream = step.normalizes() ? step.wrap().apply(stream) : stream;
    }
    return stream;
  }
}
