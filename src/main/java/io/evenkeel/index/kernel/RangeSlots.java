package io.evenkeel.index.kernel;

import java.io.IOException;

/** A bitmap of the slots with a number in a range that searches keep naming, as facets do. */
record RangeSlots(String field, long min, long max) implements Source<long[]> {
  @Override
  public boolean awaitsSecondUse() {
    return true;
  }

  @Override
  public long[] create(Edition edition) throws IOException, Declined {
    return extend(new long[edition.table().words()], Extent.NOTHING, edition);
  }

  @Override
  public long[] extend(long[] bitmap, Extent covered, Edition edition)
      throws IOException, Declined {
    NumberColumn.Range range = edition.derive(new NumberColumn.Of(field)).range(min, max);
    for (int word = covered.size() >>> 6; word < Words.toHold(edition.extent().size()); word++) {
      bitmap[word] |= range.within(word, -1);
    }
    return bitmap;
  }

  @Override
  public long bytes(long[] bitmap) {
    return (long) Long.BYTES * bitmap.length;
  }
}
