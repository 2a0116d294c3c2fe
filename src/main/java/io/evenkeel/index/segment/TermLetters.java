package io.evenkeel.index.segment;

import java.util.function.IntConsumer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * Four bytes for each term of a field, which rule most terms out of a fuzzy search unread. They are
 * worked out at the field's first such search, and all views of a delta share them. Thread-safe.
 */
public final class TermLetters {
  /** A larger vocabulary would take too much of the heap. */
  public static final int MOST_TERMS = 1 << 21;

  private static final int AT_ONCE = 4096;

  /** Hears of a term that may be near. */
  public interface Visitor {
    /** Returns whether it wants the term's number. */
    boolean wants(int[] codePoints, int length);
  }

  private final boolean byRank;

  // Guarded by this. An entry never changes once it is known.
  private int[] letters = {};
  private int known;

  /** Terms go by number, or in byte order if the field never grows, which is quicker to read. */
  public TermLetters(boolean byRank) {
    this.byRank = byRank;
  }

  /** Shows the visitor at least the terms within so many edits, and passes on those it wants. */
  public void find(TermField field, int[] sought, int edits, Visitor visitor, IntConsumer numbers) {
    int[] all = of(field);
    int own = LetterVectors.letters(sought, sought.length);
    int[] near = new int[Math.min(AT_ONCE, field.size())];
    var bytes = new BytesRefBuilder();
    var codePoints = new IntsRefBuilder();
    for (int from = 0; from < field.size(); from += AT_ONCE) {
      int count =
          LetterVectors.near(all, from, Math.min(field.size(), from + AT_ONCE), own, edits, near);
      for (int i = 0; i < count; i++) {
        codePoints.copyUTF8Bytes(term(field, near[i], bytes));
        if (visitor.wants(codePoints.ints(), codePoints.length())) {
          numbers.accept(byRank ? field.numberAt(near[i]) : near[i]);
        }
      }
    }
  }

  private BytesRef term(TermField field, int index, BytesRefBuilder buffer) {
    return byRank ? field.termAt(index, buffer) : field.term(index, buffer);
  }

  private synchronized int[] of(TermField field) {
    if (known < field.size()) {
      letters = ArrayUtil.grow(letters, field.size());
      var bytes = new BytesRefBuilder();
      var codePoints = new IntsRefBuilder();
      for (; known < field.size(); known++) {
        codePoints.copyUTF8Bytes(term(field, known, bytes));
        letters[known] = LetterVectors.letters(codePoints.ints(), codePoints.length());
      }
    }
    return letters;
  }
}
