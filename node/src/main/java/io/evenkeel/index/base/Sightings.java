package io.evenkeel.index.base;

import com.carrotsearch.hppc.IntArrayList;
import io.evenkeel.index.segment.Memory;
import io.evenkeel.index.segment.Prefetch;
import io.evenkeel.index.segment.Segment;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Turns a field inside out. It takes each <em>sighting</em> of a key in order of slot, and gives
 * them back by key.
 *
 * <p>Adding each straight to its key's postings would be a cache miss or three every time. So they
 * are first dealt into a few hundred piles, whose ends all fit in the cache, and then each pile is
 * sorted by itself. A sighting is an int: the key's place in its pile, the slot, and the hint.
 *
 * <p>A large fold has hundreds of megabytes of them, so beyond a limit they {@link Spill} to disk.
 */
final class Sightings implements AutoCloseable {
  static final int KEYS_IN_PILE = 1 << 9;

  private static final int SLOT_BITS = Integer.numberOfTrailingZeros(Segment.MAX_SLOTS);
  private static final int KEY_SHIFT = SLOT_BITS + Detail.HINT_BITS;
  private static final int CHUNK_BYTES = 1024;
  private static final int FETCHED_CHUNKS = 16;

  /** A fold of 20,000 listings of 400 words stays within it. */
  static final int MOST_BYTES = 40 << 20;

  private final Arena arena = Arena.ofConfined();
  private final int pileBits;
  private final long chunks;
  private final long sorted;

  /** Where each pile's next sighting goes. At the end of a chunk, it needs another. */
  private final long[] ends;

  private final IntArrayList[] chunksOfPile;
  private int chunkCount;

  /** Room for the spilled sightings of one pile. */
  private final MemorySegment spilled;

  private final Path spillPath;
  private @Nullable Spill spill;

  /** Memory is taken only as it is used, so {@code most} may be generous. */
  Sightings(int keys, long most, Path spillPath) {
    this.spillPath = spillPath;
    pileBits = Integer.SIZE - Integer.numberOfLeadingZeros((keys - 1) / KEYS_IN_PILE);
    ends = new long[1 << pileBits];
    chunksOfPile = new IntArrayList[ends.length];
    Arrays.setAll(chunksOfPile, _ -> new IntArrayList());
    long chunkBytes = Integer.BYTES * most + (ends.length + 2L) * CHUNK_BYTES;
    long memory = HugePages.allocate(arena, chunkBytes + 2L * Integer.BYTES * most);
    chunks = (memory + CHUNK_BYTES - 1) & -CHUNK_BYTES;
    sorted = memory + chunkBytes;
    spilled = view(sorted + Integer.BYTES * most, Integer.BYTES * most);
  }

  static int slot(int sighting) {
    return (sighting >>> Detail.HINT_BITS) & (Segment.MAX_SLOTS - 1);
  }

  static int hint(int sighting) {
    return sighting & (Detail.HINTS - 1);
  }

  void add(int key, int slot, int hint) {
    int pile = key & (ends.length - 1);
    long end = ends[pile];
    if ((end & (CHUNK_BYTES - 1)) == 0) {
      end = newChunk(pile);
    }
    Memory.put32(end, (key >>> pileBits) << KEY_SHIFT | slot << Detail.HINT_BITS | hint);
    ends[pile] = end + Integer.BYTES;
  }

  private long newChunk(int pile) {
    chunksOfPile[pile].add(chunkCount);
    return chunks + (long) CHUNK_BYTES * chunkCount++;
  }

  /** Moves all sightings so far to the disk, if they have filled their share of memory. */
  void spillIfFull(Cancellation cancellation) throws IOException {
    if (chunkCount < MOST_BYTES / CHUNK_BYTES) {
      return;
    }
    spill = spill != null ? spill : new Spill(spillPath, piles());
    for (int pile = 0; pile < piles(); pile++) {
      IntArrayList own = chunksOfPile[pile];
      long length = 0;
      for (int i = 0; i < own.size(); i++) {
        long chunk = chunks + (long) CHUNK_BYTES * own.get(i);
        long bytes = 4L * length(pile, i, chunk);
        MemorySegment.copy(view(chunk, bytes), 0, spilled, length, bytes);
        length += bytes;
      }
      spill.add(pile, spilled.asSlice(0, length));
      own.clear();
      ends[pile] = 0;
      cancellation.check();
    }
    chunkCount = 0;
  }

  @SuppressWarnings("restricted")
  private static MemorySegment view(long address, long bytes) {
    return MemorySegment.ofAddress(address).reinterpret(bytes);
  }

  int piles() {
    return ends.length;
  }

  /** The key that has a place in a pile. */
  int key(int pile, int place) {
    return place << pileBits | pile;
  }

  /**
   * Sorts a pile by key, and returns the address of the result, which the next call overwrites.
   *
   * @param starts gets the index of each place's first sighting, and of the end
   */
  long sort(int pile, int[] starts, Cancellation cancellation) throws IOException {
    long spilledEnd = spilled.address() + (spill == null ? 0 : spill.read(pile, spilled));
    IntArrayList own = chunksOfPile[pile];
    int[] next = new int[KEYS_IN_PILE];
    for (long at = spilled.address(); at < spilledEnd; at += CHUNK_BYTES) {
      count(at, (int) Math.min(CHUNK_BYTES, spilledEnd - at) / 4, next);
      cancellation.check();
    }
    for (int i = 0; i < own.size(); i++) {
      long chunk = chunks + (long) CHUNK_BYTES * own.get(i);
      fetch(own, i);
      count(chunk, length(pile, i, chunk), next);
      cancellation.check();
    }
    for (int place = 0; place < KEYS_IN_PILE; place++) {
      starts[place + 1] = starts[place] + next[place];
      next[place] = starts[place];
    }
    for (long at = spilled.address(); at < spilledEnd; at += CHUNK_BYTES) {
      deal(at, (int) Math.min(CHUNK_BYTES, spilledEnd - at) / 4, next);
      cancellation.check();
    }
    for (int i = 0; i < own.size(); i++) {
      long chunk = chunks + (long) CHUNK_BYTES * own.get(i);
      fetch(own, i);
      deal(chunk, length(pile, i, chunk), next);
      cancellation.check();
    }
    return sorted;
  }

  /** At every so many chunks of a pile, brings in that many. */
  private void fetch(IntArrayList own, int index) {
    for (int i = index;
        index % FETCHED_CHUNKS == 0 && i < Math.min(own.size(), index + FETCHED_CHUNKS);
        i++) {
      long chunk = chunks + (long) CHUNK_BYTES * own.get(i);
      Prefetch.range(chunk, chunk + CHUNK_BYTES);
    }
  }

  private int length(int pile, int index, long chunk) {
    return (index + 1 < chunksOfPile[pile].size() ? CHUNK_BYTES : (int) (ends[pile] - chunk)) / 4;
  }

  private static void count(long chunk, int length, int[] counts) {
    for (int i = 0; i < length; i++) {
      counts[Memory.i32(chunk + 4L * i) >>> KEY_SHIFT]++;
    }
  }

  private void deal(long chunk, int length, int[] next) {
    for (int i = 0; i < length; i++) {
      int sighting = Memory.i32(chunk + 4L * i);
      Memory.put32(sorted + 4L * next[sighting >>> KEY_SHIFT]++, sighting);
    }
  }

  @Override
  public void close() throws IOException {
    arena.close();
    if (spill != null) {
      spill.close();
    }
  }
}
