package io.evenkeel.schema;

import java.util.Arrays;

/** A listing's distinct placement words, in order of first appearance. */
public final class PlacementWords {
  public static final PlacementWords NONE =
      new PlacementWords(new long[0], new byte[0], new int[0]);

  private final long[] hashes;
  private final byte[] spellings;
  private final int[] ends;

  PlacementWords(long[] hashes, byte[] spellings, int[] ends) {
    this.hashes = hashes;
    this.spellings = spellings;
    this.ends = ends;
  }

  /** Each word's {@code Hashes.of}. The array must not be changed. */
  public long[] hashes() {
    return hashes;
  }

  /** The word with the hash at that index, in UTF-8. */
  public byte[] spelling(int index) {
    return Arrays.copyOfRange(spellings, index == 0 ? 0 : ends[index - 1], ends[index]);
  }
}
