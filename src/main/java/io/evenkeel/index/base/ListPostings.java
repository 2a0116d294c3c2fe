package io.evenkeel.index.base;

import io.evenkeel.index.segment.Slots;
import java.util.Arrays;

/** An {@link Entry} in the form of a list. Matching spreads one run of it into a bitmap. */
final class ListPostings extends BasePostings {
  private final long starts;
  private final long postings;

  ListPostings(BaseTerms field, long entry, Buffer buffer) {
    super(field, entry, buffer);
    starts = Entry.body(entry);
    postings = starts + 2L * Memory.u8(entry + Entry.STARTS);
  }

  @Override
  public void match(int run, Slots in, Slots out) {
    long runs = runs();
    long start = starts + 2L * Long.bitCount(runs & ~(-1L << run));
    int from = Memory.u16(start);
    int to = Memory.u16(start + 2 * ((runs >>> run) & 1));
    long[] words = buffer.words;
    char[] before = buffer.before;
    Arrays.fill(words, 0);
    long used = 0;
    for (int i = to - 1; i >= from; i--) {
      int slot = Memory.u16(postings + (long) Entry.POSTING_BYTES * i);
      int word = Slots.wordOf(slot);
      words[word] |= 1L << slot;
      before[word] = (char) i;
      used |= 1L << word;
    }
    out.setAnd(in, words, used);
  }

  @Override
  void details(int[] slots, int count, int[] out) {
    for (int i = 0; i < count; i++) {
      int word = Slots.wordOf(slots[i]);
      int index = buffer.before[word] + Long.bitCount(buffer.words[word] & ~(-1L << slots[i]));
      long posting = postings + (long) Entry.POSTING_BYTES * index;
      out[i] = Memory.u16(posting) >>> Slots.RUN_SHIFT | Memory.u8(posting + 2) << 4;
    }
  }
}
