package io.evenkeel.statistics;

import io.evenkeel.wire.Codec;
import io.evenkeel.wire.Hashes;

/** A version of the counts. The version is a hash of them, so a new root needs no counter. */
record Published(long indexId, int version, TermCounts counts) {
  private static final int TERMS = 100_000;

  static Published of(long indexId, TermCounts all) {
    TermCounts counts = all.commonest(TERMS);
    byte[] bytes = Codec.of(TermCounts.class).encode(counts);
    int version =
        1 + Math.floorMod(Hashes.of(bytes, 0, bytes.length), (1 << Statistics.VERSION_BITS) - 1);
    return new Published(indexId, version, counts);
  }
}
