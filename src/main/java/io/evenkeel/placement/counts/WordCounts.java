package io.evenkeel.placement.counts;

import static io.evenkeel.placement.counts.WordRows.UNKNOWN;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.IntObjectHashMap;
import io.evenkeel.placement.steering.Floors;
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
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import org.apache.lucene.util.LongHeap;
import org.jspecify.annotations.Nullable;

/**
 * One server's exact count of every word, so that a word can join the steered list with no recount.
 * Counts are also kept by group, so that one group can be recounted alone.
 *
 * <p>Nothing bounds the number of words, so all that is kept for each is in {@link Scratch}. Most
 * are <em>rare</em>: too rare to be steered. A census looks at none of those.
 */
public final class WordCounts {
  /** Only a word this common on some server can be tracked, and so be named in a report. */
  private static final int NAMED_FROM = Means.FLOOR;

  /** A word with a lower total is rare. */
  static final int COMMON_FROM = Floors.NONE.steeredFrom(SteeredWords.EVERY_LISTING);

  /** One group's counts by word number. Nearly all are small, so they take a byte each. */
  private static final class GroupCounts {
    private final ScratchMap carried;
    private final Scratch.Region lowBytes;

    GroupCounts(Scratch scratch) {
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

  private final Scratch scratch;
  private final WordRows rows;
  private final IntObjectHashMap<GroupCounts> byGroup = new IntObjectHashMap<>();

  /** A bit for each number, which is set if its word is common. */
  private final Scratch.Region common;

  /** How many rare words each word space has of each total from 1 up. */
  private final int[] rare = new int[WordKeys.SPACES * COMMON_FROM];

  /** The sums of the common words' totals, by the low bits of their keys. */
  private final int[] commonSums = new int[1 << 16];

  // The last list that was counted, with each word's present number or UNKNOWN.
  private SteeredWords listed = SteeredWords.NONE;
  private int[] listedNumbers = {UNKNOWN};

  WordCounts(Scratch scratch) {
    this.scratch = scratch;
    rows = new WordRows(scratch);
    common = scratch.region();
  }

  /** Counts distinct words once more. Their names, in UTF-8, are asked for by index and seldom. */
  void add(int group, long[] words, IntFunction<byte[]> nameAt) {
    // A loop that does nothing else lets the processor wait for several cache misses at once.
    int[] numbered = new int[words.length];
    for (int i = 0; i < words.length; i++) {
      numbered[i] = numberOf(words[i]);
    }
    GroupCounts counts = of(group);
    for (int i = 0; i < words.length; i++) {
      if (change(counts, numbered[i], 1) == NAMED_FROM) {
        name(numbered[i], nameAt.apply(i));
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

  void remove(int group, long word) {
    change(of(group), numberOf(word), -1);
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

  public int count(long word) {
    return rows.total(rows.find(word));
  }

  /** A bound on the count, which takes one look at a small array. */
  int atMost(long word) {
    return Math.max(COMMON_FROM - 1, commonSums[(char) word]);
  }

  /** The counts by slot. The same long list comes again and again, so its numbers are kept. */
  public int[] counts(SteeredWords list) {
    follow(list);
    int[] counts = new int[listedNumbers.length];
    for (int slot = 0; slot < counts.length; slot++) {
      counts[slot] = rows.total(listedNumbers[slot]);
    }
    return counts;
  }

  /**
   * The words that the list lacks and that have at least their word space's count, which must be
   * positive. Of too many, each word space gives an equal number of its commonest.
   */
  public List<Long> unsteered(SteeredWords list, LongToIntFunction fromCount) {
    int[] from = new int[WordKeys.SPACES];
    Arrays.setAll(from, space -> fromCount.applyAsInt(WordKeys.of(space, 0)));
    var spaces = new BitSet();
    forEachOutside(list, from, number -> spaces.set(spaceOf(number)));
    LongHeap[] commonest = new LongHeap[WordKeys.SPACES];
    spaces.stream()
        .forEach(space -> commonest[space] = new LongHeap(News.MOST_COMMON / spaces.cardinality()));
    forEachOutside(
        list,
        from,
        number ->
            commonest[spaceOf(number)].insertWithOverflow(
                (long) rows.total(number) << 32 | number));
    return News.inTurn(spaces.stream().mapToObj(space -> drain(commonest[space])).toList());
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

  /** By word space, the highest count of a word that the list lacks. */
  int[] mostOutside(SteeredWords list) {
    int[] outside = rare.clone();
    int[] counts = counts(list);
    for (int slot = 0; slot < counts.length; slot++) {
      addIfRare(outside, list.hashes()[slot], counts[slot], -1);
    }
    int[] most = new int[WordKeys.SPACES];
    for (int at = 0; at < outside.length; at++) {
      if (outside[at] > 0) {
        most[at / COMMON_FROM] = at % COMMON_FROM;
      }
    }
    forEachCommonOutside(
        list,
        number -> {
          int space = spaceOf(number);
          most[space] = Math.max(most[space], rows.total(number));
        });
    return most;
  }

  /** It looks at the rare words only if some are wanted. */
  private void forEachOutside(SteeredWords list, int[] fromBySpace, IntConsumer action) {
    IntConsumer ifEnough =
        number -> {
          if (rows.total(number) >= fromBySpace[spaceOf(number)]) {
            action.accept(number);
          }
        };
    if (Arrays.stream(fromBySpace).allMatch(from -> from >= COMMON_FROM)) {
      forEachCommonOutside(list, ifEnough);
    } else {
      IntStream.range(UNKNOWN + 1, rows.end())
          .filter(number -> rows.total(number) > 0 && list.slotOf(rows.word(number)) < 0)
          .forEach(ifEnough);
    }
  }

  private void forEachCommonOutside(SteeredWords list, IntConsumer action) {
    for (int at = 0; at + Long.BYTES <= common.size(); at += Long.BYTES) {
      for (long bits = common.getLong(at); bits != 0; bits &= bits - 1) {
        int number = at * Byte.SIZE + Long.numberOfTrailingZeros(bits);
        if (list.slotOf(rows.word(number)) < 0) {
          action.accept(number);
        }
      }
    }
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

  private void follow(SteeredWords list) {
    if (list.id() != listed.id()) {
      int[] oldSlots = list.slotsIn(listed);
      int[] before = listedNumbers;
      listed = list;
      listedNumbers = new int[list.size()];
      for (int slot = 0; slot < oldSlots.length; slot++) {
        int old = oldSlots[slot];
        listedNumbers[slot] = old >= 0 ? before[old] : rows.find(list.hashes()[slot]);
      }
    }
  }

  /** Gives a word's slot, if it has one, its new number. */
  private void renumber(long word, int number) {
    int slot = listed.slotOf(word);
    if (slot >= 0) {
      listedNumbers[slot] = number;
    }
  }

  /** The word's text, or its hash in hex if this server has too few of it to know that. */
  public String nameOrHash(long word) {
    return Objects.requireNonNullElseGet(name(word), () -> "#" + Long.toHexString(word));
  }

  public @Nullable String name(long word) {
    byte[] name = rows.name(rows.find(word));
    return name == null ? null : new String(name, UTF_8);
  }

  /** A word keeps its number, which is never 0, until its count falls to 0. */
  int numberOf(long word) {
    int number = rows.find(word);
    if (number == UNKNOWN) {
      number = rows.add(word);
      renumber(word, number);
    }
    return number;
  }

  /** Returns the word's new total. */
  private int change(GroupCounts group, int number, int amount) {
    group.add(number, amount);
    int before = rows.total(number);
    int total = before + amount;
    rows.setTotal(number, total);
    long word = rows.word(number);
    commonSums[(char) word] +=
        (total < COMMON_FROM ? 0 : total) - (before < COMMON_FROM ? 0 : before);
    if (Math.min(before, total) >= NAMED_FROM) {
      return total;
    }
    rows.dropName(number);
    addIfRare(rare, word, before, -1);
    addIfRare(rare, word, total, 1);
    if ((before < COMMON_FROM) != (total < COMMON_FROM)) {
      long at = (long) (number / Long.SIZE) * Long.BYTES;
      common.reserve(at + Long.BYTES);
      common.setLong(at, common.getLong(at) ^ (1L << number));
    }
    if (total == 0 && isUnused(number)) {
      rows.remove(number);
      renumber(word, UNKNOWN);
    }
    return total;
  }

  private static void addIfRare(int[] rare, long word, int total, int words) {
    if (total > 0 && total < COMMON_FROM) {
      rare[WordKeys.spaceOf(word) * COMMON_FROM + total] += words;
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
