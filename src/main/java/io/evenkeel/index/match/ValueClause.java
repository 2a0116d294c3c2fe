package io.evenkeel.index.match;

import io.evenkeel.index.segment.NumberField;
import io.evenkeel.query.plan.Node;
import java.util.function.LongPredicate;
import org.apache.lucene.geo.GeoEncodingUtils;

/** The slots that have a number or a point that passes a test, found by reading each. */
final class ValueClause extends Filter {
  private final NumberField field;
  private final LongPredicate test;

  ValueClause(NumberField field, LongPredicate test, Scratch scratch) {
    super(scratch);
    this.field = field;
    this.test = test;
  }

  /** A box, which rounds as Lucene's does. No stored point is as far as 90 north or 180 east. */
  static Clause within(NumberField field, Node.Box box, Scratch scratch) {
    long bottom =
        box.bottom() == 90 ? Long.MAX_VALUE : GeoEncodingUtils.encodeLatitudeCeil(box.bottom());
    long left =
        box.left() == 180 ? Long.MAX_VALUE : GeoEncodingUtils.encodeLongitudeCeil(box.left());
    int top = GeoEncodingUtils.encodeLatitude(box.top());
    int right = GeoEncodingUtils.encodeLongitude(box.right());
    boolean crossesDateLine = box.right() < box.left();
    return new ValueClause(
        field,
        point -> {
          int latitude = (int) (point >> 32);
          boolean fromLeft = (int) point >= left;
          boolean toRight = (int) point <= right;
          return latitude >= bottom
              && latitude <= top
              && (crossesDateLine ? fromLeft || toRight : fromLeft && toRight);
        },
        scratch);
  }

  @Override
  protected int keep(int[] slots, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int slot = slots[i];
      int passed = 0;
      for (int index = field.start(slot), end = field.end(slot); index < end; index++) {
        passed |= test.test(field.value(index)) ? 1 : 0;
      }
      scratch.budget.spend(field.end(slot) - field.start(slot));
      slots[kept] = slot;
      kept += passed;
    }
    return kept;
  }
}
