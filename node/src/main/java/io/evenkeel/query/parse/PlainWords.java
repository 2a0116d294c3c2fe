package io.evenkeel.query.parse;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.query.plan.Node.Phrase.Word;
import io.evenkeel.schema.analysis.StandardTerms;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionLengthAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * What an analyzer makes of a text, if that is one word after another, as it nearly always is.
 * Lucene's query builder, which synonyms need, gives the same words at three times the cost.
 *
 * @param words null if two of them share a position, or one spans several
 */
record PlainWords(Analyzer analyzer, @Nullable List<Word> words) {
  static PlainWords of(Analyzer analyzer, String text) {
    if (StandardTerms.replaces(analyzer)) {
      return new PlainWords(analyzer, read(new StandardTerms(text)));
    }
    try (TokenStream stream = analyzer.tokenStream("", text)) {
      return new PlainWords(analyzer, read(stream));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Word> read(StandardTerms terms) {
    List<Word> words = new ArrayList<>();
    for (BytesRef term; (term = terms.next()) != null; ) {
      words.add(new Word(new String(term.bytes, term.offset, term.length, UTF_8), words.size()));
    }
    return words;
  }

  private static @Nullable List<Word> read(TokenStream stream) throws IOException {
    TermToBytesRefAttribute term = stream.getAttribute(TermToBytesRefAttribute.class);
    var step = stream.addAttribute(PositionIncrementAttribute.class);
    var span = stream.addAttribute(PositionLengthAttribute.class);
    List<Word> words = new ArrayList<>();
    boolean plain = true;
    stream.reset();
    while (stream.incrementToken()) {
      plain &= step.getPositionIncrement() > 0 && span.getPositionLength() == 1;
      int position = words.isEmpty() ? 0 : words.getLast().position() + step.getPositionIncrement();
      words.add(new Word(term.getBytesRef().utf8ToString(), position));
    }
    stream.end();
    return plain ? words : null;
  }
}
