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
    NumberColumn.Range range = edition.deriveForOther(new NumberColumn.Of(field)).range(min, max);
    int size = edition.extent().size();
    for (int word = covered.size() >>> 6; word < Words.toHold(size); word++) {
      bitmap[word] |= range.within(word, Words.below(size, word));
    }
    return bitmap;
  }

  @Override
  public long bytes(long[] bitmap) {
    return (long) Long.BYTES * bitmap.length;
  }
}
