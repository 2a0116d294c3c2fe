package io.evenkeel.index.base;

import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.Bm25;
import io.evenkeel.wire.Hashes;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Lays out a field's {@linkplain Entry entries} outside the heap, and fills them slot by slot. */
final class EntriesWriter implements AutoCloseable {
  /** Each key's progress is four ints, so that it takes one cache miss. */
  private static final int STRIDE = 4;

  private static final int COUNT = 0;
  private static final int POSTINGS = 1;

  /** The run of a list's last posting, plus one; or -1 for a bitmap. */
  private static final int RUN = 2;

  private static final int PEAK = 3;

  private final int words;
  private final int[] places;
  private final long[] cells;
  private final int[] progress;
  private final Arena arena = Arena.ofConfined();
  private final MemorySegment memory;
  private final long start;
  private int[] lists = {};
  private int[] bitmaps = {};

  /** {@code room} has the most postings that each key may get. */
  EntriesWriter(Vocabulary terms, Keys keys, int[] room, int slots, FoldPace pace) {
    words = Entry.words(slots);
    places = new int[keys.spare()];
    cells = new long[keys.terms() + keys.terms() / 2 + 1];
    progress = new int[STRIDE * places.length];
    var term = new BytesRef();
    long end = Long.BYTES; // No entry is at place 0.
    for (int key = 0; key < places.length; key++) {
      if (room[key] > 0) {
        int termLength = key < keys.terms() ? terms.term(key, term).length : 0;
        end = layOut(key, end, termLength, Math.min(room[key], slots), slots);
      }
    }
    memory = arena.allocate(end, 64);
    start = memory.address();
    try {
      for (int key = 0; key < places.length; key++) {
        if (room[key] > 0) {
          writeHeader(key, key < keys.terms() ? terms.term(key, term) : null, room[key], slots);
          pace.step();
        }
      }
    } catch (RuntimeException e) {
      arena.close();
      throw e;
    }
  }

  private long layOut(int key, long place, int termLength, int room, int slots) {
    places[key] = Math.toIntExact(place);
    long body = place + Entry.TERM + termLength;
    boolean bitmap = Entry.takesBitmap(room, slots);
    long postings = bitmap ? Entry.aligned(body) : body + 2L * starts(room, slots);
    progress[STRIDE * key + POSTINGS] = Math.toIntExact(postings);
    progress[STRIDE * key + RUN] = bitmap ? -1 : 0;
    return postings + (bitmap ? 12L * words + 2L * room : (long) Entry.POSTING_BYTES * room);
  }

  private static int starts(int room, int slots) {
    return Math.min(room, Slots.runsOf(slots)) + 1;
  }

  private void writeHeader(int key, @Nullable BytesRef term, int room, int slots) {
    long entry = start + places[key];
    Memory.put32(entry + Entry.NUMBER, key);
    Memory.put8(entry + Entry.STARTS, progress[STRIDE * key + RUN] < 0 ? 0 : starts(room, slots));
    if (term != null) {
      Memory.put16(entry + Entry.TERM_LENGTH, term.length);
      Memory.write(entry + Entry.TERM, term.bytes, term.offset, term.length);
      long hash = Hashes.of(term.bytes, term.offset, term.length);
      int at = BaseTerms.firstCell(hash, cells.length);
      while (cells[at] != 0) {
        at = at + 1 == cells.length ? 0 : at + 1;
      }
      cells[at] = (hash & ~0xFFFF_FFFFL) | places[key];
    }
  }

  /** Adds the next slot to some keys' postings, and clears their details. */
  void add(int slot, int[] keys, int count, int[] details, float lengthFactor) {
    lists = ArrayUtil.growNoCopy(lists, count + 1);
    bitmaps = ArrayUtil.growNoCopy(bitmaps, count + 1);
    int listCount = 0;
    int bitmapCount = 0;
    for (int i = 0; i < count; i++) {
      int isBitmap = progress[STRIDE * keys[i] + RUN] >>> 31;
      lists[listCount] = keys[i];
      bitmaps[bitmapCount] = keys[i];
      listCount += 1 - isBitmap;
      bitmapCount += isBitmap;
    }
    for (int i = 0; i < bitmapCount; i++) {
      addToBitmap(slot, bitmaps[i], details[bitmaps[i]], lengthFactor);
      details[bitmaps[i]] = 0;
    }
    for (int i = 0; i < listCount; i++) {
      addToList(slot, lists[i], details[lists[i]], lengthFactor);
      details[lists[i]] = 0;
    }
  }

  private void addToBitmap(int slot, int key, int detail, float lengthFactor) {
    int at = STRIDE * key;
    int count = progress[at + COUNT]++;
    long bitmap = start + progress[at + POSTINGS];
    long word = bitmap + 8L * (slot >>> 6);
    long earlier = Memory.i64(word);
    Memory.put64(word, earlier | 1L << slot);
    long mark = bitmap + 8L * words + 4L * (slot >>> 6);
    int peak = Math.max(Memory.i32(mark) & 0xFF, peak(detail, lengthFactor));
    Memory.put32(mark, (count - Long.bitCount(earlier)) << 8 | peak);
    Memory.put16(bitmap + 12L * words + 2L * count, capped(detail));
    progress[at + PEAK] = Math.max(progress[at + PEAK], peak);
  }

  private void addToList(int slot, int key, int detail, float lengthFactor) {
    int at = STRIDE * key;
    int count = progress[at + COUNT]++;
    int run = slot >>> Slots.RUN_SHIFT;
    if (progress[at + RUN] != run + 1) {
      progress[at + RUN] = run + 1;
      long entry = start + places[key];
      long runs = markEnd(entry, count);
      Memory.put64(entry + Entry.RUNS, runs | 1L << run);
    }
    long posting = start + progress[at + POSTINGS] + (long) Entry.POSTING_BYTES * count;
    int bits = capped(detail) << Slots.RUN_SHIFT | (slot & (Slots.RUN - 1));
    Memory.put16(posting, bits);
    Memory.put8(posting + 2, bits >>> 16);
    progress[at + PEAK] = Math.max(progress[at + PEAK], peak(detail, lengthFactor));
  }

  /** Says that a list's runs so far have that many postings, and returns those runs. */
  private static long markEnd(long entry, int count) {
    long runs = Memory.i64(entry + Entry.RUNS);
    Memory.put16(Entry.body(entry) + 2L * Long.bitCount(runs), count);
    return runs;
  }

  private static int capped(int detail) {
    return Math.min(detail, Entry.MOST_FREQUENCY << Entry.HINT_BITS | (detail & Entry.HINT_MASK));
  }

  private static int peak(int detail, float lengthFactor) {
    float saturation = Bm25.score(1, detail >>> Entry.HINT_BITS, lengthFactor);
    return Math.min(0xFF, (int) (saturation * Entry.PEAK_STEPS) + 1);
  }

  /** Completes the headers, and returns the section. */
  MemorySegment finish() {
    for (int key = 0; key < places.length; key++) {
      if (places[key] != 0) {
        long entry = start + places[key];
        int at = STRIDE * key;
        Memory.put32(entry + Entry.COUNT, progress[at + COUNT]);
        Memory.put8(entry + Entry.PEAK, progress[at + PEAK]);
        if (progress[at + RUN] < 0) {
          Memory.put64(entry + Entry.RUNS, runsOfBitmap(start + progress[at + POSTINGS]));
        } else {
          markEnd(entry, progress[at + COUNT]);
        }
      }
    }
    return memory;
  }

  private long runsOfBitmap(long bitmap) {
    long runs = 0;
    for (int word = 0; word < words; word++) {
      runs |= Slots.bit(Memory.i64(bitmap + 8L * word), word / Slots.WORDS);
    }
    return runs;
  }

  int[] places() {
    return places;
  }

  long[] cells() {
    return cells;
  }

  @Override
  public void close() {
    arena.close();
  }
}
