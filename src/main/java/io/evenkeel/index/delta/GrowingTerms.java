package io.evenkeel.index.delta;

import io.evenkeel.index.segment.KeywordNotes;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.schema.FieldTokens;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.SmallFloat;
import org.jspecify.annotations.Nullable;

/** A text or keyword field of a delta. */
final class GrowingTerms {
  /** The chain of the slots that have any value. A term's chain is its number plus one. */
  static final int PRESENT = 0;

  private static final int BYTES_PER_TERM = 64;
  private static final int TOKENS_AT_ONCE = 512;

  private final boolean text;
  private final Dictionary dictionary = new Dictionary();
  private final TermOrder order = new TermOrder();
  private final KeywordNotes notes = new KeywordNotes();

  private final Links links = new Links();
  private int presentTail;
  private int[] tokens = {};
  private int[] starts = {0};
  private byte[] norms = {};
  private int slots;
  private TermField.Totals totals = new TermField.Totals(0, 0);
  private @Nullable TermField view;

  GrowingTerms(boolean text) {
    this.text = text;
  }

  /** Takes the terms of a slot that is above all earlier ones, and returns the bytes they take. */
  long add(int slot, FieldTokens given) {
    long bytesBefore = bytes();
    int start = starts[slots];
    int end = start;
    tokens = room(tokens, start + 2 * given.size() + 1);
    int terms = 0;
    int length = 0;
    for (int i = 0; i < given.size(); i++) {
      if (i % TOKENS_AT_ONCE == 0) {
        prepare(given, i, Math.min(given.size(), i + TOKENS_AT_ONCE), end);
      }
      int cell = dictionary.cellOf(given.bytes(), given.start(i), given.end(i), given.hash(i));
      int number = dictionary.numberIn(cell);
      if (number == TermField.NO_TERM) {
        number = dictionary.add(cell, given.bytes(), given.start(i), given.end(i), given.hash(i));
      }
      int tail = dictionary.noteIn(cell);
      if (!text && links.endsWith(tail, slot)) {
        continue; // A keyword counts once.
      }
      dictionary.setNote(cell, links.add(number + 1, tail, slot));
      terms++;
      if (given.increment(i) != 1) {
        tokens[end++] = TermField.gap(given.increment(i));
      }
      tokens[end++] = number;
      length += Math.min(1, given.increment(i));
    }
    if (end == start) {
      tokens[end++] = TermField.gap(1);
    }
    links.reserve(PRESENT + 1, 1);
    presentTail = links.add(PRESENT, presentTail, slot);
    finish(slot, end, text ? SmallFloat.intToByte4(length) : 1);
    totals = new TermField.Totals(totals.listings() + Math.min(1, terms), totals.tokens() + terms);
    return bytes() - bytesBefore;
  }

  /**
   * Makes room for some tokens' terms, and brings them into the cache. For that it uses the place
   * where their numbers will go, from {@code start} on.
   */
  private void prepare(FieldTokens given, int from, int to, int start) {
    dictionary.reserve(to - from);
    links.reserve(dictionary.size() + to - from + 2, to - from);
    int end = start + to - from;
    int sum = 0;
    for (int at = start; at < end; at++) {
      tokens[at] = dictionary.likelyNumber(given.hash(from + at - start));
    }
    for (int at = start; at < end; at++) {
      sum += dictionary.start(tokens[at]);
    }
    for (int at = start; at < end; at++) {
      sum += dictionary.touch(tokens[at]);
    }
    tokens[end] = sum; // This keeps the compiler from dropping the reads.
  }

  boolean has(BytesRef term, long hash) {
    int cell = dictionary.cellOf(term.bytes, term.offset, term.offset + term.length, hash);
    return dictionary.numberIn(cell) != TermField.NO_TERM;
  }

  private void finish(int slot, int end, byte norm) {
    starts = room(starts, slot + 2);
    Arrays.fill(starts, slots + 1, slot + 1, starts[slots]);
    starts[slot + 1] = end;
    norms = ArrayUtil.grow(norms, slot + 1);
    norms[slot] = norm;
    slots = slot + 1;
    view = null;
  }

  private static int[] room(int[] array, int length) {
    return length <= array.length ? array : Arrays.copyOf(array, length + length / 2);
  }

  private long bytes() {
    return 4L * starts[slots]
        + 16L * links.count()
        + (long) BYTES_PER_TERM * dictionary.size()
        + dictionary.termBytes();
  }

  TermField view() {
    if (view == null) {
      var forward = new DeltaTerms.Texts(tokens, starts, norms, slots);
      view =
          new DeltaTerms(text, dictionary.copy(), order, notes, links.copy(slots), forward, totals);
    }
    return view;
  }
}
