package io.evenkeel.index.match;

import io.evenkeel.index.segment.PhraseIndex;

/**
 * Counts a phrase of three words in slots that have both of its pairs. If the middle word never
 * comes without one pair, the phrase comes as often as the other pair, and no text need be read.
 */
record ThreeWordCounter(
    Occurrences firstPair,
    Occurrences middle,
    Occurrences secondPair,
    PhraseIndex.Counter byText,
    Scratch scratch)
    implements PhraseIndex.Counter {
  /** Fewer texts are as quickly read. */
  private static final int FEWEST = 8;

  @Override
  public void count(int[] slots, int count, int[] out) {
    if (count < FEWEST) {
      byText.count(slots, count, out);
      return;
    }
    int mark = scratch.ints.mark();
    int[] firsts = scratch.ints.take();
    int[] seconds = scratch.ints.take();
    int[] unsure = scratch.ints.take();
    int[] indexes = scratch.ints.take();
    firstPair.presences(slots, count, firsts);
    secondPair.presences(slots, count, seconds);
    middle.presences(slots, count, out);
    int left = 0;
    for (int i = 0; i < count; i++) {
      unsure[left] = slots[i];
      indexes[left] = i;
      left += (Math.max(firsts[i], seconds[i]) - out[i]) >>> 31;
      out[i] = Math.min(firsts[i], seconds[i]);
    }
    byText.count(unsure, left, firsts);
    for (int i = 0; i < left; i++) {
      out[indexes[i]] = firsts[i];
    }
    scratch.ints.release(mark);
  }
}
