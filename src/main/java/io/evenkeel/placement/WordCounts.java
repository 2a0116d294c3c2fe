package io.evenkeel.placement;

import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One server's exact count of every word, so that a word can join the steered list with no recount.
 * Counts are also kept by group, so that one group can be recounted alone.
 */
final class WordCounts {
  /** Only a word this common on some server can be tracked, and so be named in a report. */
  private static final int NAMED_FROM = Means.FLOOR;

  private final LongIntHashMap total = new LongIntHashMap();
  private final IntObjectHashMap<LongIntHashMap> byGroup = new IntObjectHashMap<>();
  private final LongObjectHashMap<String> names = new LongObjectHashMap<>();

  void add(int group, long word, String name) {
    of(group).addTo(word, 1);
    if (total.addTo(word, 1) == NAMED_FROM) {
      names.put(word, name);
    }
  }

  void remove(int group, long word) {
    subtract(of(group), word, 1);
    subtractFromTotal(word, 1);
  }

  /** Forgets a group, and returns the number of listings that were counted for it. */
  int clear(int group) {
    int listings = of(group).get(SteeredWords.EVERY_LISTING);
    for (var entry : of(group)) {
      subtractFromTotal(entry.key, entry.value);
    }
    byGroup.remove(group);
    return listings;
  }

  int count(long word) {
    return total.get(word);
  }

  int[] counts(long[] words) {
    return IntStream.range(0, words.length).map(i -> total.get(words[i])).toArray();
  }

  @Nullable String name(long word) {
    return names.get(word);
  }

  /** The words that reach the count here and are not among the ascending {@code known}. */
  Sketch nominees(int fromCount, long[] known) {
    var sketch = Sketch.open();
    for (var entry : total) {
      if (entry.value >= fromCount && Arrays.binarySearch(known, entry.key) < 0) {
        sketch.update(entry.key, entry.value);
      }
    }
    return Sketch.of(sketch);
  }

  private void subtractFromTotal(long word, int amount) {
    int left = subtract(total, word, amount);
    if (left < NAMED_FROM && left + amount >= NAMED_FROM) {
      names.remove(word);
    }
  }

  private static int subtract(LongIntHashMap counts, long word, int amount) {
    int left = counts.addTo(word, -amount);
    if (left == 0) {
      counts.remove(word);
    }
    return left;
  }

  private LongIntHashMap of(int group) {
    LongIntHashMap counts = byGroup.get(group);
    if (counts == null) {
      counts = new LongIntHashMap();
      byGroup.put(group, counts);
    }
    return counts;
  }
}
