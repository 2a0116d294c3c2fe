package io.evenkeel.schema.analysis;

import java.io.Reader;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.function.Predicate;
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
   * @param onPartialWords its form for prefixes, patterns, bounds and fuzzy words
   * @param onSynonymRules its form for the rules of a later synonym filter
   * @param suitsKeywords whether a normalizer may have it
   * @param joinsWords whether what it makes of a token can depend on the tokens around it
   */
  record Step(
      UnaryOperator<TokenStream> wrap,
      UnaryOperator<TokenStream> onPartialWords,
      UnaryOperator<TokenStream> onSynonymRules,
      boolean suitsKeywords,
      boolean joinsWords) {
    /** The form of a filter that is left out. */
    static final UnaryOperator<TokenStream> SKIP = UnaryOperator.identity();

    /** One that respells any text, whether it is a whole word or not. */
    static Step ofSpelling(UnaryOperator<TokenStream> wrap) {
      return new Step(wrap, wrap, wrap, true, false);
    }

    /** One that needs whole words. */
    static Step ofWords(UnaryOperator<TokenStream> wrap) {
      return new Step(wrap, SKIP, wrap, false, false);
    }

    /** One that needs the words around each word too. */
    static Step ofSequences(UnaryOperator<TokenStream> wrap) {
      return new Step(wrap, SKIP, wrap, false, true);
    }
  }

  /** A character filter. */
  record CharStep(UnaryOperator<Reader> wrap, boolean onPartialWords) {}

  /**
   * Each filter's buffers grow to fit the longest word that it has met, and no budget counts them
   * afterwards. Lucene would keep them for every thread, even one that has ended.
   */
  static final class WeakReuse extends ReuseStrategy {
    @Override
    public @Nullable TokenStreamComponents getReusableComponents(Analyzer analyzer, String field) {
      return getStoredValue(analyzer) instanceof WeakReference<?> kept
          ? (TokenStreamComponents) kept.get()
          : null;
    }

    @Override
    public void setReusableComponents(
        Analyzer analyzer, String field, TokenStreamComponents components) {
      setStoredValue(analyzer, new WeakReference<>(components));
    }
  }

  private final List<CharStep> charFilters;
  private final Supplier<Tokenizer> tokenizer;
  private final List<Step> steps;

  Chain(List<CharStep> charFilters, Supplier<Tokenizer> tokenizer, List<Step> steps) {
    super(new WeakReuse());
    this.charFilters = List.copyOf(charFilters);
    this.tokenizer = tokenizer;
    this.steps = List.copyOf(steps);
  }

  /** This chain as it reads the rules of a synonym filter that follows it. */
  Analyzer forSynonymRules() {
    return new Chain(
        charFilters,
        tokenizer,
        steps.stream().map(Step::onSynonymRules).map(Step::ofSequences).toList());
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
    return filtered(reader, _ -> true);
  }

  @Override
  protected Reader initReaderForNormalization(String field, Reader reader) {
    return filtered(reader, CharStep::onPartialWords);
  }

  private Reader filtered(Reader reader, Predicate<CharStep> applies) {
    Reader filtered = reader;
    for (CharStep filter : charFilters) {
      filtered = applies.test(filter) ? filter.wrap().apply(filtered) : filtered;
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
      stream = step.onPartialWords().apply(stream);
    }
    return stream;
  }
}
