package io.evenkeel.index.base;

import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;

import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Memory;
import io.evenkeel.index.segment.Slots;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A text field of the base that has most of a fold's listings. If its terms keep their numbers, its
 * listings are <em>carried</em>: their units are copied as they are, and their postings only get
 * new slots. Only the other listings are turned inside out.
 */
final class Trunk {
  private static final int NOT_CARRIED = -1;

  private final Seating seating;
  private final int source;
  private final BaseTerms field;
  private final MemorySegment units;

  /** By its own slot. The order of those that are carried is the same in both bases. */
  private final int[] newSlots;

  @SuppressWarnings("restricted")
  private Trunk(Seating seating, int source, BaseTerms field, int[] newSlots) {
    this.seating = seating;
    this.source = source;
    this.field = field;
    this.newSlots = newSlots;
    units =
        MemorySegment.ofAddress(field.unitsOf(0))
            .reinterpret(field.unitsOf(field.slots()) - field.unitsOf(0));
  }

  /** Null if no base has half of the listings, or if the seating has reordered its listings. */
  static @Nullable Trunk of(Seating seating, String name) {
    List<LiveSegment> sources = seating.sources();
    for (int source = 0; source < sources.size(); source++) {
      if (2 * sources.get(source).liveCount() >= seating.size()
          && sources.get(source).segment() instanceof Base base
          && base.terms(name) instanceof BaseTerms field
          && field.isText()) {
        return of(seating, source, field);
      }
    }
    return null;
  }

  private static @Nullable Trunk of(Seating seating, int source, BaseTerms field) {
    int[] newSlots = new int[field.slots()];
    Arrays.fill(newSlots, NOT_CARRIED);
    int last = -1;
    for (int slot = 0; slot < seating.size(); slot++) {
      if (seating.source(slot) == source) {
        if (seating.sourceSlot(slot) < last) {
          return null;
        }
        last = seating.sourceSlot(slot);
        newSlots[last] = slot;
      }
    }
    return new Trunk(seating, source, field, newSlots);
  }

  int source() {
    return source;
  }

  int paired() {
    return field.keys().paired();
  }

  /** Stops carrying the listings that have one of its terms from that number on. */
  void leaveTermsFrom(int number) {
    int[] slots = new int[newSlots.length + 1];
    int[] details = new int[slots.length];
    for (int term = number; term < field.size(); term++) {
      for (int i = read(field.entryIfAny(term), slots, details) - 1; i >= 0; i--) {
        newSlots[seating.sourceSlot(slots[i])] = NOT_CARRIED;
      }
    }
  }

  /** Whether the listing in a new slot is carried. */
  boolean carries(int slot) {
    return seating.source(slot) == source && newSlots[seating.sourceSlot(slot)] != NOT_CARRIED;
  }

  int unitCount(int slot) {
    int own = seating.sourceSlot(slot);
    return (int) (field.unitsOf(own + 1) - field.unitsOf(own)) / Character.BYTES;
  }

  void copyUnits(int slot, char[] out, int at) {
    long from = field.unitsOf(seating.sourceSlot(slot)) - units.address();
    MemorySegment.copy(units, JAVA_CHAR_UNALIGNED, from, out, at, unitCount(slot));
  }

  /**
   * Lists the carried postings of one of the new base's keys, and counts them. Where a new term has
   * taken the number of one that died, there are none.
   *
   * @param slots gets their new slots. It needs a spare entry, as does the next
   * @param details gets {@link Detail#frequencyAndHint}
   */
  int read(FieldKeys keys, int key, int[] slots, int[] details) {
    if (key < keys.terms()) {
      return key < field.size() ? read(field.entryIfAny(key), slots, details) : 0;
    }
    return read(field.entryIfAny(key - keys.terms() + field.size()), slots, details);
  }

  private int read(long entry, int[] slots, int[] details) {
    if (entry == 0) {
      return 0;
    }
    return Memory.u8(entry + KeyEntry.STARTS) == 0
        ? readBitmap(entry, slots, details)
        : readList(entry, slots, details);
  }

  private int readList(long entry, int[] slots, int[] details) {
    long start = KeyEntry.body(entry);
    long postings = start + 2L * Memory.u8(entry + KeyEntry.STARTS);
    int length = Memory.i32(entry + KeyEntry.COUNT);
    long runs = Memory.i64(entry + KeyEntry.RUNS);
    int count = 0;
    // A run has few postings, so going on to the next is done without a branch.
    for (int i = 0; i < length; i++) {
      long posting = postings + (long) KeyEntry.POSTING_BYTES * i;
      int bits = Memory.u16(posting) | Memory.u8(posting + 2) << 16;
      int slot = newSlots[Slots.lowest(runs) << Slots.RUN_SHIFT | (bits & (Slots.RUN - 1))];
      slots[count] = slot;
      details[count] = Detail.frequencyAndHint(bits >>> Slots.RUN_SHIFT);
      count += ~slot >>> 31;
      int endsRun = (Memory.u16(start + 2) - i - 2) >>> 31;
      runs &= runs - endsRun;
      start += 2L * endsRun;
    }
    return count;
  }

  private int readBitmap(long entry, int[] slots, int[] details) {
    int wordCount = KeyEntry.words(newSlots.length);
    long words = KeyEntry.aligned(KeyEntry.body(entry));
    long detail = words + (Long.BYTES + Integer.BYTES) * (long) wordCount;
    int count = 0;
    for (int word = 0; word < wordCount; word++) {
      for (long rest = Memory.i64(words + 8L * word); rest != 0; rest &= rest - 1) {
        int slot = newSlots[word << 6 | Slots.lowest(rest)];
        slots[count] = slot;
        details[count] = Detail.frequencyAndHint(Memory.u16(detail));
        detail += Character.BYTES;
        count += ~slot >>> 31;
      }
    }
    return count;
  }
}
