package io.evenkeel.index.base;

import io.evenkeel.index.segment.Balls;
import io.evenkeel.index.segment.Bins;
import io.evenkeel.index.segment.NumberField;
import org.jspecify.annotations.Nullable;

/** A number or place field of a base. {@link Contents.Numbers} describes its sections. */
final class BaseNumbers extends NumberField {
  private final boolean several;
  private final long starts;
  private final long present;
  private final long values;
  private final long coordinates;
  private final @Nullable Bins bins;
  private final @Nullable Balls balls;

  BaseNumbers(Contents.Numbers field, long file, int slots) {
    several = field.starts() != 0;
    starts = file + field.starts();
    present = file + field.present();
    values = file + field.values();
    coordinates = file + field.coordinates();
    bins = field.bins() == null ? null : new BaseBins(field.bins(), file, values, slots);
    balls = field.balls();
  }

  @Override
  public boolean holdsPoints() {
    return balls != null;
  }

  @Override
  public int start(int slot) {
    return several ? Memory.i32(starts + 4L * slot) : slot;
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
  protected float squaredChord(int index, float x, float y, float z) {
    long at = coordinates + 12L * index;
    return Balls.squared(Memory.f32(at) - x, Memory.f32(at + 4) - y, Memory.f32(at + 8) - z);
  }

  /** A slot without a point has coordinates far out in space. */
  @Override
  public void squaredChords(int[] slots, int count, float x, float y, float z, float[] out) {
    if (several) {
      super.squaredChords(slots, count, x, y, z, out);
      return;
    }
    Fetch.entries(coordinates, 3 * Float.BYTES, slots, 0, count);
    for (int i = 0; i < count; i++) {
      out[i] = squaredChord(slots[i], x, y, z);
    }
  }

  @Override
  public @Nullable Bins bins() {
    return bins;
  }

  @Override
  public @Nullable Balls balls() {
    return balls;
  }
}
