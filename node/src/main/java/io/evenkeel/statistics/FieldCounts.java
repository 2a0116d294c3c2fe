package io.evenkeel.statistics;

import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.ByteWriter;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;

/**
 * The counts of one field.
 *
 * @param terms each term and its number of listings, packed in byte order. A node merges sixteen of
 *     these at once, which as maps would not fit a small heap
 */
record FieldCounts(long docCount, long sumTotalTermFreq, byte[] terms) {
  /** Walks the packed terms. Past the end, {@code term} is stale and {@code present} false. */
  private static final class Cursor {
    private final ByteReader in;
    private byte[] term = {};
    private long docFreq;
    private boolean present;

    Cursor(byte[] packed) {
      in = new ByteReader(packed);
      advance();
    }

    void advance() {
      present = in.remaining() > 0;
      if (present) {
        term = in.readBytes();
        docFreq = in.readUnsigned();
      }
    }
  }

  static void pack(ByteWriter out, byte[] term, long docFreq) {
    out.writeBytes(term);
    out.writeUnsigned(docFreq);
  }

  void forEach(ObjLongConsumer<byte[]> action) {
    for (var cursor = new Cursor(terms); cursor.present; cursor.advance()) {
      action.accept(cursor.term, cursor.docFreq);
    }
  }

  FieldCounts plus(FieldCounts other) {
    var out = new ByteWriter(Math.max(terms.length, other.terms.length));
    var a = new Cursor(terms);
    var b = new Cursor(other.terms);
    while (a.present || b.present) {
      int order = !b.present ? -1 : !a.present ? 1 : Arrays.compareUnsigned(a.term, b.term);
      pack(
          out,
          order <= 0 ? a.term : b.term,
          (order <= 0 ? a.docFreq : 0) + (order >= 0 ? b.docFreq : 0));
      if (order <= 0) {
        a.advance();
      }
      if (order >= 0) {
        b.advance();
      }
    }
    return new FieldCounts(
        docCount + other.docCount, sumTotalTermFreq + other.sumTotalTermFreq, out.toByteArray());
  }

  FieldCounts withCounts(ToLongFunction<byte[]> byTerm) {
    var out = new ByteWriter(terms.length);
    forEach((term, _) -> pack(out, term, byTerm.applyAsLong(term)));
    return new FieldCounts(docCount, sumTotalTermFreq, out.toByteArray());
  }

  FieldCounts above(long floor) {
    var out = new ByteWriter();
    forEach(
        (term, docFreq) -> {
          if (docFreq > floor) {
            pack(out, term, docFreq);
          }
        });
    return new FieldCounts(docCount, sumTotalTermFreq, out.toByteArray());
  }
}
