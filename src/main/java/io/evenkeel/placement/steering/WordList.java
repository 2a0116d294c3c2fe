package io.evenkeel.placement.steering;

import io.evenkeel.schema.WordKeys;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps the steered list in step with the data. A word is steered while some server has three
 * quarters of a tracked word's least mean, so it is level before it carries a promise. Pinned words
 * and risers are steered too. Where very many words are about as common as the tracked ones, only
 * those with the highest counts are steered, and the rest are held by the cap on unlisted words.
 *
 * <p>Nothing here needs to survive: a successor starts from the last list and finds risers again.
 */
public final class WordList {
  /** A word leaves well below the count that admits one, so that the list does not flutter. */
  private static final double KEPT_PART = 0.75;

  /** The indexes share this many nearly tracked words. Each costs every server about 400 bytes. */
  private static final int MOST_UNTRACKED = 100_000;

  private final Risers risers = new Risers();
  private SteeredWords list;

  public WordList(SteeredWords list) {
    this.list = list;
  }

  public SteeredWords words() {
    return list;
  }

  /**
   * Takes the servers' news, and says whether a riser or a pinned word is waiting to join. The
   * other newcomers are in the servers' reports meanwhile, and can wait for the next count.
   */
  public boolean hear(News news, Set<Long> pinned, long nowNanos) {
    risers.note(news, nowNanos);
    return newcomers(List.of(), pinned).length > 0;
  }

  /** The list with the words that should join it, which are to be counted. */
  public SteeredWords withNewcomers(News news, Set<Long> pinned) {
    return list.revised(newcomers(news.common(), pinned), new long[0]);
  }

  private long[] newcomers(List<Long> common, Set<Long> pinned) {
    return Stream.of(common, pinned, risers.words())
        .flatMap(Collection::stream)
        .mapToLong(Long::longValue)
        .filter(word -> list.slotOf(word) < 0)
        .distinct()
        .toArray();
  }

  /**
   * Revises the list, and returns its means.
   *
   * @param counted the list with its newcomers
   * @param tally their counts, by slot
   */
  public Means update(SteeredWords counted, Tally tally, Set<Long> pinned) {
    long[] words = counted.hashes();
    Means all = meansAt(counted, tally, IntStream.range(0, words.length).toArray(), pinned);
    BitSet common = common(words, tally, all.floors());
    int[] kept =
        IntStream.range(0, words.length)
            .filter(
                slot ->
                    slot == SteeredWords.TOTAL
                        || common.get(slot)
                        || pinned.contains(words[slot])
                        || risers.words().contains(words[slot]))
            .toArray();
    if (kept.length == words.length) {
      list = counted;
      return all;
    }
    list = new SteeredWords(Arrays.stream(kept).mapToLong(slot -> words[slot]).toArray());
    return meansAt(list, tally, kept, pinned);
  }

  /** The slots of the words that are tracked, and of those that nearly are and have room. */
  private static BitSet common(long[] words, Tally tally, Floors floors) {
    var common = new BitSet();
    Arrays.stream(tally.tracked(words, Set.of())).forEach(common::set);
    Map<Integer, List<Integer>> nearBySpace =
        IntStream.range(1, words.length)
            .filter(slot -> !common.get(slot))
            .filter(slot -> tally.max()[slot] >= KEPT_PART * floors.steeredFrom(words[slot]))
            .boxed()
            .collect(Collectors.groupingBy(slot -> WordKeys.spaceOf(words[slot])));
    for (List<Integer> near : nearBySpace.values()) {
      near.stream()
          .sorted(Comparator.comparingInt(slot -> -tally.max()[slot]))
          .limit(MOST_UNTRACKED / nearBySpace.size())
          .forEach(common::set);
    }
    return common;
  }

  private static Means meansAt(SteeredWords words, Tally tally, int[] slots, Set<Long> pinned) {
    float[] means = new float[slots.length];
    for (int i = 0; i < slots.length; i++) {
      means[i] = (float) tally.mean(slots[i]);
    }
    return Means.of(words, means, pinned);
  }
}
