package io.evenkeel.store;

import java.util.Comparator;

/**
 * Where a version stands among those of its index and group. They are logged in this order,
 * whatever a new leader drops.
 */
public record Place(long term, long seqNo) implements Comparable<Place> {
  public static final Place FIRST = new Place(0, 0);

  private static final Comparator<Place> ORDER =
      Comparator.comparingLong(Place::term).thenComparingLong(Place::seqNo);

  public static Place of(Listing version) {
    return new Place(version.term(), version.seqNo());
  }

  @Override
  public int compareTo(Place other) {
    return ORDER.compare(this, other);
  }
}
