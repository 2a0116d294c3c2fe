package io.evenkeel.replication.cache;

import io.evenkeel.wire.ByteReader;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A cache of byte strings by 64-bit hash, in which the newest overwrite the oldest. It holds no
 * object for an entry, so the collector has nothing to copy or mark however fast entries change.
 * Memory is taken as it fills. Confined to one thread.
 *
 * <p>An entry's <em>address</em> is the number of bytes that were put or skipped before it. An
 * entry starts with its hash. A <em>place</em> in the table holds the low bits of an address, under
 * the high bits of that hash. A hash has a place in one set, or none.
 */
final class ByteRing {
  static final long NOWHERE = -1;
  static final int LARGEST_ENTRY = 64 << 10;

  /** No entry spans two chunks. */
  private static final int LEAST_CHUNK_BYTES = 4 * LARGEST_ENTRY;

  /**
   * A region of a router's heap. An array that fills one is never copied, where smaller ones made
   * the collector pause for 100 ms and more while the ring filled.
   */
  private static final int MOST_CHUNK_BYTES = 4 << 20;

  private static final int LEAST_CHUNKS = 16;

  /** A chunk's array is shorter by this much, so that its header fits the region too. */
  private static final int UNUSED_BYTES = 256;

  /** A cache line. With the table under half full, hardly any set overflows. */
  private static final int SET_PLACES = 8;

  private static final long ADDRESS_MASK = (1L << 44) - 1;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private static final int LINE_BYTES = 64;

  /** That of a hit with a few short fields. */
  private static final int USUAL_ENTRY_BYTES = 200;

  /** The table has a place for about this many bytes of entries. */
  private static final int BYTES_PER_PLACE = 64;

  /** The table takes its full size past this, while moving its entries is still quick. */
  private static final long SMALL_TABLE_BYTES = 4 << 20;

  private final int chunkBytes;
  private final byte[][] chunks;
  private final long capacity;

  private long[] table = new long[SET_PLACES];

  /** Starts a lap on, so that the address 0 of an empty place is long overwritten. */
  private long end;

  /** Keeps the compiler from dropping the loads of {@link #prefetch}. */
  @SuppressWarnings("UnusedVariable")
  private long loaded;

  ByteRing(long bytes) {
    chunkBytes =
        Math.clamp(Long.highestOneBit(bytes / LEAST_CHUNKS), LEAST_CHUNK_BYTES, MOST_CHUNK_BYTES);
    chunks = new byte[(int) (bytes / chunkBytes)][];
    capacity = (long) chunks.length * chunkBytes;
    end = 2 * capacity;
  }

  /** The address of the entry that was last put with that hash, or {@link #NOWHERE}. */
  long find(long hash) {
    int place = placeOf(hash);
    return place < 0 ? NOWHERE : addressAt(table[place]);
  }

  /**
   * Has the processor load what finding and reading these entries will need. Each would otherwise
   * wait for memory twice, and here all wait at once.
   */
  void prefetch(long[] hashes) {
    long sum = 0;
    for (long hash : hashes) {
      sum += table[setOf(hash)] + table[setOf(hash) + SET_PLACES - 1];
    }
    for (long hash : hashes) {
      for (int place = setOf(hash), last = place + SET_PLACES; place < last; place++) {
        if (mayBeFor(hash, table[place])) {
          sum += load(addressAt(table[place]));
        }
      }
    }
    loaded += sum;
  }

  private long load(long address) {
    byte[] chunk = chunks[chunkOf(address)];
    long sum = 0;
    for (int line = 0; line <= USUAL_ENTRY_BYTES; line += LINE_BYTES) {
      sum += chunk[Math.min(offsetOf(address) + line, chunk.length - 1)];
    }
    return sum;
  }

  /** The reader is good until the next {@link #put}, and does not know where the entry ends. */
  ByteReader read(long address) {
    var in = new ByteReader(chunks[chunkOf(address)]);
    in.seek(offsetOf(address) + Long.BYTES);
    return in;
  }

  /** Whether the entry is in the oldest quarter, or gone. */
  boolean isOld(long address) {
    return end - address > capacity - capacity / 4;
  }

  /** An entry that is too large is left out, and any earlier one with its hash stays. */
  void put(long hash, ByteBuffer entry) {
    int length = Long.BYTES + entry.remaining();
    if (length > LARGEST_ENTRY || capacity == 0) {
      return;
    }
    if (offsetOf(end) + length > chunkBytes - UNUSED_BYTES) {
      end += chunkBytes - offsetOf(end);
    }
    if (chunks[chunkOf(end)] == null) {
      chunks[chunkOf(end)] = new byte[chunkBytes - UNUSED_BYTES];
      growTableFor((chunkOf(end) + 1L) * chunkBytes);
    }
    enter(hash, end);
    LONGS.set(chunks[chunkOf(end)], offsetOf(end), hash);
    entry.get(chunks[chunkOf(end)], offsetOf(end) + Long.BYTES, entry.remaining());
    end += length;
  }

  private void enter(long hash, long address) {
    int own = placeOf(hash);
    table[own < 0 ? oldestIn(setOf(hash)) : own] =
        (hash & ~ADDRESS_MASK) | (address & ADDRESS_MASK);
  }

  /** The place of the hash's entry, or -1. */
  private int placeOf(long hash) {
    for (int place = setOf(hash), last = place + SET_PLACES; place < last; place++) {
      if (mayBeFor(hash, table[place]) && hashAt(addressAt(table[place])) == hash) {
        return place;
      }
    }
    return -1;
  }

  private int oldestIn(int set) {
    int oldest = set;
    for (int place = set + 1; place < set + SET_PLACES; place++) {
      oldest = ageOf(table[place]) > ageOf(table[oldest]) ? place : oldest;
    }
    return oldest;
  }

  private boolean mayBeFor(long hash, long held) {
    return ((hash ^ held) & ~ADDRESS_MASK) == 0 && isLive(held);
  }

  private boolean isLive(long held) {
    return held != 0 && ageOf(held) < capacity;
  }

  private long ageOf(long held) {
    return (end - held) & ADDRESS_MASK;
  }

  private long addressAt(long held) {
    return end - ageOf(held);
  }

  private long hashAt(long address) {
    return (long) LONGS.get(chunks[chunkOf(address)], offsetOf(address));
  }

  private int setOf(long hash) {
    return (int) hash * SET_PLACES & (table.length - 1);
  }

  private void growTableFor(long usedBytes) {
    long[] old = table;
    long bytes = usedBytes > SMALL_TABLE_BYTES ? capacity : Math.min(capacity, SMALL_TABLE_BYTES);
    int places = Integer.highestOneBit((int) (bytes * 3 / 2 / BYTES_PER_PLACE));
    if (places > old.length) {
      table = new long[places];
      for (long held : old) {
        if (isLive(held)) {
          enter(hashAt(addressAt(held)), addressAt(held));
        }
      }
    }
  }

  private int chunkOf(long address) {
    return (int) ((address >>> Integer.numberOfTrailingZeros(chunkBytes)) % chunks.length);
  }

  private int offsetOf(long address) {
    return (int) address & (chunkBytes - 1);
  }
}
