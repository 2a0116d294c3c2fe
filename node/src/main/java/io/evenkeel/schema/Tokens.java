package io.evenkeel.schema;

import io.evenkeel.schema.analysis.StandardTerms;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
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
    forEachPositioned(analyzer, text, (term, _) -> sink.accept(term));
  }

  /**
   * The same, with each token's position increment. Returns how many positions the analyzer left
   * empty after the last token.
   */
  public static int forEachPositioned(
      Analyzer analyzer, String text, ObjIntConsumer<BytesRef> sink) {
    if (StandardTerms.replaces(analyzer)) {
      var terms = new StandardTerms(text);
      for (BytesRef term = terms.next(); term != null; term = terms.next()) {
        sink.accept(term, 1);
      }
      return 0;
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
        sink.accept(bytes, increment.getPositionIncrement());
      }
      stream.end();
      return increment.getPositionIncrement();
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
