package io.evenkeel.index.base;

import io.evenkeel.index.segment.Extents;
import io.evenkeel.index.segment.Memory;
import io.evenkeel.index.segment.Slots;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Writes a field's {@linkplain KeyEntry entries} as one section, from its sightings. */
final class EntriesWriter implements AutoCloseable {
  /** No entry takes more. */
  private static final int MOST_ENTRY_BYTES = 1 << 20;

  private static final int WRITTEN_AT_ONCE = 128 << 10;

  /** Peaks are looked up for frequencies below this. */
  private static final int USUAL_FREQUENCIES = 8;

  private final FileWriter out;
  private final @Nullable ImpactsWriter impacts;
  private final byte[] norms;
  private final float averageLength;
  private final int normFloor;
  private final byte[] usualPeaks = new byte[USUAL_FREQUENCIES << Byte.SIZE];
  private final int[] slots;

  /** For each of the slots, its peak above its {@link Detail}. */
  private final int[] details;

  // The sighted postings, while they wait to be merged with a trunk's.
  private final int[] sightedSlots;
  private final int[] sightedDetails;

  private final Arena arena = Arena.ofConfined();
  private final MemorySegment buffer;

  /** The place in the section that the start of the buffer stands for, a multiple of 64. */
  private long bufferPlace;

  private int written;

  /** No entry is at place 0. */
  private int buffered = Long.BYTES;

  /** {@code norms} has an entry for each slot. The section must have been started. */
  EntriesWriter(
      FileWriter out, byte[] norms, float averageLength, @Nullable ImpactsWriter impacts) {
    this.impacts = impacts;
    this.out = out;
    this.norms = norms;
    this.averageLength = averageLength;
    normFloor = Detail.normFloor(averageLength);
    slots = new int[norms.length + 1];
    details = new int[norms.length + 1];
    sightedSlots = new int[norms.length];
    sightedDetails = new int[norms.length];
    int bytes = WRITTEN_AT_ONCE + Math.min(MOST_ENTRY_BYTES, (64 << 10) + 4 * norms.length);
    buffer = Extents.add(arena.allocate(bytes, 64), arena);
    for (int i = 0; i < usualPeaks.length; i++) {
      usualPeaks[i] = (byte) peak(i >>> Byte.SIZE, (byte) i);
    }
  }

  private int peak(int frequency, byte norm) {
    return KeyEntry.peak(frequency, norm, averageLength);
  }

  /**
   * Takes a key's postings from that many sightings at an address and any trunk, and counts them.
   */
  int gather(@Nullable Trunk trunk, FieldKeys keys, int key, long sightings, int length) {
    int carried = trunk == null ? 0 : trunk.read(keys, key, slots, details);
    if (carried == 0) {
      return gather(sightings, length, slots, details);
    }
    int sighted = gather(sightings, length, sightedSlots, sightedDetails);
    for (int next = sighted - 1, from = carried - 1; next >= 0; next--) {
      for (; from >= 0 && slots[from] > sightedSlots[next]; from--) {
        slots[from + next + 1] = slots[from];
        details[from + next + 1] = details[from];
      }
      slots[from + next + 1] = sightedSlots[next];
      details[from + next + 1] = sightedDetails[next];
    }
    return carried + sighted;
  }

  /** Writes a key's entry from the postings that were gathered, and returns its place. */
  int write(int key, BytesRef term, int count, int bitmapFrom) throws IOException {
    if (impacts != null) {
      impacts.add(key, slots, details, count);
    }
    int peak = describe(count);
    long runs = 0;
    for (int i = 0; i < count; i++) {
      runs |= 1L << (slots[i] >>> Slots.RUN_SHIFT);
    }
    boolean bitmap = KeyEntry.takesBitmap(count, norms.length, bitmapFrom);
    long entry = buffer.address() + buffered;
    Memory.put32(entry + KeyEntry.COUNT, count);
    Memory.put32(entry + KeyEntry.NUMBER, key);
    Memory.put64(entry + KeyEntry.RUNS, runs);
    Memory.put16(entry + KeyEntry.TERM_LENGTH, term.length);
    Memory.put8(entry + KeyEntry.PEAK, peak);
    Memory.put8(entry + KeyEntry.STARTS, bitmap ? 0 : Long.bitCount(runs) + 1);
    for (int i = 0; i < term.length; i++) {
      Memory.put8(entry + KeyEntry.TERM + i, term.bytes[term.offset + i]);
    }
    long body = KeyEntry.body(entry);
    long end = bitmap ? writeBitmap(body, count) : writeList(body, Long.bitCount(runs), count);
    int place = Math.toIntExact(bufferPlace + buffered);
    buffered = (int) (end - buffer.address());
    if (buffered >= WRITTEN_AT_ONCE) {
      flush();
    }
    return place;
  }

  /** Lists the distinct slots, each with its frequency times the hints plus its first hint. */
  private static int gather(long sightings, int length, int[] slots, int[] details) {
    int last = -1;
    int lastSlot = -1;
    int frequencyAndHint = 0;
    for (int i = 0; i < length; i++) {
      int sighting = Memory.i32(sightings + 4L * i);
      int slot = Sightings.slot(sighting);
      int isNew = (lastSlot - slot) >> 31;
      frequencyAndHint =
          ((frequencyAndHint & ~isNew) | (Sightings.hint(sighting) & isNew)) + Detail.HINTS;
      last -= isNew;
      slots[last] = slot;
      details[last] = frequencyAndHint;
      lastSlot = slot;
    }
    return last + 1;
  }

  /** Turns those into peaks and details, and returns the highest peak. */
  private int describe(int count) {
    int highest = 0;
    for (int i = 0; i < count; i++) {
      byte norm = norms[slots[i]];
      int frequency = details[i] >>> Detail.HINT_BITS;
      int peak =
          frequency < USUAL_FREQUENCIES
              ? usualPeaks[frequency << Byte.SIZE | (norm & 0xFF)] & 0xFF
              : peak(frequency, norm);
      details[i] = peak << Detail.BITS | Detail.ofNorm(norm, normFloor) | Detail.ofTerm(details[i]);
      highest = Math.max(highest, peak);
    }
    return highest;
  }

  private long writeList(long starts, int runs, int count) {
    long postings = starts + 2L * (runs + 1);
    long start = starts;
    int lastRun = slots[0] >>> Slots.RUN_SHIFT;
    Memory.put16(start, 0);
    for (int i = 0; i < count; i++) {
      int run = slots[i] >>> Slots.RUN_SHIFT;
      start += 2 & ((lastRun - run) >> 31);
      lastRun = run;
      Memory.put16(start + 2, i + 1);
      int bits = details[i] << Slots.RUN_SHIFT | (slots[i] & (Slots.RUN - 1));
      Memory.put16(postings + (long) KeyEntry.POSTING_BYTES * i, bits);
      Memory.put8(postings + (long) KeyEntry.POSTING_BYTES * i + 2, bits >>> 16);
    }
    return postings + (long) KeyEntry.POSTING_BYTES * count;
  }

  private long writeBitmap(long body, int count) {
    long words = KeyEntry.aligned(body);
    long marks = words + 8L * KeyEntry.words(norms.length);
    long list = marks + 4L * KeyEntry.words(norms.length);
    buffer.asSlice(body - buffer.address(), list - body).fill((byte) 0);
    int lastWord = -1;
    long bits = 0;
    int mark = 0;
    for (int i = 0; i < count; i++) {
      int word = slots[i] >>> 6;
      int isNew = (lastWord - word) >> 31;
      lastWord = word;
      bits = (bits & ~isNew) | 1L << slots[i];
      mark = (mark & ~isNew) | (i << Byte.SIZE & isNew);
      mark = Math.max(mark, (mark & ~0xFF) | details[i] >>> Detail.BITS);
      Memory.put64(words + 8L * word, bits);
      Memory.put32(marks + 4L * word, mark);
      Memory.put16(list + 2L * i, details[i] & ((1 << Detail.BITS) - 1));
    }
    return list + 2L * count;
  }

  /** Writes what is buffered. The next entry keeps its alignment. */
  void flush() throws IOException {
    out.append(buffer.asSlice(written, buffered - written));
    bufferPlace += buffered & -64;
    buffered &= 63;
    written = buffered;
  }

  @Override
  public void close() {
    arena.close();
  }
}
