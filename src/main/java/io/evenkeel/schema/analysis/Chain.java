package io.evenkeel.schema.analysis;

import java.io.Reader;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.ngram.NGramTokenizer;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.analysis.util.CharTokenizer;
import org.jspecify.annotations.Nullable;

/** An analyzer made of parts. */
final class Chain extends Analyzer {
  /**
   * A token filter.
   *
   * @param normalizes whether it also suits keywords and prefixes
   * @param joinsWords whether what it makes of a token can depend on the tokens around it
   */
  record Step(UnaryOperator<TokenStream> wrap, boolean normalizes, boolean joinsWords) {
    Step(UnaryOperator<TokenStream> wrap, boolean normalizes) {
      this(wrap, normalizes, false);
    }
  }

  private final List<UnaryOperator<Reader>> charFilters;
  private final Supplier<Tokenizer> tokenizer;
  private final List<Step> steps;

  Chain(List<UnaryOperator<Reader>> charFilters, Supplier<Tokenizer> tokenizer, List<Step> steps) {
    this.charFilters = List.copyOf(charFilters);
    this.tokenizer = tokenizer;
    this.steps = List.copyOf(steps);
  }

  /** This chain without its character filters, or null if any other part looks across a space. */
  @Nullable Analyzer wordByWord() {
    var words = new Chain(List.of(), tokenizer, steps);
    Tokenizer source = tokenizer.get();
    boolean splits =
        source instanceof StandardTokenizer
            || source instanceof CharTokenizer
            || source instanceof JobsTokenizer;
    return splits && steps.stream().noneMatch(Step::joinsWords) ? words : null;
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
    TokenStream stream =
        source instanceof NGramTokenizer
            ? MeteredTokens.multiplied(source)
            : MeteredTokens.read(source);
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
