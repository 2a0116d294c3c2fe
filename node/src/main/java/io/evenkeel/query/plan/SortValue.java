package io.evenkeel.query.plan;

import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/** A listing's place under one {@link SortKey}: by number, then by text. */
public record SortValue(long number, @Nullable String text) {
  public static SortValue of(long number) {
    return new SortValue(number, null);
  }

  public static SortValue of(String text) {
    return new SortValue(0, text);
  }

  public static SortValue ofDouble(double value) {
    return of(NumericUtils.doubleToSortableLong(value));
  }

  /** The inverse of {@link #ofDouble}. */
  public double asDouble() {
    return NumericUtils.sortableLongToDouble(number);
  }

  /** Orders by code point, which is the order of UTF-8 bytes and so of Lucene's terms. */
  public static int compareText(String a, String b) {
    int shared = Math.min(a.length(), b.length());
    for (int i = 0; i < shared; i++) {
      if (a.charAt(i) != b.charAt(i)) {
        return Integer.compare(a.codePointAt(i), b.codePointAt(i));
      }
    }
    return Integer.compare(a.length(), b.length());
  }
}
