package io.evenkeel.index.base;

import io.evenkeel.index.segment.Memory;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Visibility;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Map;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * The layout of a base's rows. A row is one cache line with all that a hit shows of its slot. The
 * stamps, the digests and the first sequence numbers follow the rows. Nested objects lack the last.
 */
final class Rows {
  static final int BYTES = 64;
  static final int TIE_BREAK = 0;
  static final int SEQ_NO = 8;
  static final int PRIMARY_TERM = 16;

  /** An int: the role, above a byte with the id's length. */
  private static final int ROLE = 24;

  /** The id, or if it is too long to fit, the place of its entry. A UUID fits. */
  private static final int ID = 28;

  private static final int TOO_LONG = 0xFF;

  private Rows() {}

  /** Writes the section and returns where it starts. It numbers the roles that it meets. */
  static long write(
      Seating seating,
      boolean ofObjects,
      int[] idPlaces,
      Map<Visibility, Integer> roles,
      FileWriter out,
      Cancellation cancellation)
      throws IOException {
    long start = out.section();
    var row = ByteBuffer.allocate(BYTES).order(ByteOrder.nativeOrder());
    var buffer = new BytesRefBuilder();
    long[] columns = new long[3 * seating.size()];
    for (int slot = 0; slot < seating.size(); slot++) {
      Segment from = seating.segment(slot);
      int at = seating.sourceSlot(slot);
      int role = roles.computeIfAbsent(from.roles().get(from.role(at)), _ -> roles.size());
      BytesRef id = from.id(at, buffer);
      boolean fits = id.length <= BYTES - ID;
      Arrays.fill(row.array(), (byte) 0);
      row.putLong(TIE_BREAK, from.tieBreak(at))
          .putLong(SEQ_NO, from.seqNo(at))
          .putLong(PRIMARY_TERM, from.primaryTerm(at))
          .putInt(ROLE, role << Byte.SIZE | (fits ? id.length : TOO_LONG));
      if (fits) {
        row.put(ID, id.bytes, id.offset, id.length);
      } else {
        row.putInt(ID, idPlaces[slot]);
      }
      out.append(MemorySegment.ofArray(row.array()));
      columns[slot] = from.stamp(at);
      columns[seating.size() + slot] = from.digest(at);
      columns[2 * seating.size() + slot] = from.firstSeqNo(at);
      cancellation.check();
    }
    out.append(
        MemorySegment.ofArray(columns)
            .asSlice(0, (ofObjects ? 2L : 3L) * Long.BYTES * seating.size()));
    return start;
  }

  static int role(long row) {
    return Memory.i32(row + ROLE) >>> Byte.SIZE;
  }

  static BytesRef id(long row, long idEntries, BytesRefBuilder buffer) {
    int length = Memory.i32(row + ROLE) & 0xFF;
    return length == TOO_LONG
        ? KeyEntry.term(idEntries + Memory.u32(row + ID), buffer)
        : Memory.read(row + ID, length, buffer);
  }
}
