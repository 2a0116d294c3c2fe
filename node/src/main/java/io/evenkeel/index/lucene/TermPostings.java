package io.evenkeel.index.lucene;

import com.carrotsearch.hppc.IntArrayList;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.schema.PositionsOnly;

/** One term's postings, for Lucene. */
final class TermPostings extends PositionsOnly {
  /** With what Lucene keeps for the term. */
  private static final int BYTES = 1 << 10;

  private final long[] words = new long[Slots.WORDS];
  private final IntArrayList found = new IntArrayList();
  private final int[] asked = new int[1];
  private final int[] answer = new int[1];
  private final Meter meter;
  private TermField field;
  private Postings.Buffer buffer;
  private Postings postings;
  private int run;
  private long summary;
  private int slot;
  private int nextPosition;
  private int mostFound;

  TermPostings(TermField field, int number, Postings.Buffer buffer, Meter meter) {
    meter.takeBytes(BYTES);
    this.meter = meter;
    this.field = field;
    this.buffer = buffer;
    postings = field.postings(number, buffer);
    run = -1;
    slot = -1;
  }

  /** Starts again, on another term. */
  TermPostings over(TermField otherField, int number, Postings.Buffer otherBuffer) {
    field = otherField;
    buffer = otherBuffer;
    postings = field.postings(number, buffer);
    run = -1;
    slot = -1;
    return this;
  }

  @Override
  public int docID() {
    return slot;
  }

  @Override
  public int nextDoc() {
    return advance(slot + 1);
  }

  @Override
  public int advance(int target) {
    nextPosition = 0;
    int first = target >>> Slots.RUN_SHIFT;
    long runs = first < Long.SIZE ? postings.runs() & (-1L << first) : 0;
    for (; runs != 0; runs &= runs - 1) {
      load(Long.numberOfTrailingZeros(runs));
      int from = run == first ? target & (Slots.RUN - 1) : 0;
      for (long rest = summary & (-1L << (from >>> 6)); rest != 0; rest &= rest - 1) {
        int word = Slots.lowest(rest);
        long slots = words[word] & (word == from >>> 6 ? -1L << from : -1);
        if (slots != 0) {
          slot = (run << Slots.RUN_SHIFT) + (word << 6) + Long.numberOfTrailingZeros(slots);
          return slot;
        }
      }
    }
    slot = NO_MORE_DOCS;
    return slot;
  }

  private void load(int wanted) {
    if (run != wanted) {
      run = wanted;
      summary = postings.read(run, words);
    }
  }

  @Override
  public long cost() {
    return postings.count();
  }

  @Override
  public int freq() {
    asked[0] = slot;
    postings.presences(asked, 1, answer);
    return Postings.frequency(answer[0]);
  }

  @Override
  public int nextPosition() {
    meter.spend(1);
    if (nextPosition == 0) {
      int frequency = freq();
      meter.holdPositions(Math.max(0, frequency - mostFound));
      mostFound = Math.max(mostFound, frequency);
      found.elementsCount = 0;
      field.positions(slot, postings.number(), frequency, found);
    }
    return found.get(nextPosition++);
  }
}
