package io.evenkeel.query.render;

import io.evenkeel.query.render.HighlightSpans.Mark;
import java.text.BreakIterator;
import java.util.ArrayList;
import java.util.List;

/** Cuts a text into passages around its matches: whole sentences where they fit, else words. */
final class Passages {
  /** The size that leaves each value whole. */
  static final int WHOLE = -1;

  /** A stretch of the joined values, and the marks that start in it. */
  record Passage(int start, int end, List<Mark> marks) {}

  private final Breaks breaks;

  private final int size;

  // The run of sentences that the last passage was cut from, and where that passage ended.
  private int runEnd;
  private int lastEnd;

  private Passages(String text, int size) {
    this.size = size;
    breaks = new Breaks(text);
  }

  /**
   * Passages of about {@code size} characters, or single sentences for 0. None spans two values.
   */
  static List<Passage> split(List<String> values, List<Mark> marks, int size) {
    List<Passage> passages = new ArrayList<>();
    int next = 0;
    int base = 0;
    for (String value : values) {
      Passages cutter = null;
      while (next < marks.size() && marks.get(next).start() < base + value.length()) {
        int start = 0;
        int end = value.length();
        if (size != WHOLE) {
          cutter = cutter == null ? new Passages(value, size) : cutter;
          start = cutter.cutAround(marks.get(next).start() - base);
          end = cutter.lastEnd;
        }
        int first = next++;
        while (next < marks.size() && marks.get(next).start() < base + end) {
          next++;
        }
        passages.add(new Passage(base + start, base + end, marks.subList(first, next)));
      }
      base += value.length() + 1;
    }
    return passages;
  }

  /** The text's first {@code size} characters, and the rest of the word that they end in. */
  static String start(String text, int size) {
    return size >= text.length() ? text : text.substring(0, new Breaks(text).wordAfter(size));
  }

  /** Returns where the passage starts, and leaves its end in {@code lastEnd}. */
  private int cutAround(int match) {
    int inside = match + 1;
    int start = lastEnd;
    if (inside >= runEnd) {
      start = breaks.sentenceStart(match);
      runEnd = breaks.sentenceEnd(match);
      for (int next = breaks.nextSentenceEnd();
          next != BreakIterator.DONE && next - start <= size;
          next = breaks.nextSentenceEnd()) {
        runEnd = next;
      }
    }
    lastEnd = runEnd;
    if (size > 0 && runEnd - start > size) {
      if (inside - size > start) {
        start = Math.max(start, breaks.wordBefore(inside - size));
      }
      int wanted = Math.max(inside, start + size);
      lastEnd = wanted < runEnd ? Math.min(runEnd, breaks.wordAfter(wanted)) : runEnd;
    }
    return start;
  }
}
