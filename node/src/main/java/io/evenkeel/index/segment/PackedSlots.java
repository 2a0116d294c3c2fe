package io.evenkeel.index.segment;

/** A set of slots in little room, to be kept. It never changes. */
public final class PackedSlots {
  /** A run with more slots is kept as words, since copying those is quicker than spreading it. */
  private static final int MOST_LISTED = 96;

  private final long runs;
  private final long listedRuns;

  /** For each run in use, its summary, and then its words unless it is listed. */
  private final long[] words;

  /** For each run that is listed, how many slots it has, and then their places in it. */
  private final char[] lists;

  private final int count;

  public PackedSlots(Slots set) {
    runs = set.runs;
    count = set.count();
    long listed = 0;
    int listsLength = 0;
    for (long left = runs; left != 0; left &= left - 1) {
      int slots = SlotVectors.count(set.words, Long.lowestOneBit(left));
      if (slots <= MOST_LISTED) {
        listed |= Long.lowestOneBit(left);
        listsLength += 1 + slots;
      }
    }
    listedRuns = listed;
    words = new long[Long.bitCount(runs) + Slots.WORDS * Long.bitCount(runs & ~listed)];
    lists = new char[listsLength];
    int[] slots = new int[MOST_LISTED + Slots.LIST_SPARE];
    int inWords = 0;
    int inLists = 0;
    for (long left = runs; left != 0; left &= left - 1) {
      int run = Slots.lowest(left);
      words[inWords++] = set.summaries[run];
      if ((listed >>> run & 1) == 0) {
        System.arraycopy(set.words, run << 6, words, inWords, Slots.WORDS);
        inWords += Slots.WORDS;
      } else {
        int length = set.list(run, slots, 0);
        lists[inLists++] = (char) length;
        for (int i = 0; i < length; i++) {
          lists[inLists++] = (char) (slots[i] & (Slots.RUN - 1));
        }
      }
    }
  }

  public int count() {
    return count;
  }

  public int bytes() {
    return Long.BYTES * words.length + Character.BYTES * lists.length;
  }

  public void copyTo(Slots out) {
    long[] into = out.words;
    SlotVectors.zero(into, listedRuns);
    int inWords = 0;
    int inLists = 0;
    for (long left = runs; left != 0; left &= left - 1) {
      int run = Slots.lowest(left);
      out.summaries[run] = words[inWords++];
      if ((listedRuns >>> run & 1) == 0) {
        System.arraycopy(words, inWords, into, run << 6, Slots.WORDS);
        inWords += Slots.WORDS;
      } else {
        for (int end = lists[inLists++] + inLists; inLists < end; inLists++) {
          into[(run << 6) + Slots.wordOf(lists[inLists])] |= 1L << lists[inLists];
        }
      }
    }
    out.runs = runs;
  }
}
