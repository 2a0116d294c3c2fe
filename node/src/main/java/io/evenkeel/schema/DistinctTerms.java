package io.evenkeel.schema;

import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.Hashes;
import org.apache.lucene.util.ArrayUtil;

/**
 * Finds and hashes the terms in {@link FieldTokens#spellings}, where each is a length and its UTF-8
 * bytes. One thread may use it for one field after another.
 */
public final class DistinctTerms {
  private int[] starts = {};
  private int[] ends = {};
  private long[] hashes = {};

  public void read(FieldTokens field) {
    starts = ArrayUtil.growNoCopy(starts, field.terms());
    ends = ArrayUtil.growNoCopy(ends, field.terms());
    hashes = ArrayUtil.growNoCopy(hashes, field.terms());
    var in = new ByteReader(field.spellings());
    for (int term = 0; term < field.terms(); term++) {
      starts[term] = in.skipBytes();
      ends[term] = in.position();
      hashes[term] = Hashes.of(field.spellings(), starts[term], ends[term] - starts[term]);
    }
  }

  /** Where a term's bytes begin in the spellings. */
  public int start(int term) {
    return starts[term];
  }

  public int end(int term) {
    return ends[term];
  }

  /** {@code Hashes.of} the term. */
  public long hash(int term) {
    return hashes[term];
  }
}
