package io.evenkeel.query.plan;

import io.evenkeel.schema.LuceneLayout;
import io.evenkeel.wire.Since;
import java.util.HexFormat;
import java.util.List;

/**
 * One level of a hit order. Each key yields one {@link SortValue} per listing. Of a listing's
 * several values, {@code useMax} picks the largest and otherwise the smallest counts.
 */
public sealed interface SortKey {
  boolean descending();

  /** Whether its values, but for a missing one, are texts. */
  default boolean hasText() {
    return this instanceof Keyword
        || this instanceof Id
        || (this instanceof Scripted scripted && scripted.text())
        || this instanceof NumberAsText
        || (this instanceof Nested nested && nested.key().hasText());
  }

  /** Compares two values of this key: negative if {@code a} is shown first. */
  default int compare(SortValue a, SortValue b) {
    int order = Long.compare(a.number(), b.number());
    if (order == 0 && a.text() != null && b.text() != null) {
      order = SortValue.compareText(a.text(), b.text());
    }
    return descending() ? -order : order;
  }

  /** The value is {@code SortValue.ofDouble(score)}. */
  record Score(boolean descending) implements SortKey {}

  /** The value is {@code SortValue.of(storedNumber)}, with {@code missing} for no number. */
  record Numeric(String field, boolean descending, boolean useMax, long missing)
      implements SortKey {}

  /**
   * A listing's least stored number, ascending, for when having none must differ from every number.
   * The value is {@code SortValue.of(text(number))}, or {@link #MISSING}.
   */
  record NumberAsText(String field) implements SortKey {
    public static final SortValue MISSING = SortValue.of(-1);

    /** Texts sort as their numbers do. */
    public static String text(long number) {
      return HexFormat.of().toHexDigits(number ^ Long.MIN_VALUE);
    }

    public static long number(String text) {
      return HexFormat.fromHexDigitsToLong(text) ^ Long.MIN_VALUE;
    }

    @Override
    public boolean descending() {
      return false;
    }
  }

  /** The value is {@code SortValue.of(keyword)}, or {@link #missing()}. */
  record Keyword(String field, boolean descending, boolean useMax, boolean missingFirst)
      implements SortKey {
    /**
     * The sort by {@code _weights}. No listing has a value, and routers put a 64-bit check of the
     * scores' weights in its place, for which a score has no room. It is not added unasked, since
     * programs count on one value for each key. Ask for it if a cursor can reach another index. See
     * journal/score-cursors.md.
     */
    public static final Keyword WEIGHTS =
        new Keyword(LuceneLayout.ABSENT + "_weights", false, false, false);

    /** The value of a listing without a keyword. */
    public SortValue missing() {
      return SortValue.of(missingFirst == descending ? 1 : -1);
    }
  }

  /** The value is {@code SortValue.ofDouble(meters(point))}, with infinity for no point. */
  record Distance(
      String field, boolean descending, boolean useMax, double latitude, double longitude)
      implements SortKey {
    /** The distance to a point as {@code LatLonDocValuesField} encodes it. */
    public double meters(long point) {
      return round(LuceneLayout.meters(latitude, longitude, point));
    }

    /** Drops the last bits, so that a paging cursor survives conversion to miles and back. */
    public static double round(double meters) {
      return Double.longBitsToDouble((Double.doubleToLongBits(meters) + 8) & ~15L);
    }
  }

  /**
   * The least or, with their {@code useMax}, the greatest of distances that differ only in origin.
   */
  record Distances(List<Distance> each) implements SortKey {
    @Override
    public boolean descending() {
      return each.getFirst().descending();
    }
  }

  /** As its distances, but by {@link LuceneLayout#planeMeters}. */
  @Since(OnPlane.LEVEL)
  record OnPlane(Distances distances) implements SortKey {
    public static final int LEVEL = 16;

    @Override
    public boolean descending() {
      return distances.descending();
    }
  }

  /** The value is that of the script's text, or of its double. */
  @Since(Script.LEVEL)
  record Scripted(Script script, boolean text, boolean descending) implements SortKey {}

  /** The value is {@code SortValue.of(id)}. */
  record Id(boolean descending) implements SortKey {}

  /**
   * The least or, with {@code useMax}, the greatest value of a key among the nested objects that
   * pass a filter.
   *
   * @param paths as in {@link Node.Nested}
   * @param field the one that the key reads. An object without it does not count
   * @param missing the value where no object counts
   */
  record Nested(
      List<String> paths, Node filter, SortKey key, String field, boolean useMax, SortValue missing)
      implements SortKey {
    @Override
    public boolean descending() {
      return key.descending();
    }
  }
}
