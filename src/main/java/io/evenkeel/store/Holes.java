package io.evenkeel.store;

import io.evenkeel.wire.Codec;
import java.util.Arrays;
import java.util.List;

/**
 * Where a rescue could not read a copy's listings. Anywhere else, an id that the copy has no row
 * for was absent in that state, whatever a member that is behind has of it.
 */
record Holes(GroupState state, List<Span> spans) {
  static final Codec<Holes> CODEC = Codec.of(Holes.class);

  /** The keys from one to another, both included. */
  record Span(byte[] from, byte[] to) {
    boolean has(byte[] key) {
      return Arrays.compareUnsigned(from, key) <= 0 && Arrays.compareUnsigned(key, to) <= 0;
    }
  }

  Absences absences(Disk disk, int slot) {
    return new Absences(
        state,
        listing -> {
          byte[] key = Keys.listing(slot, listing.indexId(), listing.hash(), listing.id());
          return disk.get(Disk.Table.RECORDS, key) == null
              && spans.stream().noneMatch(span -> span.has(key));
        });
  }
}
