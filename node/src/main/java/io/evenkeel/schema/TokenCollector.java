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

  /** So many empty positions leave room in an int for those of the tokens. */
  private static final int MOST_BETWEEN_VALUES = 1 << 30;

  /** A term's length takes no more. */
  private static final int LENGTH_BYTES = 3;

  private final String field;
  private final FieldTokens.Kind kind;
  private final ByteWriter order;
  private byte[] spellings;
  private int spelled;

  /** An open-addressed table. A cell is 0, or a term's index plus one. */
  private int[] cells;

  /** For each term, where its bytes start, above 16 bits of its hash and 16 of its length. */
  private long[] places;

  private int terms;
  private int size;
  private int skipped;
  private int betweenValues;

  TokenCollector(String field, FieldTokens.Kind kind, String firstValue) {
    this.field = field;
    this.kind = kind;
    boolean text = kind == FieldTokens.Kind.TEXT;
    int expected =
        text ? Math.min(MOST_EXPECTED_TERMS, firstValue.length() / CHARS_PER_DISTINCT_TERM + 1) : 1;
    order = new ByteWriter(text ? 3 * expected + 16 : 0);
    spellings = new byte[text ? CHARS_PER_DISTINCT_TERM * expected : firstValue.length() + 4];
    cells = new int[4 * Integer.highestOneBit(expected)];
    places = new long[expected];
  }

  /** Returns whether the term is new. */
  boolean add(BytesRef term, int increment) {
    int before = terms;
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
    return terms > before;
  }

  void startValue() {
    if (betweenValues > MOST_BETWEEN_VALUES) {
      throw new IllegalArgumentException("it has too many values for its [position_increment_gap]");
    }
  }

  void endValue(int emptyPositions) {
    skipped += emptyPositions;
    betweenValues += emptyPositions;
  }

  private int indexOf(BytesRef term) {
    long hash = Hashes.of(term.bytes, term.offset, term.length);
    int mark = (int) (hash >>> 48) << 16 | term.length;
    int at = (int) hash & (cells.length - 1);
    for (int cell; (cell = cells[at]) != 0; at = (at + 1) & (cells.length - 1)) {
      if ((int) places[cell - 1] == mark && spells(cell - 1, term)) {
        return cell - 1;
      }
    }
    spell(term, mark);
    cells[at] = terms;
    if (2 * terms > cells.length) {
      growCells();
    }
    return terms - 1;
  }

  private boolean spells(int index, BytesRef term) {
    int start = (int) (places[index] >>> 32);
    return Arrays.equals(
        spellings, start, start + term.length, term.bytes, term.offset, term.offset + term.length);
  }

  /** Appends the term as {@link ByteWriter#writeBytes} would. */
  private void spell(BytesRef term, int mark) {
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
    places[terms++] = (long) spelled << 32 | Integer.toUnsignedLong(mark);
    spelled += term.length;
  }

  private void growCells() {
    cells = new int[4 * cells.length];
    for (int index = 0; index < terms; index++) {
      long hash = Hashes.of(spellings, (int) (places[index] >>> 32), (char) places[index]);
      int at = (int) hash & (cells.length - 1);
      while (cells[at] != 0) {
        at = (at + 1) & (cells.length - 1);
      }
      cells[at] = index + 1;
    }
  }

  FieldTokens finish() {
    int tokens = kind == FieldTokens.Kind.TEXT ? size : terms;
    return new FieldTokens(
        field, kind, terms, Arrays.copyOf(spellings, spelled), tokens, order.toByteArray());
  }
}
