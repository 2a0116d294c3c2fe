package io.evenkeel.index.segment;

import io.evenkeel.query.result.FacetValue;
import io.evenkeel.runtime.HeapShare;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * What facets note about a field's keywords as they meet them, which takes one lookup for each.
 * Threads may race to note the same thing, and then note it twice. The notes of all fields share a
 * sixteenth of the heap, and are all forgotten when that is full.
 */
public final class KeywordNotes {
  private static final int LONGEST_KEPT = 256;
  private static final long MOST_BYTES = HeapShare.KEYWORD_NOTES.mostBytes();

  /** A field with more keywords gets no notes, since its empty arrays would fill half the room. */
  private static final long MOST_KEYWORDS = MOST_BYTES / 16;

  /** What a value takes besides its bytes, and its text of up to two bytes for each. */
  private static final int BYTES_PER_VALUE = 96;

  /** What an array takes besides its cells, with the objects that it keeps from the collector. */
  private static final int BYTES_PER_ARRAY = 512;

  private record Translation(@Nullable TermField into, int[] numbers) {}

  private record Comparison(KeywordNotes with, boolean alike) {}

  /** A search would wait too long for more keywords to be compared. */
  private static final int MOST_COMPARED = 1 << 14;

  private static final @Nullable FacetValue[] NO_VALUES = {};
  public static final AtomicLongArray NOTHING_SENT = new AtomicLongArray(0);
  private static final Translation NO_TRANSLATION = new Translation(null, new int[0]);

  /** The notes that have arrays. It guards itself, {@link #heldBytes} and changes of arrays. */
  private static final List<KeywordNotes> HOLDERS = new ArrayList<>();

  private static long heldBytes;

  private volatile @Nullable FacetValue[] values = NO_VALUES;
  private volatile AtomicLongArray sent = NOTHING_SENT;
  private volatile Translation translation = NO_TRANSLATION;
  private volatile @Nullable Comparison comparison;

  /** A keyword of the field that these notes are of. */
  public FacetValue value(TermField field, int number) {
    @Nullable FacetValue[] known = values;
    if (number >= known.length) {
      if (field.size() > MOST_KEYWORDS) {
        return read(field, number);
      }
      known = moreValues(field.size());
    }
    FacetValue value = known[number];
    if (value == null) {
      value = read(field, number);
      if (value.utf8().length <= LONGEST_KEPT) {
        known[number] = value;
        hold(BYTES_PER_VALUE + 3L * value.utf8().length);
      }
    }
    return value;
  }

  /** Room for an answer writer's notes on the keywords that it has sent. */
  public AtomicLongArray sent(TermField field) {
    if (sent.length() < field.size() && field.size() <= MOST_KEYWORDS / 2) {
      synchronized (HOLDERS) {
        int length = ArrayUtil.oversize(field.size(), Long.BYTES);
        holdArray(2 * length);
        sent = new AtomicLongArray(length);
      }
    }
    return sent;
  }

  /** A keyword, of which no note is made. */
  public static FacetValue read(TermField field, int number) {
    return new FacetValue(BytesRef.deepCopyOf(field.term(number, new BytesRefBuilder())).bytes);
  }

  /**
   * A keyword's number in another segment's field, which is numbered in order. If that lacks it,
   * the result is -1 minus the number of the next keyword that it has.
   */
  @SuppressWarnings("ReferenceEquality") // A translation is into one instance of a field.
  public int numberIn(TermField other, TermField field, int number) {
    Translation known = translation;
    if (known.into != other || number >= known.numbers.length) {
      if (field.size() > MOST_KEYWORDS) {
        return lookUp(other, field, number);
      }
      known = moreNumbers(other, known.into == other ? known : NO_TRANSLATION, field.size());
    }
    // The sign bit is flipped, so that 0 can stand for a keyword that has not been looked up.
    if (known.numbers[number] == 0) {
      known.numbers[number] = Integer.MIN_VALUE ^ lookUp(other, field, number);
    }
    return Integer.MIN_VALUE ^ known.numbers[number];
  }

  /**
   * The same for many, with each number plus one. It looks nothing up, and writes 0 for a keyword
   * that the other field lacks or that has not been asked about.
   */
  @SuppressWarnings("ReferenceEquality") // A translation is into one instance of a field.
  public void knownNumbersIn(TermField other, int[] numbersPlusOne, int count, int[] out) {
    Translation known = translation;
    int[] numbers = known.into == other ? known.numbers : NO_TRANSLATION.numbers;
    for (int i = 0; i < count; i++) {
      int number = numbersPlusOne[i] - 1;
      int noted = number >= 0 && number < numbers.length ? numbers[number] : 0;
      out[i] = ((noted ^ Integer.MIN_VALUE) + 1) & (noted >> 31);
    }
  }

  /** Whether the field has just the keywords of another, under the same numbers. */
  @SuppressWarnings("ReferenceEquality") // A comparison is with one instance of a field.
  public boolean isNumberedAs(TermField other, TermField field) {
    if (field.size() != other.size()
        || field.size() > MOST_COMPARED
        || !field.isNumberedInOrder()) {
      return false;
    }
    Comparison known = comparison;
    if (known == null || known.with != other.notes()) {
      known = new Comparison(other.notes(), spellAlike(field, other));
      comparison = known;
    }
    return known.alike;
  }

  private static boolean spellAlike(TermField field, TermField other) {
    var own = new BytesRefBuilder();
    var theirs = new BytesRefBuilder();
    for (int number = 0; number < field.size(); number++) {
      if (!field.term(number, own).bytesEquals(other.term(number, theirs))) {
        return false;
      }
    }
    return true;
  }

  private static int lookUp(TermField other, TermField field, int number) {
    BytesRef keyword = field.term(number, new BytesRefBuilder());
    int found = other.find(keyword);
    return found >= 0 ? found : -1 - other.ceiling(keyword, new BytesRefBuilder());
  }

  private @Nullable FacetValue[] moreValues(int keywords) {
    synchronized (HOLDERS) {
      if (values.length < keywords) {
        int length = Math.max(keywords, 2 * values.length);
        holdArray(length);
        values = Arrays.copyOf(values, length);
      }
      return values;
    }
  }

  private Translation moreNumbers(TermField other, Translation kept, int keywords) {
    synchronized (HOLDERS) {
      int length = Math.max(keywords, 2 * kept.numbers.length);
      holdArray(length);
      translation = new Translation(other, Arrays.copyOf(kept.numbers, length));
      return translation;
    }
  }

  private void holdArray(int length) {
    hold(BYTES_PER_ARRAY + 4L * length);
    HOLDERS.add(this);
  }

  private static void hold(long bytes) {
    synchronized (HOLDERS) {
      long before = heldBytes;
      heldBytes += bytes;
      if (heldBytes > MOST_BYTES) {
        for (KeywordNotes notes : HOLDERS) {
          notes.values = NO_VALUES;
          notes.sent = NOTHING_SENT;
          notes.translation = NO_TRANSLATION;
        }
        HOLDERS.clear();
        heldBytes = bytes;
      }
      HeapShare.KEYWORD_NOTES.add(heldBytes - before);
    }
  }
}
