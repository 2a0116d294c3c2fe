package io.evenkeel.schema;

import io.evenkeel.schema.analysis.StandardTerms;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.BytesRef;

/** Runs an analyzer over a string. */
public final class Tokens {
  private Tokens() {}

  /**
   * Passes each term to the sink, which must not keep it. Throws {@link IllegalArgumentException}
   * for any token that Lucene would refuse to index.
   */
  public static void forEach(Analyzer analyzer, String text, Consumer<BytesRef> sink) {
    if (StandardTerms.replaces(analyzer)) {
      var terms = new StandardTerms(text);
      for (BytesRef term = terms.next(); term != null; term = terms.next()) {
        sink.accept(term);
      }
      return;
    }
    try (TokenStream stream = analyzer.tokenStream("", text)) {
      var term = stream.getAttribute(TermToBytesRefAttribute.class);
      OffsetAttribute offsets = stream.addAttribute(OffsetAttribute.class);
      var increment = stream.addAttribute(PositionIncrementAttribute.class);
      stream.reset();
      int lastStart = -1;
      while (stream.incrementToken()) {
        if (offsets.startOffset() < lastStart
            || (lastStart < 0 && increment.getPositionIncrement() == 0)) {
          throw new IllegalArgumentException(
              "the analyzer's tokens go backwards at [" + term + "]");
        }
        lastStart = offsets.startOffset();
        BytesRef bytes = term.getBytesRef();
        checkLength(bytes.length);
        sink.accept(bytes);
      }
      stream.end();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void checkLength(int bytes) {
    if (bytes > IndexWriter.MAX_TERM_LENGTH) {
      throw new IllegalArgumentException(
          "it has an immense term, longer than " + IndexWriter.MAX_TERM_LENGTH + " bytes");
    }
  }
}
