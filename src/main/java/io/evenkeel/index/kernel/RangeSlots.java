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
    int size = edition.extent().size();
    for (int word = covered.size() >>> 6; word < Words.toHold(size); word++) {
      // Another thread may be halfway through giving the column later slots.
      bitmap[word] |= range.within(word, word < size >>> 6 ? -1 : (1L << size) - 1);
    }
    return bitmap;
  }

  @Override
  public long bytes(long[] bitmap) {
    return (long) Long.BYTES * bitmap.length;
  }
}
