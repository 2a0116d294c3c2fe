package io.evenkeel.query.render;

import java.text.BreakIterator;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.lucene.search.uhighlight.Passage;

/** Cuts a text into passages around its matches: whole sentences where they fit, else words. */
final class Passages {
  private final BreakIterator sentences = BreakIterator.getSentenceInstance(Locale.ROOT);
  private final BreakIterator words = BreakIterator.getWordInstance(Locale.ROOT);
  private final int size;

  // The run of sentences that the last passage was cut from, and where that passage ended.
  private int runEnd;
  private int lastEnd;

  private Passages(String text, int size) {
    this.size = size;
    sentences.setText(text);
    words.setText(text);
  }

  /** Passages of about {@code size} characters: single sentences for 0, the whole text for -1. */
  static List<Passage> split(String text, Passage matches, int size) {
    List<Passage> passages = new ArrayList<>();
    Passages cutter = null;
    for (int i = 0; i < matches.getNumMatches(); i++) {
      int start = matches.getMatchStarts()[i];
      int end = Math.min(text.length(), matches.getMatchEnds()[i]);
      if (start >= end) {
        continue;
      }
      if (passages.isEmpty() || start >= passages.getLast().getEndOffset()) {
        cutter = cutter == null ? new Passages(text, size) : cutter;
        passages.add(size < 0 ? passage(0, text.length()) : cutter.around(start));
      }
      passages
          .getLast()
          .addMatch(start, end, matches.getMatchTerms()[i], matches.getMatchTermFreqsInDoc()[i]);
    }
    return passages;
  }

  /** The text's first {@code size} characters, and the rest of the word that they end in. */
  static String start(String text, int size) {
    return size >= text.length()
        ? text
        : text.substring(0, new Passages(text, size).words.following(size));
  }

  private Passage around(int match) {
    int inside = match + 1;
    int start = lastEnd;
    if (inside >= runEnd) {
      start = sentences.preceding(inside);
      runEnd = sentences.following(match);
      for (int next = sentences.next();
          next != BreakIterator.DONE && next - start <= size;
          next = sentences.next()) {
        runEnd = next;
      }
    }
    lastEnd = runEnd;
    if (size > 0 && runEnd - start > size) {
      if (inside - size > start) {
        start = Math.max(start, words.preceding(inside - size));
      }
      int wanted = Math.max(inside, start + size);
      lastEnd = wanted < runEnd ? Math.min(runEnd, words.following(wanted)) : runEnd;
    }
    return passage(start, lastEnd);
  }

  private static Passage passage(int start, int end) {
    var passage = new Passage();
    passage.setStartOffset(start);
    passage.setEndOffset(end);
    return passage;
  }
}
