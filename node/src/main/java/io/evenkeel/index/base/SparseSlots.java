package io.evenkeel.index.base;

import com.carrotsearch.hppc.IntArrayList;
import io.evenkeel.index.segment.Memory;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The few slots that have a <em>sparse</em> field. Its sections then have an item for each of
 * these, found by its {@link #rank}, where other fields' have one for every slot. That is slower to
 * read, but keeps a file from growing with its slots times its fields.
 *
 * <p>The section is a count and then the slots in order, an int each.
 */
final class SparseSlots {
  private static final int AT_MOST_ONE_IN = 32;

  /**
   * A listing takes far more on disk than its empty places in so many fields. An object may not.
   */
  private static final int MOST_DENSE_FIELDS = 64;

  private final int[] slots;

  private SparseSlots(int[] slots) {
    this.slots = slots;
  }

  /** Whether the rare fields of a segment are to be sparse. */
  static boolean suit(boolean nested, int fields) {
    return nested || fields > MOST_DENSE_FIELDS;
  }

  /** Null unless few of the slots have the field. */
  static @Nullable SparseSlots ifFew(int size, IntPredicate has) {
    var found = new IntArrayList();
    for (int slot = 0; slot < size; slot++) {
      if (has.test(slot)) {
        if (found.size() == size / AT_MOST_ONE_IN) {
          return null;
        }
        found.add(slot);
      }
    }
    return new SparseSlots(found.toArray());
  }

  /** Of a start for every slot and one more, those of these slots and the last. */
  int[] ownStarts(int[] starts) {
    int[] own = new int[slots.length + 1];
    for (int rank = 0; rank < slots.length; rank++) {
      own[rank] = starts[slots[rank]];
    }
    own[slots.length] = starts[starts.length - 1];
    return own;
  }

  byte[] own(byte[] bySlot) {
    byte[] own = new byte[slots.length];
    for (int rank = 0; rank < slots.length; rank++) {
      own[rank] = bySlot[slots[rank]];
    }
    return own;
  }

  long write(FileWriter out) throws IOException {
    long section = out.section(MemorySegment.ofArray(new int[] {slots.length}));
    out.append(MemorySegment.ofArray(slots));
    return section;
  }

  /** The address of a section, or 0 if the field has none. */
  static long address(long file, long section) {
    return section == 0 ? 0 : file + section;
  }

  /** How many of the slots at an address come before this one. */
  static int rank(long address, int slot) {
    int low = 0;
    int high = Memory.i32(address);
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (slotAt(address, middle) < slot) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** The same if it is one of them, and otherwise -1. */
  static int rankIfAmong(long address, int slot) {
    int rank = rank(address, slot);
    return rank < Memory.i32(address) && slotAt(address, rank) == slot ? rank : -1;
  }

  private static int slotAt(long address, int rank) {
    return Memory.i32(address + 4L * (rank + 1));
  }
}
