package io.evenkeel.index.kernel;

import java.util.Arrays;

/** The frequencies that are too large for some postings to hold, by ascending slot. Immutable. */
record LargeFrequencies(int least, int[] slots, int[] frequencies) {
  static LargeFrequencies none(int least) {
    return new LargeFrequencies(least, new int[0], new int[0]);
  }

  /** With those of later slots. */
  LargeFrequencies plus(PostingsBuilder added) {
    if (added.highestFrequency() < least) {
      return this;
    }
    int size = slots.length;
    int[] moreSlots = Arrays.copyOf(slots, size + added.count());
    int[] more = Arrays.copyOf(frequencies, moreSlots.length);
    for (int i = 0; i < added.count(); i++) {
      moreSlots[size] = added.slots()[i];
      more[size] = added.frequency(moreSlots[size]);
      size += more[size] >= least ? 1 : 0;
    }
    return new LargeFrequencies(least, Arrays.copyOf(moreSlots, size), Arrays.copyOf(more, size));
  }

  /** A slot's frequency, given the one that is stored. */
  int of(int slot, int stored) {
    return stored < least ? stored : frequencies[Arrays.binarySearch(slots, slot)];
  }

  /** Replaces stored frequencies with true ones. */
  void correct(Batch batch, float[] stored) {
    for (int i = 0; slots.length > 0 && i < batch.size; i++) {
      if (stored[i] == least) {
        stored[i] = (float) of(batch.slots[i], least);
      }
    }
  }

  long bytes() {
    return 8L * slots.length;
  }
}
