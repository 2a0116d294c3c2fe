package io.evenkeel.index.segment;

import com.carrotsearch.hppc.IntArrayList;
import io.evenkeel.wire.Hashes;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/**
 * A text or keyword field of one segment. It can be read both ways: from a term to its listings,
 * and from a listing to its terms. Terms are numbered from 0, in an order of the segment's own.
 */
public abstract class TermField {
  public static final int NO_TERM = -1;

  /** The longest chain of cache misses that {@link #expect} follows. */
  public static final int LOOKUP_LINKS = 2;

  /**
   * What the slots of a field add up to, dead ones included.
   *
   * @param listings how many have a term
   * @param tokens the sum of all terms' frequencies
   */
  public record Totals(int listings, long tokens) {}

  /** The entry of {@link #tokens} that says how far the next term is from the one before. */
  public static int gap(int increment) {
    return -1 - increment;
  }

  /** The inverse of {@link #gap}. */
  public static int increment(int gap) {
    return -1 - gap;
  }

  public abstract boolean isText();

  /** The number of distinct terms. */
  public abstract int size();

  /** No slot from this one on has the field. */
  public abstract int slots();

  public abstract Totals totals();

  /** The number of a term whose {@code Hashes.of} is given, or {@link #NO_TERM}. */
  public abstract int find(BytesRef term, long hash);

  public final int find(BytesRef term) {
    return find(term, Hashes.of(term.bytes, term.offset, term.length));
  }

  /** Lists what a lookup of that hash reads at one link of its chain. */
  public abstract void expect(long hash, int link, Lines lines);

  /** Returns the term's bytes, which are valid until the buffer is used again. */
  public abstract BytesRef term(int number, BytesRefBuilder buffer);

  /** The number of the term that has this place in byte order. */
  public abstract int numberAt(int rank);

  /** Whether each term's number is its place in byte order. */
  public abstract boolean isNumberedInOrder();

  /** The term that has this place in byte order, as {@link #term}. It is quick in sequence. */
  public BytesRef termAt(int rank, BytesRefBuilder buffer) {
    return term(numberAt(rank), buffer);
  }

  /** Passes on the number of each term that a test accepts, in whatever order is quickest. */
  public void findAll(Predicate<BytesRef> test, IntConsumer numbers) {
    var buffer = new BytesRefBuilder();
    for (int rank = 0; rank < size(); rank++) {
      if (test.test(termAt(rank, buffer))) {
        numbers.accept(numberAt(rank));
      }
    }
  }

  /** The length of all the distinct terms together. */
  public abstract long termBytes();

  /** How many slots have the term. */
  public abstract int listings(int number);

  /** The same for every term, in a new array. */
  public int[] listings() {
    int[] counts = new int[size()];
    Arrays.setAll(counts, this::listings);
    return counts;
  }

  public abstract Postings postings(int number, Postings.Buffer buffer);

  /** Those of a term whose {@code Hashes.of} is given. */
  public abstract @Nullable Postings postings(BytesRef term, long hash, Postings.Buffer buffer);

  public final @Nullable Postings postings(BytesRef term, Postings.Buffer buffer) {
    return postings(term, Hashes.of(term.bytes, term.offset, term.length), buffer);
  }

  /** The slots that have a value, even an empty text. */
  public abstract Postings present(Postings.Buffer buffer);

  /**
   * A slot's term numbers, valid until the buffer is used again. Keywords are distinct. Text is in
   * order, with a negative {@link #gap} before any term that does not come one position after the
   * last, and a text without terms is a lone gap.
   */
  public abstract IntsRef tokens(int slot, TokenBuffer buffer);

  /** Lucene's one-byte form of the length of a slot's text. For keywords it is 1. */
  public abstract byte norm(int slot);

  /** The average length for which {@link Postings#peak} was worked out. */
  public abstract float averageLength();

  /** Whether {@link #keywords} gives exactly one number for each slot. */
  public boolean isColumn() {
    return false;
  }

  /** Each keyword of some slots, as its number plus one. There may be zeros among them. */
  public abstract IntsRef keywords(int[] slots, int from, int to, TokenBuffer buffer);

  /**
   * As {@link #keywords}, for a set's slots in one run, in a time that hardly grows with how many
   * each word has. It is null if the field or the processor cannot do that.
   */
  public @Nullable IntsRef keywordsByWord(Slots set, int run, TokenBuffer buffer) {
    return null;
  }

  /** The same object for every view of a delta's field. */
  public abstract KeywordNotes notes();

  /** What the field has to find phrases faster than by reading {@link #tokens}. */
  public @Nullable PhraseIndex phrases() {
    return null;
  }

  /** The place in byte order of the first term that is not below the given one. */
  public final int ceiling(BytesRef term, BytesRefBuilder buffer) {
    return ceiling(term, 0, size(), buffer);
  }

  /** The same, where it is known to be from {@code from} to {@code to}. */
  public final int ceiling(BytesRef term, int from, int to, BytesRefBuilder buffer) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (termAt(middle, buffer).compareTo(term) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Adds the positions at which a term stands in a slot that has it that often. */
  public void positions(int slot, int number, int frequency, IntArrayList out) {
    IntsRef tokens = tokens(slot, new TokenBuffer());
    // A token's position is its index, corrected by the gaps before it.
    int correction = -tokens.offset;
    int left = frequency;
    for (int at = tokens.offset, end = at + tokens.length; at < end && left > 0; at++) {
      int token = tokens.ints[at];
      if (token == number) {
        out.add(at + correction);
        left--;
      } else if (token < 0) {
        correction += increment(token) - 2;
      }
    }
  }

  /** How often a slot has a term, found by reading all its tokens. */
  public final int frequency(int number, int slot, TokenBuffer buffer) {
    IntsRef tokens = tokens(slot, buffer);
    int[] numbers = tokens.ints;
    int count = 0;
    for (int at = tokens.offset, end = at + tokens.length; at < end; at++) {
      count += ((numbers[at] ^ number) - 1 & ~numbers[at]) >>> 31;
    }
    return count;
  }

  /** Only a base has one, and only for short texts. */
  public @Nullable ImpactOrder impactOrder() {
    return null;
  }

  /** The same object for every view of a delta's field. */
  public abstract TermLetters letters();
}
