package io.evenkeel.store;

import java.util.Arrays;
import java.util.List;

/**
 * Where a rescue could not read a copy's keys. Anywhere else, an id that the copy has no row or
 * mark for was absent in that state, whatever a member that is behind has of it.
 */
public record Holes(GroupState state, List<Span> spans) {
  static final RowCodec<Holes> CODEC = new RowCodec<>(Holes.class);

  /** The keys from one to another, both included. */
  public record Span(byte[] from, byte[] to) {
    boolean has(byte[] key) {
      return Arrays.compareUnsigned(from, key) <= 0 && Arrays.compareUnsigned(key, to) <= 0;
    }
  }

  /** The empty row that stands for a listing whose key is all that could be read. */
  public static byte[] markOf(byte[] listingKey) {
    return Keys.asKind(Keys.HOLES, listingKey);
  }

  Absences absences(Disk disk, int slot) {
    return new Absences(
        state,
        slot,
        key ->
            disk.get(Disk.Table.RECORDS, key) == null
                && disk.get(Disk.Table.RECORDS, markOf(key)) == null
                && spans.stream().noneMatch(span -> span.has(key)));
  }

  public Disk.Step storeIn(int slot) {
    return RecordStore.put(Keys.of(slot, Keys.HOLES), CODEC.encode(this));
  }
}
