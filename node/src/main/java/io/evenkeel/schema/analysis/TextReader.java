package io.evenkeel.schema.analysis;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.io.IOException;
import java.io.Reader;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.AnalyzerWrapper;
import org.apache.lucene.analysis.CharFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.cjk.CJKAnalyzer;
import org.apache.lucene.analysis.core.KeywordAnalyzer;
import org.apache.lucene.analysis.th.ThaiAnalyzer;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Gives the terms that an analyzer makes of a text, with their places, by the quickest way that the
 * analyzer allows. Thread-safe.
 */
public final class TextReader {
  /** Takes one term, which it must not keep or change. */
  @FunctionalInterface
  public interface Sink {
    /** Positions count from 0, and {@code start} and {@code end} are chars of the text. */
    void accept(BytesRef term, int position, int start, int end);
  }

  private static final LoadingCache<Analyzer, TextReader> READERS =
      Caffeine.newBuilder().maximumSize(8).executor(Runnable::run).build(TextReader::new);

  private final Analyzer analyzer;
  private final @Nullable KnownWords words;

  private TextReader(Analyzer analyzer) {
    this.analyzer = analyzer;
    Analyzer ofWords = StandardTerms.replaces(analyzer) ? null : wordByWord(analyzer);
    words = ofWords == null ? null : new KnownWords(ofWords);
  }

  public static TextReader of(Analyzer analyzer) {
    return READERS.get(analyzer);
  }

  /** What analyses a filtered text's words one by one, or null if they depend on each other. */
  private static @Nullable Analyzer wordByWord(Analyzer analyzer) {
    return switch (analyzer) {
      case Chain chain -> chain.wordByWord();
      case KeywordAnalyzer _, AnalyzerWrapper _, CJKAnalyzer _, ThaiAnalyzer _ -> null;
      default -> analyzer; // Lucene's analyzers for languages, and those that only split.
    };
  }

  /** Reads a text, and returns how many positions it takes. */
  public int read(String text, Sink sink) throws IOException {
    if (StandardTerms.replaces(analyzer)) {
      var terms = new StandardTerms(text);
      int position = 0;
      for (BytesRef term = terms.next(); term != null; term = terms.next()) {
        sink.accept(term, position++, terms.startChar(), terms.endChar());
      }
      return position;
    } else if (words == null) {
      return analyze(analyzer, text, sink);
    } else if (analyzer instanceof Chain chain
        && chain.initReader("", Reader.of(text)) instanceof CharFilter filtered) {
      return words.read(
          Markup.read(filtered),
          (term, position, start, end) ->
              sink.accept(
                  term, position, filtered.correctOffset(start), filtered.correctOffset(end)));
    }
    return words.read(text, sink);
  }

  /** The slow way, which the others must equal. */
  static int analyze(Analyzer analyzer, String text, Sink sink) throws IOException {
    try (TokenStream stream = analyzer.tokenStream("", text)) {
      var term = stream.getAttribute(TermToBytesRefAttribute.class);
      var offsets = stream.addAttribute(OffsetAttribute.class);
      var increment = stream.addAttribute(PositionIncrementAttribute.class);
      int position = -1;
      stream.reset();
      while (stream.incrementToken()) {
        position += increment.getPositionIncrement();
        sink.accept(term.getBytesRef(), position, offsets.startOffset(), offsets.endOffset());
      }
      stream.end();
      return position + 1 + increment.getPositionIncrement();
    }
  }
}
