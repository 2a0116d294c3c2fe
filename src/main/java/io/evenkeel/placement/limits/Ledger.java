package io.evenkeel.placement.limits;

import com.carrotsearch.hppc.LongIntHashMap;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.schema.WordKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntToLongFunction;

/**
 * One server's room: its caps and credit, and the claims that it has granted.
 *
 * <p>Searches see a move only when they name a map that has its generation. Each census names a map
 * so old that no search names an earlier one, and a move has <b>passed</b> once that map has it.
 * Until then the listing counts against the cap on both servers, and towards the mean on its old
 * one. So the bounds hold for every map that a search may name.
 */
public final class Ledger {
  /** In a stake, a server keeps this part of its room, so that few writes wait for the deal. */
  private static final int KEPT_ONE_IN = 4;

  /** It keeps no more than this part of a count, because what it keeps no other server can use. */
  private static final int KEPT_OF_COUNT_ONE_IN = 40;

  /** No deal has a lower cap, so there is no need to give that up. */
  private static final int LEAST_CAP = Deal.capAt(Means.FLOOR);

  /** The server's counts, with every move that its own map has. */
  public interface Counts {
    int count(long word);

    /** A new array, by slot. */
    int[] counts(SteeredWords list);

    /** A new array with the highest count of a word that the list lacks, by word space. */
    int[] mostOutside(SteeredWords list);
  }

  /** Room that is held until a move has passed, and what that move changed in the counts. */
  private record Passing(int group, long generation, Claim held, Claim counted) {}

  private final Counts counts;
  private final LongIntHashMap claimedGains = new LongIntHashMap();
  private final LongIntHashMap claimedLosses = new LongIntHashMap();
  private final List<Passing> passing = new ArrayList<>();
  private final Set<Long> capped = new HashSet<>();
  private IntToLongFunction passed = _ -> 0;

  // Until its first deal, a server may gain nothing.
  private SteeredWords list = SteeredWords.NONE;
  private int[] caps = {0};
  private int[] credit = {0};
  private int[] unlistedCaps = new int[WordKeys.SPACES];

  private Set<Long> closed = Set.of();

  private Set<Long> tight = Set.of();
  private boolean starved;
  private int stakedAs;
  private long gainers;
  private long losers;
  private long stakedLosers;
  private OptionalLong stakedRound = OptionalLong.empty();

  public Ledger(Counts counts) {
    this.counts = counts;
  }

  /** Grants a write's claim, or returns all the words for which there is no room. */
  public List<Long> claim(Claim claim) {
    return claim(claim, closed);
  }

  /** The same for a move, which raises no mean and so may carry a closed word. */
  public List<Long> claimForMove(Claim claim) {
    return claim(claim, Set.of());
  }

  private List<Long> claim(Claim claim, Set<Long> barred) {
    gainers += claim.gained().length > 0 ? 1 : 0;
    losers += claim.lost().length > 0 ? 1 : 0;
    var obstacles = new ArrayList<Long>();
    for (long word : claim.gained()) {
      int slot = list.slotOf(word);
      if (counts.count(word) + claimedGains.get(word)
          >= (slot < 0 ? unlistedCap(word) : caps[slot])) {
        capped.add(word);
        obstacles.add(word);
      } else if (!barred.isEmpty() && barred.contains(word)) {
        obstacles.add(word);
      }
    }
    for (long word : claim.lost()) {
      int slot = list.slotOf(word);
      if (slot >= 0 && credit[slot] <= 0) {
        starved = true;
        obstacles.add(word);
      }
    }
    if (obstacles.isEmpty()) {
      hold(claim, 1);
      addCredit(claim, -1);
    }
    return obstacles;
  }

  /** Takes back a granted claim whose change will never be made. */
  public void cancel(Claim claim) {
    hold(claim, -1);
    addCredit(claim, 1);
  }

  /**
   * Ends a granted claim whose change has reached the counts.
   *
   * @param generation that of the listing's last move
   */
  public void landed(Claim claim, int group, long generation) {
    if (generation <= passed.applyAsLong(group)) {
      hold(claim, -1);
    } else {
      passing.add(new Passing(group, generation, claim, Claim.NOTHING));
    }
  }

  /** Notes that the counts have gained a listing's words by a move, or lost them. */
  public void moved(Claim counted, int group, long generation) {
    if (!counted.isEmpty()) {
      Claim held = Claim.gaining(counted.lost());
      hold(held, 1);
      passing.add(new Passing(group, generation, held, counted));
    }
  }

  /** The counts without the moves that come after these generations of the groups. */
  public int[] countsAsOf(SteeredWords words, IntToLongFunction generations) {
    int[] then = counts.counts(words);
    for (Passing move : passing) {
      if (move.generation > generations.applyAsLong(move.group)) {
        addBySlot(then, words, move.counted.gained(), -1);
        addBySlot(then, words, move.counted.lost(), 1);
      }
    }
    return then;
  }

  /**
   * Gives up most of the room, and returns the bounds that are left.
   *
   * @param server this one
   * @param generations by group, those of the census's map
   */
  public Stake stake(long round, int server, SteeredWords words, IntToLongFunction generations) {
    pass(generations);
    relist(words);
    int[] least = countsAsOf(words, generations);
    int[] most = counts.counts(words);
    int[] mostUnlisted = counts.mostOutside(words);
    for (var claimed : claimedGains) {
      int slot = words.slotOf(claimed.key);
      if (slot >= 0) {
        most[slot] += claimed.value;
      } else {
        int space = WordKeys.spaceOf(claimed.key);
        mostUnlisted[space] =
            Math.max(mostUnlisted[space], counts.count(claimed.key) + claimed.value);
      }
    }
    for (var claimed : claimedLosses) {
      int slot = words.slotOf(claimed.key);
      if (slot >= 0) {
        least[slot] -= claimed.value;
      }
    }
    long[] leastLeft = new long[least.length];
    for (int slot = 1; slot < least.length; slot++) {
      long word = words.hashes()[slot];
      boolean keeps = !tight.contains(word);
      caps[slot] = keptCap(caps[slot], most[slot], keeps);
      most[slot] = Math.max(most[slot], caps[slot]);
      int left = Math.max(0, least[slot]);
      credit[slot] = keeps ? keptCredit(word, credit[slot], left) : 0;
      leastLeft[slot] = (long) left - credit[slot];
    }
    for (int space = 0; space < mostUnlisted.length; space++) {
      unlistedCaps[space] = keptCap(unlistedCaps[space], mostUnlisted[space], true);
      mostUnlisted[space] = Math.max(mostUnlisted[space], unlistedCaps[space]);
    }
    var stake =
        new Stake(
            1,
            leastLeft,
            most,
            mostUnlisted,
            gainers,
            losers,
            List.copyOf(capped),
            starved ? List.of(server) : List.of());
    stakedAs = server;
    starved = false;
    stakedRound = OptionalLong.of(round);
    stakedLosers = losers;
    gainers = 0;
    losers = 0;
    capped.clear();
    return stake;
  }

  /** Takes a deal by that list, if it was made from the last stake and is not taken yet. */
  public void take(Deal deal, SteeredWords words) {
    if (!stakedRound.equals(OptionalLong.of(deal.round())) || deal.absent().contains(stakedAs)) {
      return;
    }
    stakedRound = OptionalLong.empty();
    relist(words);
    unlistedCaps = deal.unlistedCaps().clone();
    closed = Set.copyOf(deal.closed());
    tight = Set.copyOf(deal.tight());
    int place = deal.starved().indexOf(stakedAs);
    for (int slot = 0; slot < caps.length; slot++) {
      caps[slot] = deal.caps()[slot];
      credit[slot] = Math.min(Deal.FREE, credit[slot] + deal.creditFor(slot, stakedLosers, place));
    }
  }

  /** Gives up all room until the next deal, because changes have been made without claims. */
  public void revoke() {
    stakedRound = OptionalLong.empty();
    Arrays.fill(caps, 0);
    Arrays.fill(unlistedCaps, 0);
    Arrays.fill(credit, 0);
  }

  /** Leaves a word space the room of an empty index, because its index has been deleted. */
  public void clearSpace(int space) {
    stakedRound = OptionalLong.empty();
    unlistedCaps[space] = Math.min(unlistedCaps[space], LEAST_CAP);
    long[] words =
        Arrays.stream(list.hashes())
            .skip(1)
            .filter(word -> WordKeys.spaceOf(word) == space)
            .toArray();
    relist(list.revised(new long[0], words));
  }

  private int unlistedCap(long word) {
    return unlistedCaps[WordKeys.spaceOf(word)];
  }

  private static int keptCap(int cap, int count, boolean keeps) {
    int kept = Math.min((cap - count) / KEPT_ONE_IN, 1 + count / KEPT_OF_COUNT_ONE_IN);
    return Math.min(cap, Math.max(LEAST_CAP, count + (keeps ? kept : 0)));
  }

  /** Nothing is gained by holding back a word that is nowhere near the floor. */
  private int keptCredit(long word, int credit, int count) {
    return credit > Deal.FREE / 2 && count <= Math.max(LEAST_CAP, unlistedCap(word)) / 3
        ? count
        : Math.min(credit / KEPT_ONE_IN, count / KEPT_OF_COUNT_ONE_IN);
  }

  private void pass(IntToLongFunction generations) {
    passed = generations;
    passing.removeIf(
        move -> {
          boolean hasPassed = move.generation <= generations.applyAsLong(move.group);
          if (hasPassed) {
            hold(move.held, -1);
          }
          return hasPassed;
        });
  }

  private void relist(SteeredWords next) {
    if (next.id() != list.id()) {
      int[] oldSlots = next.slotsIn(list);
      int[] nextCaps = new int[oldSlots.length];
      int[] nextCredit = new int[oldSlots.length];
      for (int slot = 0; slot < oldSlots.length; slot++) {
        nextCaps[slot] =
            oldSlots[slot] < 0 ? unlistedCap(next.hashes()[slot]) : caps[oldSlots[slot]];
        nextCredit[slot] = oldSlots[slot] < 0 ? Deal.FREE : credit[oldSlots[slot]];
      }
      list = next;
      caps = nextCaps;
      credit = nextCredit;
    }
  }

  private void hold(Claim claim, int sign) {
    add(claimedGains, claim.gained(), sign);
    add(claimedLosses, claim.lost(), sign);
  }

  private void addCredit(Claim claim, int amount) {
    addBySlot(credit, list, claim.lost(), amount);
  }

  private static void add(LongIntHashMap sums, long[] words, int amount) {
    for (long word : words) {
      if (sums.addTo(word, amount) == 0) {
        sums.remove(word);
      }
    }
  }

  private static void addBySlot(int[] sums, SteeredWords list, long[] words, int amount) {
    for (long word : words) {
      int slot = list.slotOf(word);
      if (slot >= 0) {
        sums[slot] += amount;
      }
    }
  }
}
