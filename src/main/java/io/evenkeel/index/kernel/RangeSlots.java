package io.evenkeel.index.kernel;

import java.io.IOException;

/** A bitmap of the slots with a number in a range that searches keep naming, as facets do. */
record RangeSlots(String field, long min, long max) implements Source<long[]> {
  @Override
  public int usesWithout() {
    return 2;
  }

  @Override
  public long[] create(Edition edition) throws IOException, Declined {
    return extend(new long[edition.table().words()], Extent.NOTHING, edition);
  }

  @Override
  public long[] extend(long[] bitmap, Extent covered, Edition edition)
      throws IOException, Declined {
    NumberColumn column = edition.deriveForOther(new NumberColumn.Of(field));
    Matches found = column.inRange(Matches.added(covered, edition), min, max);
    for (int i = 0; i < found.window().size(); i++) {
      bitmap[found.window().words()[i]] |= found.positions()[i];
    }
    return bitmap;
  }

  @Override
  public long bytes(long[] bitmap) {
    return (long) Long.BYTES * bitmap.length;
  }
}
