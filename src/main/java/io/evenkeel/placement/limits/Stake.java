package io.evenkeel.placement.limits;

import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.schema.WordKeys;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The bounds that some servers will keep until their next deal, and what their claims have been
 * asking for. The arrays are by slot, and must not be changed.
 *
 * @param leastSums what their counts add up to if they spend all their credit
 * @param credit how much that is
 * @param most the most that any of them can have: its cap, or its count if that is more
 * @param busiest the most that any of them has or has granted
 * @param shortages {@link #CAPPED} and {@link #STARVED}, as bits
 * @param mostUnlisted as {@code most}, for the words that have no slot, by word space
 * @param gainers how many recent claims wanted to add words
 * @param losers how many wanted to take words away
 * @param starved the servers on which a lack of credit stopped one
 */
public record Stake(
    int servers,
    long[] leastSums,
    long[] credit,
    int[] most,
    int[] busiest,
    byte[] shortages,
    int[] mostUnlisted,
    long gainers,
    long losers,
    List<Integer> starved) {
  /** The word's cap has stopped a claim. */
  static final byte CAPPED = 1;

  /** A lack of credit for it has. */
  static final byte STARVED = 2;

  public static final Stake NONE =
      new Stake(
          0,
          new long[0],
          new long[0],
          new int[0],
          new int[0],
          new byte[0],
          new int[0],
          0,
          0,
          List.of());

  public Stake merge(Stake other) {
    if (servers == 0 || other.servers == 0) {
      return servers == 0 ? other : this;
    }
    byte[] either = shortages.clone();
    for (int slot = 0; slot < either.length; slot++) {
      either[slot] |= other.shortages[slot];
    }
    return new Stake(
        servers + other.servers,
        sum(leastSums, other.leastSums),
        sum(credit, other.credit),
        higher(most, other.most),
        higher(busiest, other.busiest),
        either,
        higher(mostUnlisted, other.mostUnlisted),
        gainers + other.gainers,
        losers + other.losers,
        Stream.concat(starved.stream(), other.starved.stream()).toList());
  }

  /** This stake, if so many of each word space's counted listings are gone, with any words. */
  public Stake without(SteeredWords words, int[] listingsBySpace) {
    long[] sums = leastSums.clone();
    for (int slot = 1; slot < sums.length; slot++) {
      int gone = listingsBySpace[WordKeys.spaceOf(words.hashes()[slot])];
      sums[slot] = Math.max(-credit[slot], sums[slot] - gone);
    }
    return new Stake(
        servers, sums, credit, most, busiest, shortages, mostUnlisted, gainers, losers, starved);
  }

  private static long[] sum(long[] first, long[] second) {
    long[] both = new long[first.length];
    for (int i = 0; i < both.length; i++) {
      both[i] = first[i] + second[i];
    }
    return both;
  }

  private static int[] higher(int[] first, int[] second) {
    int[] both = new int[first.length];
    for (int i = 0; i < both.length; i++) {
      both[i] = Math.max(first[i], second[i]);
    }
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
    byte[] keptShortages = new byte[slots.length];
    for (int slot = 0; slot < slots.length; slot++) {
      keptShortages[slot] = shortages[slots[slot]];
    }
    return new Stake(
        servers,
        Arrays.stream(slots).mapToLong(slot -> leastSums[slot]).toArray(),
        Arrays.stream(slots).mapToLong(slot -> credit[slot]).toArray(),
        Arrays.stream(slots).map(slot -> most[slot]).toArray(),
        Arrays.stream(slots).map(slot -> busiest[slot]).toArray(),
        keptShortages,
        unlisted,
        gainers,
        losers,
        starved);
  }
}
