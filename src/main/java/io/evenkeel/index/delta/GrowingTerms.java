package io.evenkeel.index.delta;

import io.evenkeel.index.segment.KeywordNotes;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.schema.DistinctTerms;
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

  private static final int BYTES_PER_TERM = 128;

  /** Its objects and the headers of its arrays, with a view of them and their entries in maps. */
  private static final int BYTES_PER_FIELD = 900;

  private static final int TERMS_AT_ONCE = 512;

  private final boolean text;
  private final Dictionary dictionary;
  private final TermOrder order = new TermOrder();
  private final KeywordNotes notes = new KeywordNotes();

  private final Links links;
  private final DistinctTerms given = new DistinctTerms();

  /** The number of each of the given terms. */
  private int[] numbers = {};

  private int presentTail;
  private int[] tokens;
  private final Holders holders = new Holders();

  // By rank among the holders.
  private int[] starts = {0};
  private byte[] norms = {};

  private TermField.Totals totals = new TermField.Totals(0, 0);
  private @Nullable TermField view;
  private long weighedBytes;

  /** The sizes that a field starts with. */
  record Room(int terms, int termBytes, int links, int tokens) {
    static final Room NONE = new Room(0, 0, 0, 0);
  }

  GrowingTerms(boolean text, Room room) {
    this.text = text;
    dictionary = new Dictionary(room.terms, room.termBytes);
    links = new Links(room.terms, room.links);
    tokens = new int[room.tokens];
  }

  /** A little more than this field has used. */
  Room room() {
    return new Room(
        ample(dictionary.size()),
        ample(dictionary.termBytes()),
        ample(links.count()),
        ample(tokenCount()));
  }

  private static int ample(int used) {
    return used + used / 8;
  }

  /** Takes the terms of a slot that is above all earlier ones, and adds what they weigh. */
  void add(int slot, FieldTokens field, Weight weight) {
    long usedBefore = usedBytes();
    given.read(field);
    numbers = ArrayUtil.growNoCopy(numbers, field.terms() + 1);
    for (int from = 0; from < field.terms(); from += TERMS_AT_ONCE) {
      int to = Math.min(field.terms(), from + TERMS_AT_ONCE);
      prepare(from, to);
      link(slot, field.spellings(), from, to);
    }
    int start = tokenCount();
    tokens = room(tokens, start + 2 * field.size() + 1);
    int end = start + field.size();
    if (text) {
      end = field.writeTokens(numbers, tokens, start);
    } else {
      System.arraycopy(numbers, 0, tokens, start, field.size());
    }
    int length = field.size() - (end - start > field.size() ? stacked(start, end) : 0);
    if (end == start) {
      tokens[end++] = TermField.gap(1);
    }
    links.reserve(PRESENT + 1, 1);
    presentTail = links.add(PRESENT, presentTail, slot);
    finish(slot, end, text ? SmallFloat.intToByte4(length) : 1);
    totals =
        new TermField.Totals(
            totals.listings() + Math.min(1, field.size()), totals.tokens() + field.size());
    weight.add(usedBytes() - usedBefore, heapBytes() - weighedBytes);
    weighedBytes = heapBytes();
  }

  /** Makes room for some of the given terms, and brings them into the cache. */
  private void prepare(int from, int to) {
    dictionary.reserve(to - from);
    links.reserve(dictionary.size() + to - from + 2, to - from);
    int sum = 0;
    for (int i = from; i < to; i++) {
      sum += dictionary.likelyNumber(given.hash(i));
    }
    numbers[to] = sum; // This keeps the compiler from dropping the reads.
  }

  /** Numbers some of the given terms, and puts the slot in their chains. */
  private void link(int slot, byte[] spellings, int from, int to) {
    for (int i = from; i < to; i++) {
      int cell = dictionary.cellOf(spellings, given.start(i), given.end(i), given.hash(i));
      int number = dictionary.numberIn(cell);
      if (number == TermField.NO_TERM) {
        number = dictionary.add(cell, spellings, given.start(i), given.end(i), given.hash(i));
      }
      dictionary.setNote(cell, links.add(number + 1, dictionary.noteIn(cell), slot));
      numbers[i] = number;
    }
  }

  /** How many tokens share a position with the one before, and so add nothing to the length. */
  private int stacked(int start, int end) {
    int count = 0;
    for (int at = start; at < end; at++) {
      count += tokens[at] == TermField.gap(0) ? 1 : 0;
    }
    return count;
  }

  boolean has(BytesRef term, long hash) {
    int cell = dictionary.cellOf(term.bytes, term.offset, term.offset + term.length, hash);
    return dictionary.numberIn(cell) != TermField.NO_TERM;
  }

  private void finish(int slot, int end, byte norm) {
    int rank = holders.add(slot);
    starts = room(starts, rank + 2);
    starts[rank + 1] = end;
    norms = ArrayUtil.grow(norms, rank + 1);
    norms[rank] = norm;
    view = null;
  }

  private static int[] room(int[] array, int length) {
    return length <= array.length ? array : Arrays.copyOf(array, length + length / 2);
  }

  private int tokenCount() {
    return starts[holders.count()];
  }

  private long heapBytes() {
    return BYTES_PER_FIELD
        + dictionary.heapBytes()
        + links.heapBytes()
        + holders.heapBytes()
        + 4L * dictionary.size() // Their order, once it is asked for.
        + 20L * numbers.length // With the given terms' arrays.
        + 4L * tokens.length
        + 4L * starts.length
        + norms.length;
  }

  private long usedBytes() {
    return 4L * tokenCount()
        + 16L * links.count()
        + (long) BYTES_PER_TERM * dictionary.size()
        + dictionary.termBytes();
  }

  TermField view() {
    if (view == null) {
      var forward = new DeltaTerms.Texts(tokens, starts, norms, holders.copy());
      view =
          new DeltaTerms(
              text, dictionary.copy(), order, notes, links.copy(holders.end()), forward, totals);
    }
    return view;
  }
}
