package io.evenkeel.placement.counts;

import static io.evenkeel.placement.counts.WordRows.UNKNOWN;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.IntObjectHashMap;
import io.evenkeel.placement.bank.Ledger;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.News;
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
import java.util.stream.IntStream;
import org.apache.lucene.util.LongHeap;
import org.jspecify.annotations.Nullable;

/**
 * One server's exact count of every word, so that a word can join the steered list with no recount.
 * Counts are also kept by group, so that one group can be recounted alone.
 *
 * <p>Nothing bounds the number of words, so all that is kept for each is in {@link OffHeap}. But
 * most of a listing's words are <em>listed</em>: on the steered list that was last asked about.
 * Their totals are in an array by slot, and their rows say 0.
 */
public final class WordCounts implements Ledger.Counts {
  /** Only a word this common on some server can be tracked, and so be named in a report. */
  private static final int NAMED_FROM = Means.FLOOR;

  /** One group's counts by word number. Nearly all are small, so they take a byte each. */
  private static final class GroupCounts {
    private final ScratchMap carried;
    private final OffHeap.Region lowBytes;

    GroupCounts(OffHeap scratch) {
      carried = new ScratchMap(scratch);
      lowBytes = scratch.region();
    }

    void add(int number, int amount) {
      lowBytes.reserve(number + 1L);
      int sum = Byte.toUnsignedInt(lowBytes.getByte(number)) + amount;
      lowBytes.setByte(number, (byte) sum);
      if (sum >> Byte.SIZE != 0) {
        carried.put(number, carried.get(number) + (sum & ~0xFF));
      }
    }

    int get(int number) {
      return number < lowBytes.size()
          ? carried.get(number) + Byte.toUnsignedInt(lowBytes.getByte(number))
          : 0;
    }

    void close() {
      carried.close();
      lowBytes.close();
    }
  }

  private final OffHeap scratch;
  private final WordRows rows;
  private final IntObjectHashMap<GroupCounts> byGroup = new IntObjectHashMap<>();

  private final UnlistedTotals unlisted;

  // The listed words, with their numbers and totals by slot.
  private SteeredWords listed = SteeredWords.NONE;
  private int[] listedNumbers;
  private int[] listedTotals = {0};

  /** Keeps the compiler from dropping the reads that only fill the caches. */
  @SuppressWarnings("unused")
  private int prefetched;

  WordCounts(OffHeap scratch) {
    this.scratch = scratch;
    rows = new WordRows(scratch);
    unlisted = new UnlistedTotals(scratch, rows);
    listedNumbers = new int[] {rows.add(SteeredWords.EVERY_LISTING)};
  }

  /** Counts distinct words once more. Their names, in UTF-8, are asked for by index and seldom. */
  void add(int group, long[] words, IntFunction<byte[]> nameAt) {
    changeAll(of(group), words, 1, nameAt);
  }

  /** Counts distinct words once less. */
  void remove(int group, long... words) {
    changeAll(of(group), words, -1, null);
  }

  /**
   * A rare word misses the processor's caches three times. So each of those reads is first made for
   * all the words, in a loop that does nothing else, and the misses overlap.
   */
  private void changeAll(
      GroupCounts group, long[] words, int amount, @Nullable IntFunction<byte[]> nameAt) {
    int[] slots = listed.slotsOf(words);
    int[] numbers = new int[words.length];
    int read = 0;
    for (int i = 0; i < words.length; i++) {
      read += rows.prefetch(words[i] & (slots[i] >> 31)); // Listed words all read the cell of 0.
    }
    for (int i = 0; i < words.length; i++) {
      numbers[i] = numberOf(words[i], slots[i]);
    }
    group.lowBytes.reserve(rows.end());
    for (int i = 0; i < words.length; i++) {
      read += rows.total(numbers[i] & (slots[i] >> 31)) + group.lowBytes.getByte(numbers[i]);
    }
    prefetched = read;
    for (int i = 0; i < words.length; i++) {
      if (change(group, numbers[i], slots[i], amount) == NAMED_FROM && nameAt != null) {
        name(numbers[i], nameAt.apply(i));
      }
    }
  }

  /** Counts a {@linkplain #numberOf numbered} word. Returns whether it should now be named. */
  boolean add(int group, int number, int listings) {
    return change(of(group), number, listings) >= NAMED_FROM && !rows.isNamed(number);
  }

  void name(int number, byte[] name) {
    rows.setName(number, name);
  }

  /** Forgets a group, and returns the number of listings that were counted for it. */
  int clear(int group) {
    GroupCounts counts = byGroup.get(group);
    if (counts == null) {
      return 0;
    }
    int listings = counts.get(rows.find(SteeredWords.EVERY_LISTING));
    for (int number = UNKNOWN + 1; number < rows.end(); number++) {
      clear(counts, number);
    }
    byGroup.remove(group).close();
    return listings;
  }

  private void clear(GroupCounts group, int number) {
    int count = group.get(number);
    if (count != 0) {
      change(group, number, -count);
    }
  }

  /** Forgets a deleted index's words. */
  void clearSpace(int space) {
    GroupCounts[] groups = byGroup.values().toArray(GroupCounts.class);
    for (int number = UNKNOWN + 1; number < rows.end(); number++) {
      long word = rows.word(number);
      if (word != SteeredWords.EVERY_LISTING && WordKeys.spaceOf(word) == space) {
        for (GroupCounts group : groups) {
          clear(group, number);
        }
      }
    }
  }

  /** Changes the number of listings that are counted for a group. */
  void addListings(int group, int amount) {
    change(of(group), numberOf(SteeredWords.EVERY_LISTING), amount);
  }

  @Override
  public int count(long word) {
    int slot = listed.slotOf(word);
    return slot >= 0 ? listedTotals[slot] : rows.total(rows.find(word));
  }

  /** A bound on the count of a word with that slot, or with -1. It reads no row. */
  @Override
  public int atMost(SteeredWords list, long word, int slot) {
    follow(list);
    return slot >= 0 ? listedTotals[slot] : unlisted.bound(WordKeys.spaceOf(word));
  }

  @Override
  public int[] counts(SteeredWords list) {
    follow(list);
    return listedTotals.clone();
  }

  /**
   * The words that the list lacks and that have at least their word space's count, which must be
   * positive. Of too many, each word space gives an equal number of its commonest.
   */
  public List<Long> unsteered(SteeredWords list, LongToIntFunction fromCount) {
    int[] from = new int[WordKeys.SPACES];
    Arrays.setAll(from, space -> fromCount.applyAsInt(WordKeys.of(space, 0)));
    int[] most = mostOutside(list);
    List<Integer> spaces =
        IntStream.range(0, WordKeys.SPACES)
            .filter(each -> most[each] >= from[each])
            .boxed()
            .toList();
    if (spaces.isEmpty()) {
      return List.of();
    }
    LongHeap[] commonest = new LongHeap[WordKeys.SPACES];
    int least = Integer.MAX_VALUE;
    for (int space : spaces) {
      int found = unlisted.countFrom(space, from[space]);
      commonest[space] = new LongHeap(Math.min(found, News.MOST_COMMON / spaces.size()));
      least = Math.min(least, from[space]);
    }
    unlisted.forEachFrom(
        least,
        number -> {
          int total = rows.total(number);
          if (total >= from[spaceOf(number)]) {
            commonest[spaceOf(number)].insertWithOverflow((long) total << 32 | number);
          }
        });
    return News.inTurn(spaces.stream().map(space -> drain(commonest[space])).toList());
  }

  /** Takes the words of totals that have their numbers below them, the commonest first. */
  private List<Long> drain(LongHeap totals) {
    var words = new ArrayList<Long>();
    while (totals.size() > 0) {
      words.add(rows.word((int) totals.pop()));
    }
    return words.reversed();
  }

  private int spaceOf(int number) {
    return WordKeys.spaceOf(rows.word(number));
  }

  @Override
  public int[] mostOutside(SteeredWords list) {
    follow(list);
    return unlisted.highest();
  }

  /** These words' counts in each group. */
  public Map<Integer, int[]> byGroup(long[] words) {
    var found = new HashMap<Integer, int[]>();
    for (var group : byGroup) {
      GroupCounts counts = group.value;
      found.put(group.key, Arrays.stream(words).mapToInt(w -> counts.get(rows.find(w))).toArray());
    }
    return found;
  }

  /** Moves the totals of the words that join the list or leave it. */
  private void follow(SteeredWords list) {
    if (list.id() == listed.id()) {
      return;
    }
    int[] oldSlots = list.slotsIn(listed);
    int[] numbers = new int[list.size()];
    int[] totals = new int[list.size()];
    var leaving = new BitSet();
    leaving.set(0, listed.size());
    for (int slot = 0; slot < oldSlots.length; slot++) {
      int old = oldSlots[slot];
      numbers[slot] = numberOf(list.hashes()[slot], old);
      if (old >= 0) {
        totals[slot] = listedTotals[old];
        leaving.clear(old);
      } else {
        totals[slot] = rows.total(numbers[slot]);
        unlisted.set(numbers[slot], 0);
      }
    }
    leaving.stream().forEach(old -> setUnlisted(listedNumbers[old], listedTotals[old]));
    listed = list;
    listedNumbers = numbers;
    listedTotals = totals;
  }

  /** The word's text, or its hash in hex if this server has too few of it to know that. */
  public String nameOrHash(long word) {
    return Objects.requireNonNullElseGet(name(word), () -> "#" + Long.toHexString(word));
  }

  public @Nullable String name(long word) {
    byte[] name = rows.name(rows.find(word));
    return name == null ? null : new String(name, UTF_8);
  }

  /** A word keeps its number, which is never 0, while it is listed or has a count. */
  int numberOf(long word) {
    int number = rows.find(word);
    return number == UNKNOWN ? rows.add(word) : number;
  }

  private int numberOf(long word, int slot) {
    return slot >= 0 ? listedNumbers[slot] : numberOf(word);
  }

  private int change(GroupCounts group, int number, int amount) {
    return change(group, number, listed.slotOf(rows.word(number)), amount);
  }

  /** Returns the word's new total. Its slot is negative unless it is listed. */
  private int change(GroupCounts group, int number, int slot, int amount) {
    group.add(number, amount);
    int before = slot >= 0 ? listedTotals[slot] : rows.total(number);
    int total = before + amount;
    if (Math.min(before, total) < NAMED_FROM) {
      rows.dropName(number);
    }
    if (slot >= 0) {
      listedTotals[slot] = total;
    } else {
      setUnlisted(number, total);
    }
    return total;
  }

  private void setUnlisted(int number, int total) {
    unlisted.set(number, total);
    if (total == 0 && isUnused(number)) {
      rows.remove(number);
    }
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
      counts = new GroupCounts(scratch);
      byGroup.put(group, counts);
    }
    return counts;
  }
}
