package io.evenkeel.index.base;

import io.evenkeel.index.segment.Bins;
import io.evenkeel.index.segment.Boxes;
import io.evenkeel.index.segment.Memory;
import io.evenkeel.index.segment.NumberField;
import org.jspecify.annotations.Nullable;

/** A number or place field of a base. {@link Contents.Numbers} describes its sections. */
final class BaseNumbers extends NumberField {
  private final boolean several;
  private final long starts;
  private final long holders;
  private final boolean points;
  private final long present;
  private final long values;
  private final boolean full;
  private final @Nullable Bins bins;
  private final @Nullable Boxes boxes;

  BaseNumbers(Contents.Numbers field, long file, int slots) {
    several = field.starts() != 0;
    starts = file + field.starts();
    present = file + field.present();
    values = file + field.values();
    full = field.full();
    holders = SparseSlots.address(file, field.holders());
    points = field.points();
    bins = field.bins() == null ? null : new BaseBins(field.bins(), file, values, slots, full);
    boxes = field.boxes();
  }

  @Override
  public boolean holdsPoints() {
    return points;
  }

  @Override
  public int start(int slot) {
    return several
        ? Memory.i32(starts + 4L * (holders == 0 ? slot : SparseSlots.rank(holders, slot)))
        : slot;
  }

  @Override
  public int end(int slot) {
    return several
        ? start(slot + 1)
        : slot + (int) ((Memory.i64(present + 8L * (slot >>> 6)) >>> slot) & 1);
  }

  @Override
  public long value(int index) {
    return Memory.i64(values + 8L * index);
  }

  @Override
  public boolean soleValues(int[] slots, int count, long[] out) {
    for (int i = 0; full && i < count; i++) {
      out[i] = value(slots[i]);
    }
    return full;
  }

  @Override
  public @Nullable Bins bins() {
    return bins;
  }

  @Override
  public @Nullable Boxes boxes() {
    return boxes;
  }
}
