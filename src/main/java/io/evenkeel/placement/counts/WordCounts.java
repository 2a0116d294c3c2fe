package io.evenkeel.placement.counts;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.LongIntHashMap;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.schema.WordKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.LongToIntFunction;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * One server's exact count of every word, so that a word can join the steered list with no recount.
 * Counts are also kept by group, so that one group can be recounted alone.
 *
 * <p>Words are numbered as they first come, so the common ones share a few cache lines.
 */
public final class WordCounts {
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

  private long[] wordsByNumber = new long[1];

  // The last list that was counted, with each word's present number or UNKNOWN.
  private SteeredWords listed = SteeredWords.NONE;
  private int[] listedNumbers = {UNKNOWN};
  private final BitSet isListed = new BitSet();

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

  /** Counts a {@linkplain #numberOf numbered} word. Returns whether it should now be named. */
  boolean add(int group, int number, int listings) {
    int total = change(of(group), wordsByNumber[number], number, listings);
    return total >= NAMED_FROM && names[number] == null;
  }

  void name(int number, byte[] name) {
    names[number] = name;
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

  /** Forgets a deleted index's words. */
  void clearSpace(int space) {
    for (long word : numbers.keys().toArray()) {
      if (word != SteeredWords.EVERY_LISTING && WordKeys.spaceOf(word) == space) {
        int number = numbers.get(word);
        for (var group : byGroup) {
          int count = group.value.get(number);
          if (count != 0) {
            change(group.value, word, number, -count);
          }
        }
      }
    }
  }

  /** Changes the number of listings that are counted for a group. */
  void addListings(int group, int amount) {
    change(of(group), SteeredWords.EVERY_LISTING, numberOf(SteeredWords.EVERY_LISTING), amount);
  }

  public int count(long word) {
    return totals[numbers.get(word)];
  }

  /** The counts by slot. The same long list comes again and again, so its numbers are kept. */
  public int[] counts(SteeredWords list) {
    follow(list);
    int[] counts = new int[listedNumbers.length];
    for (int slot = 0; slot < counts.length; slot++) {
      counts[slot] = totals[listedNumbers[slot]];
    }
    return counts;
  }

  /** The words that the list lacks and that should be steered. */
  List<Long> unsteered(SteeredWords list, LongToIntFunction fromCount) {
    follow(list);
    var found = new ArrayList<Long>();
    for (int number = 0; number < totals.length; number++) {
      if (totals[number] > 0
          && !isListed.get(number)
          && totals[number] >= fromCount.applyAsInt(wordsByNumber[number])) {
        found.add(wordsByNumber[number]);
      }
    }
    return found;
  }

  /** By word space, the highest count of a word that the list lacks. */
  int[] mostOutside(SteeredWords list) {
    follow(list);
    int[] most = new int[WordKeys.SPACES];
    for (int number = isListed.nextClearBit(0);
        number < totals.length;
        number = isListed.nextClearBit(number + 1)) {
      if (totals[number] > 0) {
        int space = WordKeys.spaceOf(wordsByNumber[number]);
        most[space] = Math.max(most[space], totals[number]);
      }
    }
    return most;
  }

  /** These words' counts in each group. */
  public Map<Integer, int[]> byGroup(long[] words) {
    var found = new HashMap<Integer, int[]>();
    for (var group : byGroup) {
      GroupCounts counts = group.value;
      found.put(
          group.key, Arrays.stream(words).mapToInt(w -> counts.get(numbers.get(w))).toArray());
    }
    return found;
  }

  private void follow(SteeredWords list) {
    if (list.id() != listed.id()) {
      int[] oldSlots = list.slotsIn(listed);
      int[] before = listedNumbers;
      listed = list;
      listedNumbers = new int[list.size()];
      isListed.clear();
      for (int slot = 0; slot < oldSlots.length; slot++) {
        int old = oldSlots[slot];
        listedNumbers[slot] = old >= 0 ? before[old] : numbers.get(list.hashes()[slot]);
        isListed.set(listedNumbers[slot]);
      }
    }
  }

  /** Gives a word's slot, if it has one, its new number. */
  private void renumber(long word, int number) {
    int slot = listed.slotOf(word);
    if (slot >= 0) {
      isListed.clear(listedNumbers[slot]);
      isListed.set(number);
      listedNumbers[slot] = number;
    }
  }

  /** The word's text, or its hash in hex if this server has too few of it to know that. */
  public String nameOrHash(long word) {
    return Objects.requireNonNullElseGet(name(word), () -> "#" + Long.toHexString(word));
  }

  public @Nullable String name(long word) {
    byte[] name = names[numbers.get(word)];
    return name == null ? null : new String(name, UTF_8);
  }

  /** A word keeps its number, which is never 0, until its count falls to 0. */
  int numberOf(long word) {
    int number = numbers.get(word);
    if (number == UNKNOWN) {
      number = freeNumbers.isEmpty() ? numbers.size() + 1 : freeNumbers.removeLast();
      numbers.put(word, number);
      totals = ArrayUtil.grow(totals, number + 1);
      names = names.length < totals.length ? Arrays.copyOf(names, totals.length) : names;
      wordsByNumber = ArrayUtil.grow(wordsByNumber, number + 1);
      wordsByNumber[number] = word;
      renumber(word, number);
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
      renumber(word, UNKNOWN);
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
