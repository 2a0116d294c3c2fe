package io.evenkeel.placement.limits;

import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongIntHashMap;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.schema.WordKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
  /** Of a word that it may lose freely, a server keeps credit for at least this part. */
  private static final double LEAST_KEPT = 1 / 40.0;

  /** No deal has a lower cap. */
  private static final int LEAST_CAP = Deal.capAt(Means.FLOOR);

  /** The server's counts, with every move that its own map has. */
  public interface Counts {
    int count(long word);

    /** No less than the count, and perhaps quicker to find. */
    default int atMost(long word) {
      return count(word);
    }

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

  private IntToLongFunction passed = _ -> 0;

  // Until its first deal, a server may gain nothing.
  private SteeredWords list = SteeredWords.NONE;
  private int[] caps = {0};
  private int[] credit = {0};
  private int[] unlistedCaps = new int[WordKeys.SPACES];

  private Set<Long> closed = Set.of();

  private boolean dealt;

  // The needs that stopped claims since the last stake, and in the round before.
  private LongHashSet unmet = new LongHashSet();
  private LongHashSet unmetBefore = new LongHashSet();

  // Claims, each of which counts half as much with every stake.
  private long gainers;
  private long losers;

  private Round staked = Round.NONE;
  private boolean awaitsDeal;
  private int stakedAs;
  private long stakedLosers;

  public Ledger(Counts counts) {
    this.counts = counts;
  }

  /** Grants a write's claim, or returns all its {@linkplain Needs needs} that cannot be met. */
  public List<Long> claim(Claim claim) {
    gainers += claim.gained().length > 0 ? 1 : 0;
    losers += claim.lost().length > 0 ? 1 : 0;
    return claim(claim, closed);
  }

  /** The same for a move, which raises no mean and so may carry a closed word. */
  public List<Long> claimForMove(Claim claim) {
    return claim(claim, Set.of());
  }

  private List<Long> claim(Claim claim, Set<Long> barred) {
    if (!dealt) {
      return List.of(Needs.ANY);
    }
    List<Long> obstacles = claim.needs(need -> !meets(need, barred));
    if (obstacles.isEmpty()) {
      hold(claim, 1);
      addCredit(claim, -1);
    }
    obstacles.forEach(this::want);
    return obstacles;
  }

  /** Whether a write with that need alone would be granted. */
  public boolean meets(long need) {
    return dealt && (need == Needs.ANY || meets(need, closed));
  }

  /** Has the next stakes say that writes wait for this. */
  public void want(long need) {
    unmet.add(need);
  }

  private boolean meets(long need, Set<Long> barred) {
    long word = Needs.wordOf(need);
    int slot = list.slotOf(word);
    if (Needs.isCredit(need)) {
      return slot < 0 || credit[slot] > 0;
    }
    int most = (slot < 0 ? unlistedCap(word) : caps[slot]) - claimedGains.get(word);
    return (counts.atMost(word) < most || counts.count(word) < most)
        && (barred.isEmpty() || !barred.contains(word));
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
   * Returns the bounds that this server will keep until it takes the deal of that round. It keeps
   * its credit and its caps, so writes go on meanwhile. Only in a mass delete does it give up room
   * under a cap: three quarters, once for each deal, and never the last.
   *
   * @param server this one
   * @param generations by group, those of the census's map
   * @throws IllegalStateException if it has answered a later round
   */
  public Stake stake(Round round, int server, SteeredWords words, IntToLongFunction generations) {
    if (round.isBefore(staked)) {
      throw new IllegalStateException("a later census has been answered");
    }
    pass(generations);
    relist(words);
    int[] least = countsAsOf(words, generations);
    int[] busiest = counts.counts(words);
    int[] mostUnlisted = counts.mostOutside(words);
    for (var claimed : claimedGains) {
      int slot = words.slotOf(claimed.key);
      if (slot >= 0) {
        busiest[slot] += claimed.value;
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
    // Unlimited credit would prove nothing, and a word that grows needs a sum for its next cap.
    double kept = Math.clamp(2.0 * (losers + 1) / (gainers + losers + 2), LEAST_KEPT, 1);

    // Room changes sides a round sooner if a server that mostly deletes offers what it will not
    // use.
    boolean shrinks = !awaitsDeal && losers > 4 * gainers + 4;
    long[] leastLeft = new long[least.length];
    long[] held = new long[least.length];
    int[] most = new int[least.length];
    for (int slot = 1; slot < least.length; slot++) {
      int left = Math.max(0, least[slot]);
      credit[slot] = credit[slot] > Deal.FREE / 2 ? (int) (kept * left) : credit[slot];
      held[slot] = credit[slot];
      leastLeft[slot] = (long) least[slot] - credit[slot];

      if (shrinks && caps[slot] > Math.max(busiest[slot], unlistedCap(words.hashes()[slot]))) {
        caps[slot] -= (caps[slot] - busiest[slot]) * 3 / 4;
      }
      most[slot] = Math.max(busiest[slot], caps[slot]);
    }
    Arrays.setAll(mostUnlisted, space -> Math.max(mostUnlisted[space], unlistedCaps[space]));
    byte[] shortages = new byte[least.length];
    List<Integer> starved = takeShortages(shortages) ? List.of(server) : List.of();
    if (!round.equals(staked)) { // The network may repeat a question, but a deal counts once.
      staked = round;
      awaitsDeal = true;
      stakedAs = server;
      stakedLosers = losers;
    }
    var stake =
        new Stake(
            1,
            leastLeft,
            held,
            most,
            busiest,
            shortages,
            mostUnlisted,
            gainers,
            stakedLosers,
            starved);
    gainers /= 2;
    losers /= 2;
    return stake;
  }

  /** Marks the slots of the needs that were not met, and says whether any is for credit. */
  private boolean takeShortages(byte[] bySlot) {
    boolean starved = false;
    unmetBefore.addAll(unmet);
    for (var need : unmetBefore) {
      int slot = list.slotOf(Needs.wordOf(need.value));
      if (slot > SteeredWords.TOTAL) {
        bySlot[slot] |= Needs.isCredit(need.value) ? Stake.STARVED : Stake.CAPPED;
        starved |= Needs.isCredit(need.value);
      }
    }
    unmetBefore = unmet;
    unmet = new LongHashSet();
    return starved;
  }

  /** Takes a deal by that list, if it was made from the last stake and is not taken yet. */
  public void take(Deal deal, SteeredWords words) {
    if (!awaitsDeal || !staked.equals(deal.round()) || deal.absent().contains(stakedAs)) {
      return;
    }
    awaitsDeal = false;
    relist(words);
    unlistedCaps = deal.unlistedCaps().clone();
    closed = Set.copyOf(deal.closed());
    dealt = true;
    int place = deal.starved().indexOf(stakedAs);
    for (int slot = 0; slot < caps.length; slot++) {
      caps[slot] = deal.caps()[slot];
      credit[slot] = deal.creditAfter(slot, credit[slot], stakedLosers, place);
    }
  }

  /** Gives up all room until the next deal, because changes have been made without claims. */
  public void revoke() {
    awaitsDeal = false;
    dealt = false;
    Arrays.fill(caps, 0);
    Arrays.fill(unlistedCaps, 0);
    Arrays.fill(credit, 0);
  }

  /** Leaves a word space the room of an empty index, because its index has been deleted. */
  public void clearSpace(int space) {
    awaitsDeal = false;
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
      int unlistedCredit = dealt ? Deal.FREE : 0;
      for (int slot = 0; slot < oldSlots.length; slot++) {
        nextCaps[slot] =
            oldSlots[slot] < 0 ? unlistedCap(next.hashes()[slot]) : caps[oldSlots[slot]];
        nextCredit[slot] = oldSlots[slot] < 0 ? unlistedCredit : credit[oldSlots[slot]];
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
