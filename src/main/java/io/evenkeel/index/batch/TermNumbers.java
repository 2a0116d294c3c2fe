package io.evenkeel.index.batch;

import com.carrotsearch.hppc.BitMixer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.BytesRefComparator;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.StringSorter;

/** Numbers distinct terms from 0. A cell holds a short term whole, so finding it reads one line. */
final class TermNumbers {
  /** How many terms are looked up together. */
  static final int QUEUE = 64;

  private static final int INLINE_BYTES = 11;

  /** Stands for the length of a term that a cell holds only the start and a hash of. */
  private static final int LONG_TERM = 0xFF;

  private static final long NUMBER = 0xFFFF_FFFFL;

  /** Two longs a cell: eight bytes of the term; then three more, its length, and its number + 1. */
  private long[] cells = new long[2 * 1024];

  private byte[] bytes = new byte[0];
  private int[] starts = new int[1];
  private int size;

  private final long[] heads = new long[QUEUE];
  private final long[] tails = new long[QUEUE];
  private final BytesRefBuilder[] longTerms =
      Stream.generate(BytesRefBuilder::new).limit(QUEUE).toArray(BytesRefBuilder[]::new);
  private final byte[] unpacked = new byte[Long.BYTES + Integer.BYTES];
  private int queued;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads.
  private long lastTouched;

  long bytes() {
    return (long) Long.BYTES * cells.length + bytes.length + 2L * Integer.BYTES * starts.length;
  }

  /**
   * Queues a term. Returns whether the queue is full, and must now be {@linkplain #drain drained}.
   */
  boolean enqueue(BytesRef term) {
    long rest;
    if (term.length <= INLINE_BYTES) {
      rest = pack(term, Long.BYTES, INLINE_BYTES) << 8 | term.length;
    } else {
      rest = StringHelper.murmurhash3_x86_32(term, 0) | LONG_TERM;
      longTerms[queued].copyBytes(term);
    }
    heads[queued] = pack(term, 0, Long.BYTES);
    tails[queued] = rest << Integer.SIZE;
    return ++queued == QUEUE;
  }

  /** Puts the queued terms' numbers into the array, and returns the index after them. */
  int drain(int[] numbers, int from) {
    // With no branch to wait for, the processor fetches all the cells from memory at once.
    long touched = 0;
    for (int i = 0; i < queued; i++) {
      touched += cells[home(heads[i], tails[i], cells)];
    }
    lastTouched = touched;
    for (int i = 0; i < queued; i++) {
      numbers[from + i] = numberOf(heads[i], tails[i], longTerms[i].get());
    }
    int end = from + queued;
    queued = 0;
    return end;
  }

  private int numberOf(long head, long tail, BytesRef ifLong) {
    int length = (int) (tail >>> Integer.SIZE) & 0xFF;
    int cell = home(head, tail, cells);
    for (; cells[cell + 1] != 0; cell = (cell + 2) & (cells.length - 1)) {
      if (cells[cell] == head && (cells[cell + 1] & ~NUMBER) == tail) {
        int number = (int) cells[cell + 1] - 1;
        if (length != LONG_TERM || ifLong.bytesEquals(get(number, new BytesRef()))) {
          return number;
        }
      }
    }
    cells[cell] = head;
    cells[cell + 1] = tail | (size + 1);
    if (length == LONG_TERM) {
      return add(ifLong);
    }
    BitUtil.VH_LE_LONG.set(unpacked, 0, head);
    BitUtil.VH_LE_INT.set(unpacked, Long.BYTES, (int) (tail >>> (Integer.SIZE + 8)));
    return add(new BytesRef(unpacked, 0, length));
  }

  private static long pack(BytesRef term, int from, int to) {
    int count = Math.clamp(term.length - from, 0, to - from);
    int at = term.offset + from;
    if (at + Long.BYTES <= term.bytes.length) {
      // Two shifts, as one cannot be by 64. A loop would mispredict its end for most terms.
      long beyond = (-1L << (4 * count)) << (4 * count);
      return (long) BitUtil.VH_LE_LONG.get(term.bytes, at) & ~beyond;
    }
    long packed = 0;
    for (int i = 0; i < count; i++) {
      packed |= (term.bytes[at + i] & 0xFFL) << (Byte.SIZE * i);
    }
    return packed;
  }

  private static int home(long head, long tail, long[] cells) {
    return (int) BitMixer.mix64(head ^ tail * 31) & (cells.length - 2);
  }

  private int add(BytesRef term) {
    bytes = ArrayUtil.grow(bytes, starts[size] + term.length);
    starts = ArrayUtil.grow(starts, size + 2);
    System.arraycopy(term.bytes, term.offset, bytes, starts[size], term.length);
    starts[size + 1] = starts[size] + term.length;
    if (3 * size > cells.length) {
      grow();
    }
    return size++;
  }

  private void grow() {
    long[] grown = new long[4 * cells.length];
    for (int old = 0; old < cells.length; old += 2) {
      if (cells[old + 1] != 0) {
        int cell = home(cells[old], cells[old + 1] & ~NUMBER, grown);
        while (grown[cell + 1] != 0) {
          cell = (cell + 2) & (grown.length - 1);
        }
        grown[cell] = cells[old];
        grown[cell + 1] = cells[old + 1];
      }
    }
    cells = grown;
  }

  /** Points {@code out} at a term. */
  BytesRef get(int number, BytesRef out) {
    out.bytes = bytes;
    out.offset = starts[number];
    out.length = starts[number + 1] - starts[number];
    return out;
  }

  /** The numbers, in the order of their terms' bytes. */
  int[] sorted() {
    int[] numbers = IntStream.range(0, size).toArray();
    new StringSorter(BytesRefComparator.NATURAL) {
      @Override
      protected void get(BytesRefBuilder builder, BytesRef result, int i) {
        TermNumbers.this.get(numbers[i], result);
      }

      @Override
      protected void swap(int i, int j) {
        int number = numbers[i];
        numbers[i] = numbers[j];
        numbers[j] = number;
      }
    }.sort(0, size);
    return numbers;
  }
}
