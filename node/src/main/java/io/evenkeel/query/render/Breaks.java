package io.evenkeel.query.render;

import java.text.BreakIterator;
import java.text.StringCharacterIterator;
import java.util.Arrays;
import java.util.Locale;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Answers as the JDK's sentence and word iterators would over a whole text, which is what
 * OpenSearch cuts fragments with. They read a character at a time from far back, so each is shown
 * only what can matter to it. For one thread.
 */
final class Breaks {
  private static final String FOREIGN_STOPS = "。！？．।॥\u2029";

  private final String text;
  private final BreakIterator sentences = BreakIterator.getSentenceInstance(Locale.ROOT);
  private @Nullable BreakIterator words;

  /**
   * The sentence iterator reads an outline of the text. Only a stop can end a sentence, and whether
   * it does is settled between the letters on either side. So one letter stands for all that lies
   * further from any stop. This is where each character of the outline, and its end, are in the
   * text.
   */
  private final IntArrayList origins = new IntArrayList(128);

  Breaks(String text) {
    this.text = text;
    var outline = new StringBuilder(128);
    int at = 0;
    while (at < text.length()) {
      if (isCased(at)) {
        int last = nextStop(at) - 1;
        while (!isCased(last)) {
          last--;
        }
        if (last > at + 1) {
          outline.append(text.charAt(at)).append('a');
          origins.add(at, at + 1);
          at = last;
        }
      }
      outline.append(text.charAt(at));
      origins.add(at++);
    }
    origins.add(text.length());
    sentences.setText(outline.toString());
  }

  private int nextStop(int from) {
    for (int at = from; at < text.length(); at++) {
      char c = text.charAt(at);
      if (c == '.' || c == '!' || c == '?' || (c >= '।' && FOREIGN_STOPS.indexOf(c) >= 0)) {
        return at;
      }
    }
    return text.length();
  }

  private boolean isCased(int at) {
    int type = Character.getType(text.charAt(at));
    return type == Character.LOWERCASE_LETTER || type == Character.UPPERCASE_LETTER;
  }

  /** Where the sentence starts that holds that character. */
  int sentenceStart(int at) {
    return origins.get(sentences.preceding(inOutline(at) + 1));
  }

  /** Where the sentence ends that holds that character. */
  int sentenceEnd(int at) {
    return origins.get(sentences.following(inOutline(at)));
  }

  /** Where the sentence after the last one asked for ends, or {@link BreakIterator#DONE}. */
  int nextSentenceEnd() {
    int next = sentences.next();
    return next == BreakIterator.DONE ? next : origins.get(next);
  }

  private int inOutline(int at) {
    int found = Arrays.binarySearch(origins.buffer, 0, origins.size(), at);
    return found >= 0 ? found : -found - 2;
  }

  /** The last word boundary before that place, which is not the text's start. */
  int wordBefore(int at) {
    return wordsAround(at - 1).preceding(at);
  }

  /** The first word boundary after that place, which is not the text's end. */
  int wordAfter(int at) {
    return wordsAround(at).following(at);
  }

  /** A letter after a space always starts a word, so the iterator need not see past one. */
  private BreakIterator wordsAround(int at) {
    int start = at;
    while (start > 0 && !startsAWord(start)) {
      start--;
    }
    int end = at + 1;
    while (end < text.length() && !startsAWord(end)) {
      end++;
    }
    words = words == null ? BreakIterator.getWordInstance(Locale.ROOT) : words;
    words.setText(new StringCharacterIterator(text, start, end, start));
    return words;
  }

  private boolean startsAWord(int at) {
    return text.charAt(at - 1) == ' ' && Character.isLetter(text.charAt(at));
  }
}
