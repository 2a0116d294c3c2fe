package io.evenkeel.index.base;

import io.evenkeel.index.segment.Memory;

/**
 * Each slot's terms in a delta's field, as in {@link Contents.Texts}. Keywords are a column until
 * some slot has several.
 */
final class GrowingTexts {
  private static final int WIDTH = Character.BYTES;

  private final Region.Array column;
  private final Region.Array starts;
  private final Region.Array units;
  private boolean isColumn;

  /** How many slots have their end among the starts. */
  private int ended;

  private int unitCount;

  GrowingTexts(Region region, boolean text) {
    column = region.new Array();
    starts = region.new Array();
    units = region.new Array();
    isColumn = !text;
  }

  /** Takes the {@link TokenUnits} of a slot that is above all earlier ones. */
  void add(int slot, char[] given, int length) {
    if (isColumn && length == 1) {
      Memory.put16(column.reserve(WIDTH * (slot + 1L)) + (long) WIDTH * slot, given[0] + 1);
      return;
    }

    if (isColumn) {
      cover(slot);
      isColumn = false;
      for (int earlier = 0; earlier < slot; earlier++) {
        int value = Memory.u16(column.address() + (long) WIDTH * earlier);
        append(earlier, new char[] {(char) (value - 1)}, Integer.signum(value));
      }
    }
    append(slot, given, length);
  }

  private void append(int slot, char[] given, int length) {
    long bytes = 2L * (unitCount + length);
    long ample = GrowingTerms.foresee(bytes, slot + 1, Math.clamp(slot / 16, 2, 8));
    Region.copy(given, units.reserve(bytes, ample) + 2L * unitCount, length);
    long ends = starts.reserve(4L * (slot + 2)) + Integer.BYTES;
    while (ended < slot) {
      Memory.put32(ends + 4L * ended++, unitCount);
    }
    unitCount += length;
    Memory.put32(ends + 4L * ended++, unitCount);
  }

  /** Makes a column reach that many slots, and returns whether it had to move. */
  boolean cover(int slots) {
    long before = column.place();
    column.reserve(isColumn ? (long) WIDTH * slots : 0);
    return column.place() != before;
  }

  Contents.Texts contents() {
    return isColumn
        ? new Contents.Texts(0, column.place(), WIDTH)
        : new Contents.Texts(starts.place(), units.place(), 0);
  }
}
