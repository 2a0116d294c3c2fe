package io.evenkeel.schema.analysis;

import java.io.IOException;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.compound.DictionaryCompoundWordTokenFilter;

/**
 * Lucene's filter, which holds all the parts of a word before it gives the first. This one charges
 * the {@link Budget} for the most that it holds at once, as it finds them.
 */
final class Decompounder extends DictionaryCompoundWordTokenFilter {
  /** No real word has more. */
  private static final int FREE_PARTS = 64;

  private static final int PART_BYTES = 112;

  /** Tells of each word that is found, which is the only sign that the filter gives meanwhile. */
  private static final class WatchedWords extends CharArraySet {
    private final CharArraySet words;
    private Runnable onFound = () -> {};

    WatchedWords(CharArraySet words) {
      super(0, false);
      this.words = words;
    }

    @Override
    public boolean contains(char[] text, int offset, int length) {
      boolean found = words.contains(text, offset, length);
      if (found) {
        onFound.run();
      }
      return found;
    }
  }

  private int paidParts = FREE_PARTS;

  @SuppressWarnings("deprecation") // Only this constructor has OpenSearch's "only_longest_match".
  Decompounder(
      TokenStream in, CharArraySet words, int shortestWord, int min, int max, boolean longest) {
    var watched = new WatchedWords(words);
    super(in, watched, shortestWord, min, max, longest, false);
    watched.onFound = this::payForPart;
  }

  private void payForPart() {
    if (tokens.size() >= paidParts) {
      paidParts++;
      Budget.current().make((long) PART_BYTES + maxSubwordSize);
    }
  }

  @Override
  public void close() throws IOException {
    tokens.clear();
    paidParts = FREE_PARTS;
    super.close();
  }
}
