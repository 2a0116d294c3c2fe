package io.evenkeel.replication.client;

import io.evenkeel.wire.ByteReader;
import java.nio.ByteBuffer;

/**
 * A cache of byte strings by 64-bit hash, in which the newest overwrite the oldest. It holds no
 * object for an entry, so the collector has nothing to copy or mark however fast entries change.
 * Memory is taken as it fills. Confined to one thread.
 *
 * <p>An entry's <em>address</em> is the number of bytes that were put or skipped before it.
 */
final class ByteRing {
  static final long NOWHERE = -1;
  static final int LARGEST_ENTRY = 64 << 10;

  /** No entry spans two. */
  private static final int CHUNK_BYTES = 4 * LARGEST_ENTRY;

  /** The table's longs for one set of four places, which is a cache line. */
  private static final int SET_LONGS = 8;

  private static final int LINE_BYTES = 64;

  /** That of a hit with a few short fields. */
  private static final int USUAL_ENTRY_BYTES = 200;

  /** The table has a place for this many bytes of entries. */
  private static final int BYTES_PER_PLACE = USUAL_ENTRY_BYTES / 2;

  private final byte[][] chunks;
  private final long capacity;

  /** Pairs of a hash and an address. A hash has a place in one set, or none. */
  private long[] table = new long[SET_LONGS];

  /** Starts a lap on, so that the address 0 of an empty place is long overwritten. */
  private long end;

  /** Keeps the compiler from dropping the loads of {@link #prefetch}. */
  @SuppressWarnings("UnusedVariable")
  private long loaded;

  ByteRing(long bytes) {
    chunks = new byte[(int) (bytes / CHUNK_BYTES)][];
    capacity = (long) chunks.length * CHUNK_BYTES;
    end = 2 * capacity;
  }

  /** The address of the entry that was last put with that hash, or {@link #NOWHERE}. */
  long find(long hash) {
    int place = placeFor(hash);
    long address = table[place + 1];
    return table[place] == hash && end - address < capacity ? address : NOWHERE;
  }

  /**
   * Has the processor load what finding and reading these entries will need. Each would otherwise
   * wait for memory twice, and here all wait at once.
   */
  void prefetch(long[] hashes) {
    long sum = 0;
    for (long hash : hashes) {
      sum += table[setOf(hash)] + table[setOf(hash) + SET_LONGS - 1];
    }
    for (long hash : hashes) {
      long address = find(hash);
      if (address != NOWHERE) {
        byte[] chunk = chunks[chunkOf(address)];
        for (int line = 0; line <= USUAL_ENTRY_BYTES; line += LINE_BYTES) {
          sum += chunk[offsetOf(address + line)];
        }
      }
    }
    loaded += sum;
  }

  /** The reader is good until the next {@link #put}, and does not know where the entry ends. */
  ByteReader read(long address) {
    var in = new ByteReader(chunks[chunkOf(address)]);
    in.seek(offsetOf(address));
    return in;
  }

  /** Whether the entry is in the oldest quarter, or gone. */
  boolean isOld(long address) {
    return end - address > capacity - capacity / 4;
  }

  /** An entry that is too large is left out, and any earlier one with its hash stays. */
  void put(long hash, ByteBuffer entry) {
    int length = entry.remaining();
    if (length > LARGEST_ENTRY || capacity == 0) {
      return;
    }
    if (offsetOf(end) + length > CHUNK_BYTES) {
      end += CHUNK_BYTES - offsetOf(end);
    }
    if (chunks[chunkOf(end)] == null) {
      chunks[chunkOf(end)] = new byte[CHUNK_BYTES];
      growTableFor((chunkOf(end) + 1L) * CHUNK_BYTES);
    }
    entry.get(chunks[chunkOf(end)], offsetOf(end), length);
    enter(hash, end);
    end += length;
  }

  private void enter(long hash, long address) {
    int place = placeFor(hash);
    table[place] = hash;
    table[place + 1] = address;
  }

  /** The place that has the hash, or else the one in its set with the oldest entry. */
  private int placeFor(long hash) {
    int set = setOf(hash);
    int oldest = set;
    for (int place = set; place < set + SET_LONGS; place += 2) {
      if (table[place] == hash) {
        return place;
      }
      oldest = table[place + 1] < table[oldest + 1] ? place : oldest;
    }
    return oldest;
  }

  private int setOf(long hash) {
    return (int) hash * SET_LONGS & (table.length - 1);
  }

  private void growTableFor(long bytes) {
    long[] old = table;
    int longs = 2 * Integer.highestOneBit((int) (bytes / BYTES_PER_PLACE));
    if (longs > old.length) {
      table = new long[longs];
      for (int place = 0; place < old.length; place += 2) {
        if (old[place + 1] != 0) {
          enter(old[place], old[place + 1]);
        }
      }
    }
  }

  private int chunkOf(long address) {
    return (int) (address / CHUNK_BYTES % chunks.length);
  }

  private static int offsetOf(long address) {
    return (int) (address % CHUNK_BYTES);
  }
}
