package io.evenkeel.index.lucene;

import com.carrotsearch.hppc.IntArrayList;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.TokenBuffer;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** Finds where terms stand in a listing. It reads its tokens once for all the words of a phrase. */
@SuppressWarnings("ReferenceEquality") // Identity is what is meant.
final class Positions {
  /** For all the postings of the same reader. */
  final Postings.Buffer buffer = new Postings.Buffer();

  private final TokenBuffer text = new TokenBuffer();
  private @Nullable TermField field;
  private int slot;
  private IntsRef tokens = new IntsRef();

  void find(TermField in, int atSlot, int number, int frequency, IntArrayList out) {
    if (in != field || atSlot != slot) {
      field = in;
      slot = atSlot;
      tokens = in.tokens(atSlot, text);
    }
    out.elementsCount = 0;
    int[] numbers = tokens.ints;
    // A token's position is its index, corrected by the gaps before it.
    int correction = -tokens.offset;
    for (int at = tokens.offset, end = at + tokens.length; at < end; at++) {
      int token = numbers[at];
      if (token == number) {
        out.add(at + correction);
        if (out.size() == frequency) {
          return;
        }
      } else if (token < 0) {
        correction += TermField.increment(token) - 2;
      }
    }
  }
}
