package io.evenkeel.index.match;

import io.evenkeel.index.segment.Boxes;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.Node;
import org.apache.lucene.geo.GeoEncodingUtils;

/** The encoded points from one latitude to another, and eastwards from one longitude to another. */
final class Rectangle extends Area {
  private final int bottom;
  private final int top;
  private final int left;
  private final int right;

  private Rectangle(int bottom, int top, int left, int right) {
    this.bottom = bottom;
    this.top = top;
    this.left = left;
    this.right = right;
  }

  /** It rounds as Lucene's does. No stored point is as far as 90 north or 180 east. */
  static Clause clause(NumberField field, Node.Box box, Scratch scratch) {
    int bottom = GeoEncodingUtils.encodeLatitudeCeil(box.bottom());
    int top = GeoEncodingUtils.encodeLatitude(box.top());
    int left = GeoEncodingUtils.encodeLongitudeCeil(box.left() == 180 ? -180 : box.left());
    int right = GeoEncodingUtils.encodeLongitude(box.right());
    boolean hasWidth = box.right() < box.left() || (left <= right && box.left() < 180);
    return hasWidth && bottom <= top && box.bottom() < 90
        ? AreaClause.of(field, new Rectangle(bottom, top, left, right), scratch)
        : Clause.NONE;
  }

  @Override
  long touched(int[] boxes, int at, long wanted) {
    return wanted & reached(boxes, at, -1);
  }

  @Override
  long surrounded(int[] boxes, int at, long wanted) {
    return wanted & reached(boxes, at, 1);
  }

  /** The boxes whose nearest corner is within, for a side of -1, or whose farthest is, for 1. */
  private long reached(int[] boxes, int at, int side) {
    long halfHeight = ((long) top - bottom) / 4;
    long halfWidth = Integer.toUnsignedLong(right - left) / 2;
    int north = (int) ((bottom >> 1) + halfHeight);
    int east = (int) (left + halfWidth);
    long found = 0;
    for (int i = 0; i < Slots.WORDS; i++) {
      long up = halfHeight - distance(boxes[at + i], north, side);
      long across = halfWidth - distance(boxes[at + Slots.WORDS + i], east, side);
      found |= (~(up | across) >>> 63) << i;
    }
    return found;
  }

  private static long distance(int span, int angle, int side) {
    long wrapped = (int) ((long) span - angle);
    return Math.abs(wrapped) + side * (long) Boxes.reach(span);
  }

  @Override
  long within(long[] points, int from, long wanted, int[] room) {
    long width = Integer.toUnsignedLong(right - left);
    long found = 0;
    for (int i = 0, end = Long.SIZE - Long.numberOfLeadingZeros(wanted); i < end; i++) {
      long latitude = points[from + i] >> 32;
      long across = width - Integer.toUnsignedLong((int) points[from + i] - left);
      found |= (~((latitude - bottom) | (top - latitude) | across) >>> 63) << i;
    }
    return found & wanted;
  }

  @Override
  void near(NumberField field, Slots in, Slots out) {
    field.near(bottom, top, left, right, in, out);
  }
}
