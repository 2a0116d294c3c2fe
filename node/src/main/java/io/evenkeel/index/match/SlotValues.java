package io.evenkeel.index.match;

import java.util.Arrays;
import java.util.function.LongPredicate;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.IntsRef;

/** An int for each of some slots, which a clause notes as it matches and reads when it scores. */
final class SlotValues {
  private static final int BYTES_PER_SLOT = 2 * Integer.BYTES;

  private final LongPredicate room;
  private int[] slots = IntsRef.EMPTY_INTS;
  private int[] values = IntsRef.EMPTY_INTS;
  private int size;
  private boolean whole = true;

  /** {@code room} is asked for more bytes before they are taken. */
  SlotValues(LongPredicate room) {
    this.room = room;
  }

  /** Whether it has had room for all that was added. If not, it cannot be read. */
  boolean isWhole() {
    return whole;
  }

  /** The slots must come in order. */
  void add(int[] moreSlots, int[] theirValues, int count) {
    if (makeRoom(count)) {
      System.arraycopy(moreSlots, 0, slots, size, count);
      System.arraycopy(theirValues, 0, values, size, count);
      size += count;
    }
  }

  void add(int slot, int value) {
    if (makeRoom(1)) {
      slots[size] = slot;
      values[size++] = value;
    }
  }

  private boolean makeRoom(int more) {
    if (whole && size + more > slots.length) {
      int capacity = BitUtil.nextHighestPowerOfTwo(size + more);
      whole = room.test((long) BYTES_PER_SLOT * (capacity - slots.length));
      if (whole) {
        slots = Arrays.copyOf(slots, capacity);
        values = Arrays.copyOf(values, capacity);
      }
    }
    return whole;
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
    int[] known = slots;
    for (int i = 0, at = 0; i < count; i++, at++) {
      at = known[at] == wanted[i] ? at : Arrays.binarySearch(known, at, size, wanted[i]);
      out[i] = values[at];
    }
  }
}
