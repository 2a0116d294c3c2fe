package io.evenkeel.placement.limits;

import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.schema.WordKeys;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The bounds that some servers will keep until their next deal, and what was asked of them since
 * their last. The arrays are by slot, and must not be changed.
 *
 * @param leastSums the least that their counts can add up to
 * @param most the most that any of them can have
 * @param mostUnlisted the same for the words that have no slot, by word space
 * @param gainers how many claims wanted to add words
 * @param losers how many wanted to take words away
 * @param capped the words whose caps stopped a claim
 * @param starved the servers on which a lack of credit stopped one
 */
public record Stake(
    int servers,
    long[] leastSums,
    int[] most,
    int[] mostUnlisted,
    long gainers,
    long losers,
    List<Long> capped,
    List<Integer> starved) {
  public static final Stake NONE =
      new Stake(0, new long[0], new int[0], new int[0], 0, 0, List.of(), List.of());

  public Stake merge(Stake other) {
    if (servers == 0 || other.servers == 0) {
      return servers == 0 ? other : this;
    }
    long[] sums = new long[most.length];

    for (int slot = 0; slot < sums.length; slot++) {
      sums[slot] = leastSums[slot] + other.leastSums[slot];
    }
    return new Stake(
        servers + other.servers,
        sums,
        higher(most, other.most),
        higher(mostUnlisted, other.mostUnlisted),
        gainers + other.gainers,
        losers + other.losers,
        Stream.concat(capped.stream(), other.capped.stream()).distinct().toList(),
        Stream.concat(starved.stream(), other.starved.stream()).toList());
  }

  /** This stake, if so many of each word space's counted listings are gone, with any words. */
  public Stake without(SteeredWords words, int[] listingsBySpace) {
    long[] sums = leastSums.clone();
    for (int slot = 1; slot < sums.length; slot++) {
      int gone = listingsBySpace[WordKeys.spaceOf(words.hashes()[slot])];
      sums[slot] = Math.max(0, sums[slot] - gone);
    }
    return new Stake(servers, sums, most, mostUnlisted, gainers, losers, capped, starved);
  }

  private static int[] higher(int[] first, int[] second) {
    int[] both = new int[first.length];
    Arrays.setAll(both, i -> Math.max(first[i], second[i]));
    return both;
  }

  /** The same by a list that keeps only some of the words. */
  Stake keeping(SteeredWords kept, SteeredWords all) {
    if (kept.size() == all.size()) {
      return this;
    }
    int[] slots = kept.slotsIn(all);
    int[] unlisted = mostUnlisted.clone();
    for (long word : all.notIn(kept)) {
      int space = WordKeys.spaceOf(word);
      unlisted[space] = Math.max(unlisted[space], most[all.slotOf(word)]);
    }
    return new Stake(
        servers,
        Arrays.stream(slots).mapToLong(slot -> leastSums[slot]).toArray(),
        Arrays.stream(slots).map(slot -> most[slot]).toArray(),
        unlisted,
        gainers,
        losers,
        capped,
        starved);
  }
}
