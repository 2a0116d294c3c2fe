package io.evenkeel.schema;

import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.ByteWriter;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;

/**
 * The terms that one listing has in one text or keyword field. Its arrays must not be changed.
 *
 * @param terms how many are distinct
 * @param spellings those, in order of first appearance: see {@link DistinctTerms}
 * @param size how many tokens there are. A keyword counts once
 * @param order for text, an unsigned number for each token: its term's index plus one. A token that
 *     does not come one position after the last has {@link #GAP} and its increment before that
 */
public record FieldTokens(
    String field, Kind kind, int terms, byte[] spellings, int size, byte[] order) {
  static final int GAP = 0;

  /** What a field's terms are. */
  public enum Kind {
    /** They have positions and frequencies. */
    TEXT,
    KEYWORD,
    /** They are searched as keywords are, but are no placement words. */
    OTHER_EXACT
  }

  /** A field of one term. */
  public static FieldTokens exact(String field, String value) {
    var tokens = new TokenCollector(field, Kind.OTHER_EXACT, value);
    tokens.add(new BytesRef(value), 1);
    return tokens.finish();
  }

  /**
   * A field of some tokens as {@link #writeTokens} gives them, with each term's index for its
   * number.
   */
  public static FieldTokens of(
      String field, boolean text, int terms, byte[] spellings, IntsRef tokens) {
    if (!text || terms == 0) {
      return new FieldTokens(
          field, text ? Kind.TEXT : Kind.OTHER_EXACT, terms, spellings, terms, new byte[0]);
    }

    var order = new ByteWriter(2 * tokens.length);
    int size = 0;
    for (int at = tokens.offset; at < tokens.offset + tokens.length; at++) {
      int token = tokens.ints[at];
      if (token < 0) {
        order.writeUnsigned(GAP);
        order.writeUnsigned(-1L - token);
      } else {
        order.writeUnsigned(token + 1L);
        size++;
      }
    }
    return new FieldTokens(field, Kind.TEXT, terms, spellings, size, order.toByteArray());
  }

  public boolean isText() {
    return kind == Kind.TEXT;
  }

  /**
   * Writes a text's tokens in order, and returns where they end. A token that does not come one
   * position after the last is preceded by -1 less its increment.
   *
   * @param numbers what to write for each distinct term
   * @param out with room for two entries a token
   */
  public int writeTokens(int[] numbers, int[] out, int from) {
    var in = new ByteReader(order);
    int end = from;
    while (in.remaining() > 0) {
      int code = (int) in.readUnsigned();
      out[end++] = code == GAP ? -1 - (int) in.readUnsigned() : numbers[code - 1];
    }
    return end;
  }
}
