package io.evenkeel.index.segment;

import java.lang.ref.SoftReference;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * Eight bytes for each term of a field, which rule most terms out of a fuzzy search unread. They
 * are worked out after the field's first such search, and all views of a delta share them. The
 * collector may take them back. Thread-safe.
 */
public final class TermLetters {
  /** A larger vocabulary would take too much of the heap. */
  public static final int MOST_TERMS = 1 << 21;

  /** A search notes so many new terms itself, in a tenth of a millisecond. */
  private static final int FEW_TERMS = 1024;

  private static final int AT_ONCE = Batch.CAPACITY / 2 & -Long.SIZE;

  /** Hears of a term that may be near. */
  public interface Visitor {
    /** Returns whether it wants the term's number. */
    boolean wants(int[] codePoints, int length);
  }

  /** A term's <em>head</em> has a class for each of its first code points. */
  private static final int HEAD_LENGTH = 6;

  private static final int CLASS_BITS = 5;

  /** The class of what lies past a term's end. */
  private static final int END = (1 << CLASS_BITS) - 1;

  /** For each term, its {@linkplain LetterVectors letters} and its head. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Table(int[] letters, int[] heads, int known) {}

  private static final Table EMPTY = new Table(new int[0], new int[0], 0);

  private final boolean byRank;

  private final SideWork building = new SideWork();

  // Written under this lock. An entry never changes once it is known.
  private volatile SoftReference<Table> table = new SoftReference<>(EMPTY);

  /** Terms go by number, or in byte order if the field never grows, which is quicker to read. */
  public TermLetters(boolean byRank) {
    this.byRank = byRank;
  }

  private Table table() {
    return Objects.requireNonNullElse(table.get(), EMPTY);
  }

  /** Whether {@link #find} is quick for a field of a segment. If not, it soon will be. */
  public boolean prepare(TermField field, Segment segment) {
    if (field.size() - table().known <= FEW_TERMS) {
      return true;
    }
    building.start(segment, () -> extend(field));
    return false;
  }

  /**
   * Shows the visitor at least the terms within so many edits, and passes on those it wants. {@code
   * near} is working memory for a {@link Batch}.
   */
  public void find(
      TermField field, int[] sought, int edits, Visitor visitor, IntConsumer numbers, int[] near) {
    Table all = table();
    if (all.known < field.size()) {
      all = extend(field);
    }
    int[] strangers = strangers(sought, edits);
    int own = LetterVectors.letters(sought, sought.length);

    var bytes = new BytesRefBuilder();
    var codePoints = new IntsRefBuilder();
    for (int from = 0; from < field.size(); from += AT_ONCE) {
      int count =
          LetterVectors.near(
              all.letters, from, Math.min(field.size(), from + AT_ONCE), own, edits, near);
      count = keepByHeads(all.heads, strangers, edits, near, count);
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

  /** For each place in a head, the classes that the sought text has nowhere near it. */
  private static int[] strangers(int[] sought, int edits) {
    int[] strangers = new int[HEAD_LENGTH];
    for (int place = 0; place < HEAD_LENGTH; place++) {
      strangers[place] = ~(1 << END);
      for (int i = Math.max(0, place - edits); i <= place + edits && i < sought.length; i++) {
        strangers[place] &= ~(1 << (sought[i] % END));
      }
    }
    return strangers;
  }

  /** Each stranger in a head takes an edit. */
  private static int keepByHeads(
      int[] heads, int[] strangers, int edits, int[] indexes, int count) {
    for (int i = 0; i < count; i++) {
      indexes[count + i] = heads[indexes[i]];
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int found = 0;
      for (int place = 0; place < HEAD_LENGTH; place++) {
        found += (strangers[place] >>> (indexes[count + i] >>> (CLASS_BITS * place))) & 1;
      }
      indexes[kept] = indexes[i];
      kept += (found - edits - 1) >>> 31;
    }
    return kept;
  }

  private static int head(int[] codePoints, int length) {
    int head = 0;
    for (int place = 0; place < HEAD_LENGTH; place++) {
      head |= (place < length ? codePoints[place] % END : END) << (CLASS_BITS * place);
    }
    return head;
  }

  private synchronized Table extend(TermField field) {
    Table before = table();
    int[] letters = ArrayUtil.grow(before.letters, field.size());
    int[] heads = ArrayUtil.grow(before.heads, field.size());
    var bytes = new BytesRefBuilder();
    var codePoints = new IntsRefBuilder();
    int known = before.known;
    for (; known < field.size(); known++) {
      codePoints.copyUTF8Bytes(term(field, known, bytes));
      letters[known] = LetterVectors.letters(codePoints.ints(), codePoints.length());
      heads[known] = head(codePoints.ints(), codePoints.length());
    }
    var after = new Table(letters, heads, known);
    table = new SoftReference<>(after);
    return after;
  }
}
