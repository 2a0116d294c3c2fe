package io.evenkeel.statistics;

import io.evenkeel.index.Edition;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.Hashes;

/**
 * A version of the counts. The version is a hash, so a new root needs no counter. It covers the
 * edition, or an index made again with the same listings would seem to have nothing new.
 *
 * @param listings how many were counted
 */
record Published(int version, TermCounts counts, long listings) {
  static Published of(Edition edition, TermCounts counts, long listings) {
    byte[] bytes = Codec.of(TermCounts.class).encode(counts);
    long hash = Hashes.of(bytes, 0, bytes.length) + edition.indexId() + 31L * edition.number();
    int version = 1 + Math.floorMod(hash, (1 << Statistics.VERSION_BITS) - 1);
    return new Published(version, counts, listings);
  }
}
