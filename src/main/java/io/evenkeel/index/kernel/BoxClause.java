package io.evenkeel.index.kernel;

import static org.apache.lucene.geo.GeoEncodingUtils.encodeLatitude;
import static org.apache.lucene.geo.GeoEncodingUtils.encodeLatitudeCeil;
import static org.apache.lucene.geo.GeoEncodingUtils.encodeLongitude;
import static org.apache.lucene.geo.GeoEncodingUtils.encodeLongitudeCeil;

import io.evenkeel.query.plan.Node;

/**
 * A bounding box that is not cached. It reads each candidate's points, and rounds as Lucene does.
 */
final class BoxClause implements Clause {
  private final SlotValues points;
  private final Scratch scratch;
  private final long bottom;
  private final long top;
  private final long left;
  private final long right;
  private final boolean crossesDateLine;

  BoxClause(Node.Box box, SlotValues points, Scratch scratch) {
    this.points = points;
    this.scratch = scratch;
    // No stored point is as far as 90 north or 180 east.
    bottom = box.bottom() == 90 ? Long.MAX_VALUE : encodeLatitudeCeil(box.bottom());
    left = box.left() == 180 ? Long.MAX_VALUE : encodeLongitudeCeil(box.left());
    top = encodeLatitude(box.top());
    right = encodeLongitude(box.right());
    crossesDateLine = box.right() < box.left();
  }

  @Override
  public boolean readsValues() {
    return true;
  }

  @Override
  public long[] match(Window window, long[] candidates) {
    long[] out = scratch.longs(window.size());
    for (int i = 0; i < window.size(); i++) {
      int word = window.words()[i];
      long slots = candidates[i] & points.present()[word];
      long found = 0;
      for (long rest = slots; rest != 0; rest &= rest - 1) {
        found |= contains(points.first(Words.lowest(word, rest))) ? rest & -rest : 0;
      }
      out[i] = found | points.severalWithAny(word, slots & ~found, this::contains);
    }
    return out;
  }

  private boolean contains(long point) {
    int latitude = (int) (point >> 32);
    int longitude = (int) point;
    return latitude >= bottom
        && latitude <= top
        && (crossesDateLine
            ? longitude >= left || longitude <= right
            : longitude >= left && longitude <= right);
  }
}
