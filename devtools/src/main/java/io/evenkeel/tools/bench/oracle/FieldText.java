package io.evenkeel.tools.bench.oracle;

import io.evenkeel.tools.corpus.Search.Match;
import io.evenkeel.tools.corpus.Search.Text;
import java.util.Arrays;

/** One text field of one listing, searched by reading it through. */
final class FieldText {
  private final int[] words;

  /** A bit for each word's rank modulo 4,096, which spares most of the reading. */
  private final long[] hints = new long[64];

  FieldText(int[] words) {
    this.words = words;
    for (int word : words) {
      hints[word >> 6 & 63] |= 1L << word;
    }
  }

  int length() {
    return words.length;
  }

  boolean matches(Text text) {
    if (text.match() == Match.PHRASE) {
      return countPhrase(text.words()) > 0;
    }
    boolean any = text.match() == Match.ANY;
    for (int word : text.words()) {
      if ((indexOf(word, 0) >= 0) == any) {
        return any;
      }
    }
    return !any;
  }

  int countPhrase(int... phrase) {
    int count = 0;
    for (int at = indexOf(phrase[0], 0); at >= 0; at = indexOf(phrase[0], at + 1)) {
      int end = Math.min(words.length, at + phrase.length);
      count += Arrays.equals(words, at, end, phrase, 0, phrase.length) ? 1 : 0;
    }
    return count;
  }

  private int indexOf(int word, int from) {
    if ((hints[word >> 6 & 63] & 1L << word) != 0) {
      for (int at = from; at < words.length; at++) {
        if (words[at] == word) {
          return at;
        }
      }
    }
    return -1;
  }
}
