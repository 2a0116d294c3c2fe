package io.evenkeel.index.match;

import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.Node;
import java.util.function.LongPredicate;
import org.apache.lucene.geo.GeoEncodingUtils;

/** The slots that have a number or a point that passes a test, found by reading each. */
final class ValueClause extends Clause {
  private final NumberField field;
  private final LongPredicate test;

  ValueClause(NumberField field, LongPredicate test) {
    super(-1, READS_EVERY_VALUE, 0);
    this.field = field;
    this.test = test;
  }

  /** A box, which rounds as Lucene's does. No stored point is as far as 90 north or 180 east. */
  static Clause within(NumberField field, Node.Box box) {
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
        });
  }

  @Override
  public void match(int run, Slots in, Slots out) {
    long used = 0;
    for (long words = in.summary; words != 0; words &= words - 1) {
      int word = Slots.lowest(words);
      int first = (run << Slots.RUN_SHIFT) + (word << 6);
      long passed = 0;
      for (long rest = in.words[word]; rest != 0; rest &= rest - 1) {
        int slot = first + Long.numberOfTrailingZeros(rest);
        for (int index = field.start(slot), end = field.end(slot); index < end; index++) {
          passed |= test.test(field.value(index)) ? 1L << slot : 0;
        }
      }
      out.words[word] = passed;
      used |= Slots.bit(passed, word);
    }
    out.summary = used;
  }
}
