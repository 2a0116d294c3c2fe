package io.evenkeel.placement.rule;

import static io.evenkeel.placement.steering.SteeredWords.TOTAL;

import com.carrotsearch.hppc.IntArrayList;
import io.evenkeel.placement.steering.Aim;
import io.evenkeel.placement.steering.Caps;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.SteeredWords;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Each steered word's mean as a leader best knows it, and what follows from that, by slot.
 *
 * <p>A leader that watches every server averages their reports. In a larger cluster it takes the
 * bank's means.
 */
final class Levels {
  /**
   * A word that is not tracked is allowed this part of its distance from being so. It is then level
   * by the time it carries a promise, and until then leaves the rule's attention to words that do.
   */
  private static final float UNTRACKED_ALLOWANCE = 0.25f;

  private static final float WARM = 1.12f;

  /** A little under the least tracked mean, so that a word is level before it is tracked. */
  private static final float LEAST_FLOOR = 0.95f * Means.FLOOR;

  final float[] mean;

  /** The least mean that the word's limit is taken from. */
  final float[] floor;

  /** The count at which a word's load is zero, and what one listing adds to that load. */
  final float[] level;

  final float[] step;

  /** The steward's aims, or null. */
  final @Nullable Aim[] aims;

  private final BitSet rising = new BitSet();

  /** One over the mean number of listings. */
  float perListing;

  /** The slots of the words that have an aim, ascending. */
  int[] aimed = {};

  /** Null until it is asked for, after any change. */
  private int @Nullable [] warm;

  /** No less than the word's count in any array of {@link #bounded}. */
  private final int[] bounds;

  private Set<int[]> bounded = Set.of();

  /** What the levels were last made from, unless that was the reports. */
  private @Nullable Means madeFrom;

  /** The floor of the words of the same index that are not pinned. */
  final float[] usualFloor;

  /** About how many listings of the word's index a server has. */
  final float[] listings;

  Levels(int size) {
    mean = new float[size];

    floor = new float[size];
    usualFloor = new float[size];
    listings = new float[size];
    level = new float[size];
    step = new float[size];
    aims = new Aim[size];
    bounds = new int[size];
  }

  /** The mean that moves level the word against. */
  float scale(int slot) {
    return Math.max(mean[slot], rising.get(slot) ? LEAST_FLOOR : floor[slot]);
  }

  /** The least mean among the words that are levelled as this one is. */
  float rarestLike(int slot) {
    return rising.get(slot) ? LEAST_FLOOR : usualFloor[slot];
  }

  /** The most that a server is likely to be allowed. */
  int cap(int slot) {
    Aim aim = aims[slot];
    return aim != null
        ? aim.cap()
        : Caps.at(Math.max(Math.max(mean[slot], floor[slot]), Means.FLOOR));
  }

  @SuppressWarnings("ReferenceEquality") // The bank's means come as a new object each time.
  void update(Means told, List<ServerView> views, boolean watchesAll) {
    warm = null;
    if (watchesAll) {
      average(views);
    } else if (told == madeFrom) {
      return;
    } else {
      System.arraycopy(told.bySlot(), 0, mean, 0, mean.length);
    }
    madeFrom = watchesAll ? null : told;
    perListing = 1 / Math.max(1, mean[TOTAL]);
    measureIndexes(told);
    setFloor(told, told.pinned(), LEAST_FLOOR);
    rising.clear();
    told.rising().stream()
        .mapToInt(told.words()::slotOf)
        .filter(slot -> slot > TOTAL)
        .forEach(rising::set);
    for (int slot = 0; slot < mean.length; slot++) {
      float scale = Math.max(mean[slot], Means.FLOOR);
      float distance = Math.min(scale(slot) - mean[slot], scale);
      level[slot] = mean[slot] + UNTRACKED_ALLOWANCE * distance;
      step[slot] = 1 / scale;
    }
    Arrays.fill(aims, null);
    told.aims()
        .forEach(
            (word, aim) -> {
              int slot = told.words().slotOf(word);
              if (slot > TOTAL) {
                aims[slot] = aim;
              }
            });
    aimed =
        told.aims().keySet().stream()
            .mapToInt(told.words()::slotOf)
            .filter(slot -> slot > TOTAL)
            .sorted()
            .toArray();
  }

  /**
   * The slots of the few words that have an aim, or are well over their means on one of these
   * servers.
   */
  int[] warm(List<ServerView> views) {
    if (warm == null) {
      raiseBounds(views);
      var slots = new IntArrayList();
      for (int slot = 1; slot < mean.length; slot++) {
        float limit = WARM * scale(slot);
        if (aims[slot] != null || (bounds[slot] > limit && tighten(slot, views) > limit)) {
          slots.add(slot);
        }
      }
      warm = slots.toArray();
    }
    return warm;
  }

  /** Reads only the counts that are new, so its cost does not grow with the servers watched. */
  private void raiseBounds(List<ServerView> views) {
    Set<int[]> before = bounded;
    bounded = Collections.newSetFromMap(new IdentityHashMap<>());
    for (ServerView view : views) {
      int[] counts = view.counts;
      bounded.add(counts);
      if (!before.contains(counts)) {
        for (int slot = 0; slot < counts.length; slot++) {
          bounds[slot] = Math.max(bounds[slot], counts[slot]);
        }
      }
    }
  }

  /** Lowers the word's bound to its highest count, and returns that. */
  private int tighten(int slot, List<ServerView> views) {
    int most = 0;
    for (ServerView view : views) {
      most = Math.max(most, view.counts[slot]);
    }
    bounds[slot] = most;
    return most;
  }

  /**
   * Each index is levelled by its own size, which goes by its commonest word. Its least tracked
   * mean falls as it shrinks, before the bank says so.
   */
  private void measureIndexes(Means told) {
    long[] words = told.words().hashes();
    float commonestOfAll = 1;
    usualFloor[TOTAL] = LEAST_FLOOR;
    for (int from = 1, to; from < words.length; from = to) {
      to = SteeredWords.endOfSpace(words, from);
      float now = 1;
      float counted = 1;
      float commonest = 1;
      for (int slot = from; slot < to; slot++) {
        now += mean[slot];
        counted += told.bySlot()[slot];
        commonest = Math.max(commonest, mean[slot]);
      }
      float least = Math.min(1, now / counted) * told.floors().trackedFrom(words[from]);
      Arrays.fill(usualFloor, from, to, Math.max(LEAST_FLOOR, Caps.FLOOR_PART * least));
      Arrays.fill(listings, from, to, commonest);
      usualFloor[TOTAL] = Math.max(usualFloor[TOTAL], usualFloor[from]);
      commonestOfAll = Math.max(commonestOfAll, commonest);
    }
    listings[TOTAL] = commonestOfAll;
    for (int slot = 0; slot < listings.length; slot++) {
      listings[slot] = Math.max(1, mean[TOTAL] * (listings[slot] / commonestOfAll));
    }
    System.arraycopy(usualFloor, 0, floor, 0, floor.length);
  }

  private void setFloor(Means told, Iterable<Long> words, float value) {
    for (long word : words) {
      int slot = told.words().slotOf(word);
      if (slot >= 0) {
        floor[slot] = value;
      }
    }
  }

  private void average(List<ServerView> views) {
    int[] sums = new int[mean.length];
    for (ServerView view : views) {
      int[] counts = view.counts;
      for (int slot = 0; slot < counts.length; slot++) {
        sums[slot] += counts[slot];
      }
    }
    float each = 1f / Math.max(1, views.size());
    for (int slot = 0; slot < mean.length; slot++) {
      mean[slot] = sums[slot] * each;
    }
  }
}
