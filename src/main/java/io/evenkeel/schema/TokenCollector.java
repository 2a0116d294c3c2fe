package io.evenkeel.schema;

import io.evenkeel.wire.ByteWriter;
import io.evenkeel.wire.Hashes;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/** Makes one field's {@link FieldTokens}, on one thread. */
final class TokenCollector {
  private static final int CHARS_PER_DISTINCT_TERM = 8;
  private static final int MOST_EXPECTED_TERMS = 4096;

  /** A term's length takes no more. */
  private static final int LENGTH_BYTES = 3;

  private final String field;
  private final FieldTokens.Kind kind;
  private final ByteWriter order;
  private byte[] spellings;
  private int spelled;

  /** An open-addressed table. A cell is 0, or half of a term's hash above its index plus one. */
  private long[] cells;

  /** For each term, where its bytes start above how many they are. */
  private long[] places;

  private int terms;
  private int size;
  private int skipped;

  TokenCollector(String field, FieldTokens.Kind kind, String firstValue) {
    this.field = field;
    this.kind = kind;
    boolean text = kind == FieldTokens.Kind.TEXT;
    int expected =
        text ? Math.min(MOST_EXPECTED_TERMS, firstValue.length() / CHARS_PER_DISTINCT_TERM + 1) : 1;
    order = new ByteWriter(text ? 3 * expected + 16 : 0);
    spellings = new byte[text ? CHARS_PER_DISTINCT_TERM * expected : firstValue.length() + 4];
    cells = new long[4 * Integer.highestOneBit(expected)];
    places = new long[expected];
  }

  void add(BytesRef term, int increment) {
    int index = indexOf(term);
    if (kind == FieldTokens.Kind.TEXT) {
      if (increment + skipped != 1) {
        order.writeUnsigned(FieldTokens.GAP);
        order.writeUnsigned(increment + skipped);
      }
      order.writeUnsigned(index + 1);
      skipped = 0;
      size++;
    }
  }

  void endValue(int trailingPositions) {
    skipped += trailingPositions + LuceneLayout.GAP_BETWEEN_VALUES;
  }

  private int indexOf(BytesRef term) {
    int hash = (int) Hashes.of(term.bytes, term.offset, term.length);
    int at = hash & (cells.length - 1);
    for (long cell; (cell = cells[at]) != 0; at = (at + 1) & (cells.length - 1)) {
      if ((int) (cell >>> 32) == hash && spells((int) cell - 1, term)) {
        return (int) cell - 1;
      }
    }
    spell(term);
    cells[at] = (long) hash << 32 | terms;
    if (2 * terms > cells.length) {
      growCells();
    }
    return terms - 1;
  }

  private boolean spells(int index, BytesRef term) {
    int start = (int) (places[index] >>> 32);
    int end = start + (int) places[index];
    return Arrays.equals(spellings, start, end, term.bytes, term.offset, term.offset + term.length);
  }

  /** Appends the term as {@link ByteWriter#writeBytes} would. */
  private void spell(BytesRef term) {
    if (terms == places.length || spelled + LENGTH_BYTES + term.length > spellings.length) {
      places = ArrayUtil.grow(places, 2 * terms + 1);
      spellings = ArrayUtil.grow(spellings, 2 * spelled + LENGTH_BYTES + term.length);
    }
    int rest = term.length;
    for (; rest >= 0x80; rest >>>= 7) {
      spellings[spelled++] = (byte) (rest | 0x80);
    }
    spellings[spelled++] = (byte) rest;
    System.arraycopy(term.bytes, term.offset, spellings, spelled, term.length);
    places[terms++] = (long) spelled << 32 | term.length;
    spelled += term.length;
  }

  private void growCells() {
    long[] larger = new long[4 * cells.length];
    for (long cell : cells) {
      if (cell != 0) {
        int at = (int) (cell >>> 32) & (larger.length - 1);
        while (larger[at] != 0) {
          at = (at + 1) & (larger.length - 1);
        }
        larger[at] = cell;
      }
    }
    cells = larger;
  }

  FieldTokens finish() {
    int tokens = kind == FieldTokens.Kind.TEXT ? size : terms;
    return new FieldTokens(
        field, kind, terms, Arrays.copyOf(spellings, spelled), tokens, order.toByteArray());
  }
}
