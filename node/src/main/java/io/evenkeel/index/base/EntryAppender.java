package io.evenkeel.index.base;

import io.evenkeel.index.segment.Memory;
import io.evenkeel.index.segment.Slots;
import java.lang.invoke.VarHandle;
import org.apache.lucene.util.BytesRef;

/**
 * Adds postings to {@linkplain KeyEntry entries} in a {@link Region}, while other threads read
 * them.
 *
 * <p>A new posting's slot is above all that any reader can see, so a reader may meet it or not. It
 * is written before whatever leads to it. An entry starts a cache line, after a count of the
 * postings that it has room for. A full one is copied, and stays as it was.
 */
final class EntryAppender {
  private static final int LINE = 64;

  // These two come before an entry, and only the writer uses them.
  private static final int ROOM = -8;
  private static final int TALLY = -4;

  private static final int FIRST_ROOM = 4;
  private static final int STARTS = Slots.runsOf(GrowingTerms.CAPACITY) + 1;
  private static final int WORDS = KeyEntry.words(GrowingTerms.CAPACITY);
  private static final int MARKS = Long.BYTES * WORDS;
  private static final int DETAILS = MARKS + Integer.BYTES * WORDS;

  private EntryAppender() {}

  /** Makes an entry without postings, and returns its place. */
  static long create(Region region, int key, BytesRef term) {
    long place = take(region, KeyEntry.TERM + term.length + 1L + listBytes(FIRST_ROOM), FIRST_ROOM);
    long entry = region.start() + place;
    Memory.put32(entry + KeyEntry.NUMBER, key);
    Memory.put16(entry + KeyEntry.TERM_LENGTH, term.length);
    Memory.put8(entry + KeyEntry.STARTS, STARTS);
    for (int i = 0; i < term.length; i++) {
      Memory.put8(entry + KeyEntry.TERM + i, term.bytes[term.offset + i]);
    }
    return place;
  }

  private static long take(Region region, long bytes, int room) {
    long place = region.take(bytes - ROOM, LINE) - ROOM;
    Memory.put32(region.start() + place + ROOM, room);
    return place;
  }

  private static long listBytes(int postings) {
    return 2L * STARTS + (long) KeyEntry.POSTING_BYTES * postings;
  }

  private static boolean isBitmap(long entry) {
    return Memory.u8(entry + KeyEntry.STARTS) == 0;
  }

  /**
   * Lists the lines that a posting will be written to, besides the header's, and returns the end.
   */
  static int listLines(long entry, int slot, long[] lines, int from) {
    int count = Memory.i32(entry + KeyEntry.COUNT);
    long body = KeyEntry.body(entry);
    long words = KeyEntry.aligned(body);
    int isBitmap = (Memory.u8(entry + KeyEntry.STARTS) - 1) >> 31;
    long inBitmap = words + DETAILS + 2L * count;
    lines[from] = (inBitmap & isBitmap) | ((body + listBytes(count)) & ~isBitmap);
    lines[from + 1] = words + 8L * (slot >>> 6);
    lines[from + 2] = words + MARKS + 4L * (slot >>> 6);
    return from + 1 + (2 & isBitmap);
  }

  /** Counts a sighting of an entry's key in the slot at hand, and returns 1 if it is the first. */
  static int tally(long entry, int hint) {
    int before = Memory.i32(entry + TALLY);
    int isFirst = (before - 1) >> 31;
    Memory.put32(entry + TALLY, before + Detail.HINTS + (hint & isFirst));
    return -isFirst;
  }

  /** Returns the tally as {@link Detail#ofTerm} takes it, and starts another. */
  static int takeTally(long entry) {
    int tally = Memory.i32(entry + TALLY);
    Memory.put32(entry + TALLY, 0);
    return tally;
  }

  static boolean isFull(long entry) {
    return Memory.i32(entry + KeyEntry.COUNT) == Memory.i32(entry + ROOM);
  }

  /** Copies a full entry of a delta of that many slots, and returns the place of the copy. */
  static long enlarge(Region region, long place, int slots) {
    long old = region.start() + place;
    int count = Memory.i32(old + KeyEntry.COUNT);
    long header = KeyEntry.body(old) - old;
    // The fewer its postings, the less they say of those to come.
    int room = (int) GrowingTerms.foresee(count, slots, count);
    boolean bitmap = isBitmap(old) || KeyEntry.takesBitmap(count, slots, KeyEntry.BITMAP_FROM);
    if (!bitmap && count <= Slots.WORDS) {
      room = Math.min(room, Slots.WORDS + 1); // Then it is known whether it takes a bitmap.
    }
    long copy =
        take(region, header + (bitmap ? LINE + DETAILS + 2L * room : listBytes(room)), room);

    old = region.start() + place;
    long entry = region.start() + copy;
    if (!bitmap) {
      Region.copy(old, entry, header + listBytes(count));
    } else if (isBitmap(old)) {
      Region.copy(old, entry, header);
      Region.copy(
          KeyEntry.aligned(old + header), KeyEntry.aligned(entry + header), DETAILS + 2L * count);
    } else {
      Region.copy(old, entry, header);
      Memory.put8(entry + KeyEntry.STARTS, 0);
      spread(old, KeyEntry.aligned(entry + header));
    }
    return copy;
  }

  /** Writes a list's postings as a bitmap. Each of their words gets the whole list's peak. */
  private static void spread(long list, long words) {
    long start = KeyEntry.body(list);
    long postings = start + 2L * STARTS;
    int peak = Memory.u8(list + KeyEntry.PEAK);
    for (long runs = Memory.i64(list + KeyEntry.RUNS); runs != 0; runs &= runs - 1, start += 2) {
      for (int i = Memory.u16(start); i < Memory.u16(start + 2); i++) {
        long posting = postings + (long) KeyEntry.POSTING_BYTES * i;
        int bits = Memory.u16(posting) | Memory.u8(posting + 2) << 16;
        int slot = Slots.lowest(runs) << Slots.RUN_SHIFT | (bits & (Slots.RUN - 1));
        addToBitmap(words, i, slot, bits >>> Slots.RUN_SHIFT, peak);
      }
    }
  }

  /** Adds a posting to an entry that has room for it. */
  static void add(long entry, int slot, int detail, int peak) {
    int count = Memory.i32(entry + KeyEntry.COUNT);
    long runs = Memory.i64(entry + KeyEntry.RUNS) | 1L << (slot >>> Slots.RUN_SHIFT);
    long body = KeyEntry.body(entry);
    if (isBitmap(entry)) {
      addToBitmap(KeyEntry.aligned(body), count, slot, detail, peak);
    } else {
      int bits = detail << Slots.RUN_SHIFT | (slot & (Slots.RUN - 1));
      Memory.put16(body + listBytes(count), bits);
      Memory.put8(body + listBytes(count) + 2, bits >>> 16);
      VarHandle.storeStoreFence();
      Memory.put16(body + 2L * Long.bitCount(runs), count + 1);
    }
    VarHandle.storeStoreFence();
    Memory.put32(entry + KeyEntry.COUNT, count + 1);
    Memory.put64(entry + KeyEntry.RUNS, runs);
    Memory.put8(entry + KeyEntry.PEAK, Math.max(peak, Memory.u8(entry + KeyEntry.PEAK)));
  }

  private static void addToBitmap(long words, int index, int slot, int detail, int peak) {
    long word = words + 8L * (slot >>> 6);
    long mark = words + MARKS + 4L * (slot >>> 6);
    long earlier = Memory.i64(word);
    int before = index - Long.bitCount(earlier);
    Memory.put16(words + DETAILS + 2L * index, detail);
    Memory.put32(mark, before << Byte.SIZE | Math.max(peak, Memory.i32(mark) & 0xFF));
    Memory.put64(word, earlier | 1L << slot);
  }

  /** How many of an entry's postings are below a slot. Any thread may ask. */
  static int countBelow(long entry, int slot) {
    long body = KeyEntry.body(entry);
    if (isBitmap(entry)) {
      long words = KeyEntry.aligned(body);
      int count = Long.bitCount(Memory.i64(words + 8L * (slot >>> 6)) & ~(-1L << slot));
      for (int word = 0; word < slot >>> 6; word++) {
        count += Long.bitCount(Memory.i64(words + 8L * word));
      }
      return count;
    }

    long runs = Memory.i64(entry + KeyEntry.RUNS);
    VarHandle.loadLoadFence();
    int run = slot >>> Slots.RUN_SHIFT;
    int first = Memory.u16(body + 2L * Long.bitCount(runs & ~(-1L << run)));
    int end = Memory.u16(body + 2L * Long.bitCount(runs & ~(-2L << run)));
    VarHandle.loadLoadFence();
    while (end > first && Memory.u16(body + listBytes(end - 1)) % Slots.RUN >= slot % Slots.RUN) {
      end--;
    }
    return end;
  }
}
