package io.evenkeel.query.render;

import io.evenkeel.schema.analysis.Budget;
import io.evenkeel.schema.analysis.TextReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.BytesRef;

/** Finds what to mark in one field of one listing, in a single pass over its terms. */
final class HighlightSpans {
  /** A stretch of the text that is the {@link Sought} word of that number. */
  record Mark(int start, int end, int word, int position) {}

  /** A mark, and its places in the lists. A term has one for each pattern that fits it. */
  private static final int MARK_BYTES = 48;

  private final Sought sought;
  private final List<Mark> found = new ArrayList<>();
  private final IntArrayList words = new IntArrayList();
  // Where the value being read lies among the joined values.
  private int position;
  private int base;
  private int end;

  private HighlightSpans(Sought sought) {
    this.sought = sought;
  }

  /** The marks by start, as if the values were joined with one character between each two. */
  static List<Mark> in(List<String> values, TextReader reader, int gap, Sought sought)
      throws IOException {
    if (sought.wordCount() == 0) {
      return List.of();
    }
    var marks = new HighlightSpans(sought);
    for (String value : values) {
      marks.end = marks.base + value.length();
      marks.position += reader.read(value, marks::offer) + gap;

      marks.base += value.length() + 1;
    }
    return marks.kept();
  }

  private void offer(BytesRef term, int place, int from, int to) {
    words.elementsCount = 0;
    sought.wordsOf(term, words);
    for (int i = 0; i < words.size() && base + from < Math.min(end, base + to); i++) {
      Budget.current().make(MARK_BYTES);
      found.add(new Mark(base + from, Math.min(end, base + to), words.get(i), position + place));
    }
  }

  private List<Mark> kept() {
    var inPhrase = new BitSet();
    sought.phrases().forEach(phrase -> findPhrase(phrase, inPhrase));
    List<Mark> kept = new ArrayList<>();
    for (int i = 0; i < found.size(); i++) {
      if (inPhrase.get(i) || sought.standsAlone(found.get(i).word())) {
        kept.add(found.get(i));
      }
    }
    kept.sort(Comparator.comparingInt(Mark::start));
    return kept;
  }

  /**
   * Sets the bits of the marks that make up the phrase. Each slot has a cursor that only moves on,
   * as in the span queries that OpenSearch highlights with.
   */
  private void findPhrase(Sought.Phrase phrase, BitSet inPhrase) {
    int[] cursors = new int[phrase.slots().size()];
    Arrays.setAll(cursors, slot -> next(phrase, slot, 0));
    while (true) {
      int first = 0;
      int lastPosition = 0;
      for (int slot = 0; slot < cursors.length; slot++) {
        while (phrase.inOrder()
            && slot > 0
            && cursors[slot] < found.size()
            && positionOf(cursors[slot]) <= lastPosition) {
          cursors[slot] = next(phrase, slot, cursors[slot] + 1);
        }
        if (cursors[slot] == found.size()) {
          return;
        }
        first = positionOf(cursors[slot]) < positionOf(cursors[first]) ? slot : first;
        lastPosition = Math.max(lastPosition, positionOf(cursors[slot]));
      }
      if (lastPosition - positionOf(cursors[first]) + 1 - cursors.length <= phrase.slop()) {
        Arrays.stream(cursors).forEach(inPhrase::set);
      }
      cursors[first] = next(phrase, first, cursors[first] + 1);
    }
  }

  /** The first mark from that one on that fits the slot, or the number of marks. */
  private int next(Sought.Phrase phrase, int slot, int from) {
    List<Integer> fitting = phrase.slots().get(slot);
    int index = from;
    while (index < found.size() && !fitting.contains(found.get(index).word())) {
      index++;
    }
    return index;
  }

  private int positionOf(int mark) {
    return found.get(mark).position();
  }
}
