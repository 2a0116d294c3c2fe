package io.evenkeel.schema;

import io.evenkeel.wire.Hashes;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/** The terms that one listing has in one text or keyword field, in order. */
public final class FieldTokens {
  private static final int USUAL_WORD_BYTES = 5;

  private final String field;
  private final boolean text;
  private byte[] bytes;
  private int[] ends;
  private int[] increments;
  private long[] hashes;
  private int size;
  private int skipped;

  FieldTokens(String field, boolean text, String firstValue) {
    this.field = field;
    this.text = text;
    int expected = text ? firstValue.length() / USUAL_WORD_BYTES + 1 : 1;
    bytes = new byte[firstValue.length() + Long.BYTES];
    ends = new int[expected];
    increments = new int[expected];
    hashes = new long[expected];
  }

  /** A field of one keyword. */
  public static FieldTokens keyword(String field, String value) {
    var tokens = new FieldTokens(field, false, value);
    tokens.add(new BytesRef(value), 1);
    return tokens;
  }

  void add(BytesRef term, int increment) {
    int start = start(size);
    if (size == ends.length) {
      ends = ArrayUtil.grow(ends);
      increments = ArrayUtil.growExact(increments, ends.length);
      hashes = ArrayUtil.growExact(hashes, ends.length);
    }
    bytes = ArrayUtil.grow(bytes, start + term.length);
    System.arraycopy(term.bytes, term.offset, bytes, start, term.length);
    ends[size] = start + term.length;
    increments[size] = increment + skipped;
    hashes[size++] = Hashes.of(term.bytes, term.offset, term.length);
    skipped = 0;
  }

  void endValue(int trailingPositions) {
    skipped += trailingPositions + LuceneLayout.GAP_BETWEEN_VALUES;
  }

  public String field() {
    return field;
  }

  /** Whether the terms have positions and frequencies. If not, they are keywords. */
  public boolean isText() {
    return text;
  }

  public int size() {
    return size;
  }

  /** Every term's UTF-8 bytes, end to end. The array must not be changed. */
  public byte[] bytes() {
    return bytes;
  }

  public int start(int token) {
    return token == 0 ? 0 : ends[token - 1];
  }

  public int end(int token) {
    return ends[token];
  }

  /** {@code Hashes.of} the token's term. */
  public long hash(int token) {
    return hashes[token];
  }

  /** How many positions the token comes after the one before it. */
  public int increment(int token) {
    return increments[token];
  }
}
