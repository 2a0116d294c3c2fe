package io.evenkeel.placement;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.LongIntHashMap;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * One server's exact count of every word, so that a word can join the steered list with no recount.
 * Counts are also kept by group, so that one group can be recounted alone. While it is, a count may
 * be negative.
 *
 * <p>Words are numbered as they first come, so the common ones share a few cache lines.
 */
final class WordCounts {
  /** Only a word this common on some server can be tracked, and so be named in a report. */
  private static final int NAMED_FROM = Means.FLOOR;

  /** No word has this number, and its count is always 0. */
  private static final int UNKNOWN = 0;

  /** One group's counts by word number. Nearly all are small, so they take a byte each. */
  private static final class GroupCounts {
    private final IntIntHashMap carried = new IntIntHashMap();
    private byte[] lowBytes = new byte[0];

    void add(int number, int amount) {
      if (number >= lowBytes.length) {
        lowBytes = ArrayUtil.grow(lowBytes, number + 1);
      }
      int sum = Byte.toUnsignedInt(lowBytes[number]) + amount;
      lowBytes[number] = (byte) sum;
      if (sum >> Byte.SIZE != 0 && carried.addTo(number, sum & ~0xFF) == 0) {
        carried.remove(number);
      }
    }

    int get(int number) {
      return number < lowBytes.length
          ? carried.get(number) + Byte.toUnsignedInt(lowBytes[number])
          : 0;
    }
  }

  private final LongIntHashMap numbers = new LongIntHashMap();
  private final IntArrayList freeNumbers = new IntArrayList();
  private final IntObjectHashMap<GroupCounts> byGroup = new IntObjectHashMap<>();
  private int[] totals = new int[1];
  private byte[] @Nullable [] names = new byte[1][];

  // Ascending words, each with its present number or UNKNOWN.
  private long[] listed = {};
  private int[] listedNumbers = {};

  /** Counts distinct words once more. Their names, in UTF-8, are asked for by index and seldom. */
  void add(int group, long[] words, IntFunction<byte[]> nameAt) {
    // A loop that does nothing else lets the processor wait for several cache misses at once.
    int[] numbered = new int[words.length];
    for (int i = 0; i < words.length; i++) {
      numbered[i] = numberOf(words[i]);
    }
    GroupCounts counts = of(group);
    for (int i = 0; i < words.length; i++) {
      if (change(counts, words[i], numbered[i], 1) == NAMED_FROM) {
        names[numbered[i]] = nameAt.apply(i);
      }
    }
  }

  void remove(int group, long word) {
    change(of(group), word, numberOf(word), -1);
  }

  /** Forgets a group, and returns the number of listings that were counted for it. */
  int clear(int group) {
    GroupCounts counts = byGroup.get(group);
    if (counts == null) {
      return 0;
    }
    int listings = counts.get(numbers.get(SteeredWords.EVERY_LISTING));
    for (long word : numbers.keys().toArray()) {
      int number = numbers.get(word);
      if (counts.get(number) != 0) {
        change(counts, word, number, -counts.get(number));
      }
    }
    byGroup.remove(group);
    return listings;
  }

  int count(long word) {
    return totals[numbers.get(word)];
  }

  /** Much the same long list is counted every second, so its words' numbers are remembered. */
  int[] counts(long[] words) {
    int[] counts = new int[words.length];
    int[] found = new int[words.length];
    boolean ascending = true;
    int at = 0;
    for (int i = 0; i < words.length; i++) {
      while (at < listed.length && listed[at] < words[i]) {
        at++;
      }
      boolean known = at < listed.length && listed[at] == words[i] && listedNumbers[at] != UNKNOWN;
      found[i] = known ? listedNumbers[at] : numbers.get(words[i]);
      counts[i] = totals[found[i]];
      ascending &= i == 0 || words[i - 1] < words[i];
    }
    if (ascending && words.length >= listed.length / 2) {
      listed = words.clone();
      listedNumbers = found;
    }
    return counts;
  }

  @Nullable String name(long word) {
    byte[] name = names[numbers.get(word)];
    return name == null ? null : new String(name, UTF_8);
  }

  /** The words that reach the count here and are not among the ascending {@code known}. */
  Sketch nominees(int fromCount, long[] known) {
    var sketch = Sketch.open();
    for (var entry : numbers) {
      if (totals[entry.value] >= fromCount && Arrays.binarySearch(known, entry.key) < 0) {
        sketch.update(entry.key, totals[entry.value]);
      }
    }
    return Sketch.of(sketch);
  }

  private int numberOf(long word) {
    int number = numbers.get(word);
    if (number == UNKNOWN) {
      number = freeNumbers.isEmpty() ? numbers.size() + 1 : freeNumbers.removeLast();
      numbers.put(word, number);
      totals = ArrayUtil.grow(totals, number + 1);
      names = names.length < totals.length ? Arrays.copyOf(names, totals.length) : names;
    }
    return number;
  }

  /** Returns the word's new total. */
  private int change(GroupCounts group, long word, int number, int amount) {
    group.add(number, amount);
    totals[number] += amount;
    int total = totals[number];
    if (total < NAMED_FROM && total - amount >= NAMED_FROM) {
      names[number] = null;
    }
    if (total == 0 && isUnused(number)) {
      numbers.remove(word);
      freeNumbers.add(number);
      int at = Arrays.binarySearch(listed, word);
      if (at >= 0) {
        listedNumbers[at] = UNKNOWN;
      }
    }
    return total;
  }

  private boolean isUnused(int number) {
    for (var group : byGroup) {
      if (group.value.get(number) != 0) {
        return false;
      }
    }
    return true;
  }

  private GroupCounts of(int group) {
    GroupCounts counts = byGroup.get(group);
    if (counts == null) {
      counts = new GroupCounts();
      byGroup.put(group, counts);
    }
    return counts;
  }
}
