package io.evenkeel.snapshot;

import io.evenkeel.map.Ranges;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** Unsigned hashes of ids, both ends included. Snapshots know groups only as these. */
public record HashRange(long first, long last) {
  public static final HashRange ALL = new HashRange(0, -1);
  public static final Comparator<HashRange> ORDER =
      Comparator.comparing(HashRange::first, Long::compareUnsigned);

  /** From the start of one of so many equal parts of all hashes, up to the start of another. */
  public static HashRange ofParts(long from, long to, long parts) {
    return new HashRange(startOf(from, parts), startOf(to, parts) - 1);
  }

  private static long startOf(long part, long parts) {
    return BigInteger.valueOf(part)
        .shiftLeft(Long.SIZE)
        .divide(BigInteger.valueOf(parts))
        .longValue();
  }

  /** Throws unless these, in order, have every hash exactly once. */
  static void requireAll(List<HashRange> ranges) {
    long next = 0;
    boolean whole = !ranges.isEmpty();
    for (HashRange range : ranges) {
      whole &= range.first == next;
      next = range.last + 1;
    }
    if (!whole || next != 0) {
      throw new IllegalArgumentException("the ranges have a gap or an overlap");
    }
  }

  /** This range, cut where groups meet. */
  public List<HashRange> cutBy(Ranges ranges) {
    var parts = new ArrayList<HashRange>();
    for (long from = first; parts.isEmpty() || from != last + 1; from = parts.getLast().last + 1) {
      long end = ranges.lastHash(ranges.groupOf(from));
      parts.add(within(new HashRange(from, end)));
    }
    return parts;
  }

  public boolean contains(long hash) {
    return Long.compareUnsigned(hash - first, last - first) <= 0;
  }

  public boolean contains(HashRange other) {
    return contains(other.first) && contains(other.last);
  }

  public boolean overlaps(HashRange other) {
    return contains(other.first) || other.contains(first);
  }

  /** What it shares with a range that it overlaps. */
  public HashRange within(HashRange other) {
    return new HashRange(
        contains(other.first) ? other.first : first, contains(other.last) ? other.last : last);
  }

  /** Those that it overlaps, of things whose ranges are in order and do not overlap each other. */
  public <T> List<T> select(List<T> all, Function<T, HashRange> rangeOf) {
    int from = 0;
    for (int above = all.size(); from < above; ) {
      int middle = (from + above) >>> 1;
      if (Long.compareUnsigned(rangeOf.apply(all.get(middle)).last, first) < 0) {
        from = middle + 1;
      } else {
        above = middle;
      }
    }
    return all.subList(from, all.size()).stream()
        .takeWhile(each -> overlaps(rangeOf.apply(each)))
        .toList();
  }
}
