package io.evenkeel.index.match;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;

/** An int for each of some slots, which a clause notes as it matches and reads when it scores. */
final class SlotValues {
  final IntArrayList slots = new IntArrayList(0);
  final IntArrayList values = new IntArrayList(0);

  /** The slots must come in order. */
  void add(int[] moreSlots, int[] theirValues, int count) {
    slots.add(moreSlots, 0, count);
    values.add(theirValues, 0, count);
  }

  void add(int slot, int value) {
    slots.add(slot);
    values.add(value);
  }

  /** As the other {@code read}, for values that are the bits of floats. */
  void read(int[] wanted, int count, float[] out, Scratch scratch) {
    int mark = scratch.ints.mark();
    int[] bits = scratch.ints.take();
    read(wanted, count, bits);
    for (int i = 0; i < count; i++) {
      out[i] = Float.intBitsToFloat(bits[i]);
    }
    scratch.ints.release(mark);
  }

  /** Writes the values of some slots that it has, which are in order. */
  void read(int[] wanted, int count, int[] out) {
    int[] known = slots.buffer;
    for (int i = 0, at = 0; i < count; i++, at++) {
      at = known[at] == wanted[i] ? at : Arrays.binarySearch(known, at, slots.size(), wanted[i]);
      out[i] = values.buffer[at];
    }
  }
}
