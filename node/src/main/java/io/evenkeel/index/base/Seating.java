package io.evenkeel.index.base;

import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.NumberField;
import io.evenkeel.index.segment.Segment;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.util.IntroSorter;
import org.jspecify.annotations.Nullable;

/**
 * Gives the live listings of some segments their slots in a new base: by owner, and then along a
 * Hilbert curve through their places. So one owner's listings in one town fill a few words.
 */
public final class Seating {
  private static final int CURVE_BITS = 20;
  private static final int SLOT_BITS = Integer.numberOfTrailingZeros(Segment.MAX_SLOTS);

  private final List<LiveSegment> sources;
  private final Layout layout;

  /** For each new slot, its source's index and its slot there. */
  private final int[] origins;

  private final int mostOfOneOwner;

  Seating(List<LiveSegment> sources, Layout layout, Cancellation cancellation) {
    this.layout = layout;
    this.sources = sources;
    origins = new int[sources.stream().mapToInt(LiveSegment::liveCount).sum()];
    long[] keys = new long[origins.length];
    String placeField = placeField(sources);
    int size = 0;
    for (int source = 0; source < sources.size(); source++) {
      Segment segment = sources.get(source).segment();
      NumberField places = placeField == null ? null : segment.numbers(placeField);
      for (int slot = 0; slot < segment.size(); slot++) {
        if (sources.get(source).isLive(slot)) {
          long owner = segment.roles().get(segment.role(slot)).owner().server();
          boolean placed = places != null && places.start(slot) < places.end(slot);
          long along = places != null && placed ? hilbert(places.value(places.start(slot))) : 0;
          keys[size] = owner << (2 * CURVE_BITS) | along;
          origins[size++] = source << SLOT_BITS | slot;
          cancellation.check();
        }
      }
    }
    sort(keys, origins);
    int most = 0;
    for (int first = 0, slot = 0; slot < size; slot++) {
      first = (keys[slot] ^ keys[first]) >>> (2 * CURVE_BITS) == 0 ? first : slot;
      most = Math.max(most, slot - first + 1);
    }
    mostOfOneOwner = most;
  }

  /** The place field that most slots of the largest sources have. */
  private static @Nullable String placeField(List<LiveSegment> sources) {
    Map<String, Integer> uses = new TreeMap<>();
    for (LiveSegment source : sources) {
      source
          .segment()
          .numberFields()
          .forEach(
              (name, field) -> {
                if (field.holdsPoints()) {
                  source.forEachLive(
                      slot ->
                          uses.merge(
                              name,
                              Math.min(1, field.end(slot) - field.start(slot)),
                              Integer::sum));
                }
              });
    }
    return uses.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElse(null);
  }

  /** How far along the curve an encoded point is. */
  private static long hilbert(long point) {
    int x = ((int) point ^ Integer.MIN_VALUE) >>> (Integer.SIZE - CURVE_BITS);
    // Latitude spans half as many degrees as longitude, so it takes half of the square.
    int y = ((int) (point >> 32) ^ Integer.MIN_VALUE) >>> (Integer.SIZE - CURVE_BITS + 1);
    long along = 0;
    for (int level = CURVE_BITS - 1; level >= 0; level--) {
      int right = (x >>> level) & 1;
      int up = (y >>> level) & 1;
      along = along << 2 | ((3 * right) ^ up);
      int mirror = -(right & ~up);
      int swap = (x ^ y) & (up - 1);
      x ^= mirror ^ swap;
      y ^= mirror ^ swap;
    }
    return along;
  }

  private static void sort(long[] keys, int[] origins) {
    new IntroSorter() {
      private long pivotKey;
      private int pivotOrigin;

      @Override
      protected void setPivot(int i) {
        pivotKey = keys[i];
        pivotOrigin = origins[i];
      }

      @Override
      protected int comparePivot(int j) {
        return pivotKey != keys[j] ? Long.compare(pivotKey, keys[j]) : pivotOrigin - origins[j];
      }

      @Override
      protected void swap(int i, int j) {
        long key = keys[i];
        keys[i] = keys[j];
        keys[j] = key;
        int origin = origins[i];
        origins[i] = origins[j];
        origins[j] = origin;
      }
    }.sort(0, keys.length);
  }

  public int size() {
    return origins.length;
  }

  /** The part of its listings that their commonest owner has. */
  float largestShare() {
    return (float) mostOfOneOwner / size();
  }

  Layout layout() {
    return layout;
  }

  List<LiveSegment> sources() {
    return sources;
  }

  /** The index of the source that a new slot's listing comes from. */
  public int source(int slot) {
    return origins[slot] >>> SLOT_BITS;
  }

  /** The listing's slot in its source. */
  public int sourceSlot(int slot) {
    return origins[slot] & (Segment.MAX_SLOTS - 1);
  }

  Segment segment(int slot) {
    return sources.get(source(slot)).segment();
  }
}
