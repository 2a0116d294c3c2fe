package io.evenkeel.index.delta;

import io.evenkeel.index.segment.TermField;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Numbers terms in order of arrival. A {@link #copy} shares the arrays, and shows only the terms
 * that had come when it was made. That is safe without a lock: later terms only fill cells that
 * were empty, and an array that grows is replaced.
 *
 * <p>A cell is two longs. The first is the term itself if that has up to seven bytes or twelve
 * small letters, and otherwise its hash. The second is its number plus one, and above that a
 * <em>note</em> for the writer's own use. So most tokens cost the writer one cache miss.
 */
final class Dictionary {
  private static final int LONGEST_IN_CELL = Long.BYTES - 1;
  private static final int MOST_LETTERS = 12;

  /** Repeats a byte in each byte of a long. */
  private static final long EACH = 0x0101_0101_0101_0101L;

  private long[] cells;
  private byte[] bytes;
  private int[] starts;
  private long[] hashes;
  private int size;

  /** With room for that many terms and bytes of them. */
  Dictionary(int terms, int termBytes) {
    this(new long[cellsFor(terms)], new byte[termBytes], new int[terms + 1], new long[terms], 0);
  }

  /** At most two cells in three are used. */
  private static int cellsFor(int terms) {
    return 4 * Integer.highestOneBit(terms + terms / 2 + 4);
  }

  private Dictionary(long[] cells, byte[] bytes, int[] starts, long[] hashes, int size) {
    this.cells = cells;
    this.bytes = bytes;
    this.starts = starts;
    this.hashes = hashes;
    this.size = size;
  }

  Dictionary copy() {
    return new Dictionary(cells, bytes, starts, hashes, size);
  }

  int size() {
    return size;
  }

  int termBytes() {
    return starts[size];
  }

  long heapBytes() {
    return 8L * cells.length + bytes.length + 4L * starts.length + 8L * hashes.length;
  }

  /** The cell that has the term, or else the one where it would go. */
  int cellOf(byte[] term, int from, int to, long hash) {
    long key = key(term, from, to, hash);
    for (int cell = firstCell(hash, cells); ; cell = (cell + 2) & (cells.length - 1)) {
      int number = numberIn(cell);
      if (number < 0 || (cells[cell] == key && (key >= 0 || spells(number, term, from, to)))) {
        return cell;
      }
    }
  }

  private static int firstCell(long hash, long[] cells) {
    return (int) (hash >>> 32) & (cells.length - 2);
  }

  /** Lengths are as good as random, so the three forms are all made, and chosen by masks. */
  private static long key(byte[] term, int from, int to, long hash) {
    long length = (long) to - from;
    long first = eightOrFewer(term, from);
    long beyond = Math.min(MOST_LETTERS, length) - Long.BYTES;
    long restMask = ~(-1L << (Byte.SIZE * beyond));
    long rest = eightOrFewer(term, from + Long.BYTES) & restMask;
    // The bytes 0x60 to 0x7F, which include the small letters, differ only in five bits.
    long others = ((first ^ 0x60 * EACH) | ((rest ^ 0x60 * EACH) & restMask)) & ~(0x1F * EACH);
    long isHashed = (others | -others | (MOST_LETTERS - length)) >> 63;
    long letters = (beyond + 1) << 60 | lowFives(rest) << 40 | lowFives(first);
    long longKey = (letters & ~isHashed) | ((hash | Long.MIN_VALUE) & isHashed);
    long shortKey = (first & ~(-1L << (Byte.SIZE * length))) | length << 56;
    long isLong = (LONGEST_IN_CELL - length) >> 63;
    return (shortKey & ~isLong) | (longKey & isLong);
  }

  /** The low five bits of each byte, side by side. */
  private static long lowFives(long bytes) {
    long twos = (bytes & 0x001F_001F_001F_001FL) | (bytes >>> 3 & 0x03E0_03E0_03E0_03E0L);
    long fours = (twos & 0x0000_03FF_0000_03FFL) | (twos >>> 6 & 0x000F_FC00_000F_FC00L);
    return (fours & 0xF_FFFFL) | (fours >>> 12 & 0xFF_FFF0_0000L);
  }

  /** Has zeros for the bytes past the array's end. */
  private static long eightOrFewer(byte[] bytes, int from) {
    if (from + Long.BYTES <= bytes.length) {
      return eight(bytes, from);
    }
    long fewer = 0;
    for (int at = bytes.length - 1; at >= from; at--) {
      fewer = fewer << Byte.SIZE | (bytes[at] & 0xFF);
    }
    return fewer;
  }

  /** For a term of eight bytes or more. It is quicker than {@code Arrays.equals} for short ones. */
  private boolean spells(int number, byte[] term, int from, int to) {
    int start = starts[number];
    int last = to - from - Long.BYTES;
    if (starts[number + 1] - start != to - from) {
      return false;
    }
    long differs = eight(bytes, start + last) ^ eight(term, from + last);
    for (int at = 0; at < last; at += Long.BYTES) {
      differs |= eight(bytes, start + at) ^ eight(term, from + at);
    }
    return differs == 0;
  }

  private static long eight(byte[] bytes, int at) {
    return (long) BitUtil.VH_LE_LONG.get(bytes, at);
  }

  /** The number of the term in a cell, or {@link TermField#NO_TERM}. */
  int numberIn(int cell) {
    int number = (int) cells[cell + 1] - 1;
    return number < size ? number : TermField.NO_TERM;
  }

  int noteIn(int cell) {
    return (int) (cells[cell + 1] >>> 32);
  }

  void setNote(int cell, int note) {
    cells[cell + 1] = (long) note << 32 | (cells[cell + 1] & 0xFFFF_FFFFL);
  }

  /** The number in a hash's first cell, or 0. Reading it brings the cell into the cache. */
  int likelyNumber(long hash) {
    int number = (int) cells[firstCell(hash, cells) + 1] - 1;
    return number & ((number - size) & ~number) >> 31;
  }

  int start(int number) {
    return starts[number];
  }

  /** Brings a term's bytes into the cache. */
  int touch(int number) {
    return starts[number] < bytes.length ? bytes[starts[number]] : 0;
  }

  /** Makes room for that many more terms, which may move the others to new cells. */
  void reserve(int more) {
    if (cellsFor(size + more) > cells.length) {
      long[] larger = new long[cellsFor(size + more)];
      for (int old = 0; old < cells.length; old += 2) {
        if (cells[old + 1] != 0) {
          int cell = firstCell(hashes[numberIn(old)], larger);
          while (larger[cell + 1] != 0) {
            cell = (cell + 2) & (larger.length - 1);
          }
          larger[cell] = cells[old];
          larger[cell + 1] = cells[old + 1];
        }
      }
      cells = larger;
    }
  }

  /** Puts a term in the empty cell where it goes, and returns its number. */
  int add(int cell, byte[] term, int from, int to, long hash) {
    int start = starts[size];
    if (size == hashes.length || start + to - from > bytes.length) {
      bytes = ArrayUtil.grow(bytes, 2 * (start + to - from));
      hashes = ArrayUtil.grow(hashes, 2 * size + 1);
      starts = ArrayUtil.grow(starts, hashes.length + 1);
    }
    System.arraycopy(term, from, bytes, start, to - from);
    hashes[size] = hash;
    starts[++size] = start + to - from;
    cells[cell] = key(term, from, to, hash);
    cells[cell + 1] = size;
    return size - 1;
  }

  BytesRef copy(int number, BytesRefBuilder buffer) {
    buffer.copyBytes(bytes, starts[number], starts[number + 1] - starts[number]);
    return buffer.get();
  }

  /** Points {@code out} at a term's bytes. */
  BytesRef term(int number, BytesRef out) {
    out.bytes = bytes;
    out.offset = starts[number];
    out.length = starts[number + 1] - starts[number];
    return out;
  }
}
