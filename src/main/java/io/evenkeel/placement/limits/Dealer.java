package io.evenkeel.placement.limits;

import io.evenkeel.placement.steering.Aim;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.placement.steering.Tally;
import io.evenkeel.schema.WordKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Turns all servers' stakes into a deal. It keeps this invariant for every word, where
 * <b>proved</b> is what the least sums show of the rarest tracked word's mean, or 32:
 *
 * <pre>
 * every count, and every cap that a server may hold &lt;= LIMIT * max(least sum / servers, proved)
 * </pre>
 *
 * <p>A word's <b>room</b> is the distance from its busiest server up to the limit of its mean. The
 * cap uses it up from below, and credit from above. The dealer picks the split that the writes call
 * for, which bears only on who waits. It lowers the one side to that at once, and raises the other
 * only as far as the stakes allow, so room changes sides in two rounds.
 *
 * <p>The <b>floor</b> is 32, or a little under the mean of the rarest tracked word. A word that is
 * content with the floor's cap needs no sum at all, and may lose any number of listings. In return
 * 5,000 words must keep sums that prove the floor.
 */
public final class Dealer {
  /** The floor is this part of the rarest tracked word's mean, so that this word has credit. */
  public static final float FLOOR_PART = 0.9f;

  /** Words with this part of that mean stand by to prove the floor, since ranks change. */
  private static final double NEARLY_TRACKED = 0.98;

  /** The room is split as if each kind of claim had come this many more times. */
  private static final int USUAL_CLAIMS = 20;

  /** Each side keeps this part of the room, unless writes wait for the other. */
  private static final double LEAST_PART = 0.1;

  private final Stake stake;
  private final Means means;
  private final Round round;
  private final long[] words;
  private final int servers;
  private final double gainPart;

  private final int[] caps;
  private final int[] grants;
  private final int[] allowances;
  private final int[] unlistedCaps = new int[WordKeys.SPACES];
  private final List<Long> closed = new ArrayList<>();
  private final Map<Integer, Long> floorHolders = new TreeMap<>();

  /** Takes stakes by the list that was counted, and the means by what is left of that list. */
  public Dealer(Stake stakes, SteeredWords counted, Means means, Round round) {
    stake = stakes.keeping(means.words(), counted);
    this.means = means;
    this.round = round;
    words = means.words().hashes();
    servers = stake.servers();
    gainPart =
        (stake.gainers() + USUAL_CLAIMS) / (stake.gainers() + stake.losers() + 2.0 * USUAL_CLAIMS);
    caps = new int[words.length];
    Arrays.fill(caps, Deal.FREE);
    grants = caps.clone();
    allowances = caps.clone();
    Arrays.fill(unlistedCaps, Deal.capAt(Means.FLOOR));
    for (int from = 1, to; from < words.length; from = to) {
      to = SteeredWords.endOfSpace(words, from);
      new Space(from, to).deal();
    }
  }

  /** For each index, an untracked word of which a server has so much that the floor cannot fall. */
  public Collection<Long> floorHolders() {
    return floorHolders.values();
  }

  /** {@code absent} are the servers that did not answer the census in time. */
  public Deal deal(List<Integer> absent) {
    var starved = new ArrayList<>(stake.starved());
    Collections.shuffle(starved, new SplittableRandom(round.turn()));
    return new Deal(
        round,
        caps,
        unlistedCaps,
        grants,
        allowances,
        closed,
        starved,
        servers,
        stake.losers(),
        absent);
  }

  private int capOf(long sum) {
    return Deal.capAt((double) sum / servers);
  }

  /** The least sum that allows a server so many. */
  private long sumFor(int count) {
    long sum = (long) (count / Deal.LIMIT * servers);
    while (capOf(sum) < count) {
      sum++;
    }
    return sum;
  }

  /** The cap that the writes call for, whatever the floor. */
  private int wantedCap(int slot, long sum) {
    boolean capped = (stake.shortages()[slot] & Stake.CAPPED) != 0;
    boolean starved = (stake.shortages()[slot] & Stake.STARVED) != 0;
    double part = Math.clamp(gainPart, LEAST_PART, 1 - LEAST_PART);
    if (capped != starved) {
      part = capped ? Math.max(gainPart, 1 - LEAST_PART) : Math.min(gainPart, LEAST_PART);
    }
    int highest = capOf(sum);
    int lowest = Math.min(stake.busiest()[slot], highest);
    double room = part * (highest - lowest);
    int cap = lowest + (int) (stake.losers() == 0 ? Math.ceil(room) : Math.rint(room));
    // A small room cannot serve both sides. Deletes need credit on every server, and a cap stops
    // only the busiest, so deletes come first. If writes wait for both, they take turns.
    if (stake.losers() > 0) {
      cap = Math.clamp(capOf(sum - servers), lowest, cap);
    }
    boolean itsTurn = capped && (!starved || round.turn() % 2 == 0);
    return itsTurn ? Math.max(cap, Math.ceilDiv(lowest + highest, 2)) : cap;
  }

  /** The words of one index, which has its own floor. Means are kept as sums, which are exact. */
  private final class Space {
    private final int from;
    private final int to;
    private final long leastFloor = (long) Means.FLOOR * servers;

    /** From the first slot. An excused word has none, since it may lose any number. */
    private final long[] sums;

    private final long rarest;
    private final long proved;
    private final long wantedFloor;
    private final long floor;

    /**
     * The highest floor on which any count or cap rests. Old caps can keep it above the new one.
     */
    private long reliedOn;

    Space(int from, int to) {
      this.from = from;
      this.to = to;
      sums = new long[to - from];
      long[] least = new long[to - from];
      for (int slot = from; slot < to; slot++) {
        if (!isExcused(slot)) {
          least[slot - from] = stake.leastSums()[slot];
          sums[slot - from] = stake.leastSums()[slot] + stake.credit()[slot];
        }
      }
      rarest = Tally.ofRarestTracked(sums.clone());
      proved = Math.max(leastFloor, Tally.ofRarestTracked(least));
      wantedFloor = Math.max(leastFloor, (long) ((double) FLOOR_PART * rarest));
      floor = Math.min(wantedFloor, proved);
    }

    void deal() {
      int space = WordKeys.spaceOf(words[from]);
      unlistedCaps[space] = capOf(floor);
      reliedOn = Math.clamp(sumFor(stake.mostUnlisted()[space]), floor, proved);
      for (int slot = from; slot < to; slot++) {
        dealCap(slot);
      }
      for (int slot = from; slot < to; slot++) {
        if (!isExcused(slot)) {
          dealCredit(slot);
        }
      }
    }

    private void dealCap(int slot) {
      Aim aim = means.aimAt(slot);
      if (aim != null && aim.excused()) {
        caps[slot] = aim.cap();
        return;
      }
      long sum = sums[slot - from];
      long least = stake.leastSums()[slot];
      int most = stake.most()[slot];
      caps[slot] = Math.max(floorCap(slot), Math.min(wantedCap(slot, sum), capOf(least)));
      if (least < proved && most > caps[slot] && most > capOf(least)) {
        reliedOn = Math.clamp(sumFor(most), reliedOn, proved);
        if (most > capOf(proved)) {
          closed.add(words[slot]);
        }
        if (stake.busiest()[slot] > capOf(Math.max(sum, wantedFloor))) {
          floorHolders.put(from, words[slot]);
        }
      }
    }

    private void dealCredit(int slot) {
      long sum = sums[slot - from];
      long least = stake.leastSums()[slot];
      int wanted = Math.max(wantedCap(slot, sum), stake.busiest()[slot]);
      int most = Math.max(caps[slot], stake.most()[slot]);
      // What its least sum must stay at now, and what it should come to.
      long needed = most > capOf(isPinned(slot) ? leastFloor : reliedOn) ? sumFor(most) : 0;
      long target = wanted > floorCap(slot) ? sumFor(wanted) : 0;
      if (reliedOn > leastFloor && least >= proved) {
        needed = Math.max(needed, reliedOn);
      }
      long toProve = Math.max(wantedFloor, reliedOn);
      if (toProve > leastFloor && sum >= NEARLY_TRACKED * rarest) {
        target = Math.max(target, toProve);
      }
      if (needed > 0 || target > 0) {
        grants[slot] = Math.clamp(least - Math.max(needed, target), 0, Deal.FREE / 2);
        // A quarter is held back, so that the next deal can top up those that have spent theirs.
        long all = sum - target;
        long reserve =
            stake.shortages()[slot] == Stake.STARVED ? 0 : all / (4L * servers) * servers;
        allowances[slot] = Math.clamp(all - reserve, 0, Deal.FREE / 2);
      }
    }

    private int floorCap(int slot) {
      return capOf(isPinned(slot) ? leastFloor : floor);
    }

    private boolean isPinned(int slot) {
      return !means.pinned().isEmpty() && means.pinned().contains(words[slot]);
    }

    private boolean isExcused(int slot) {
      Aim aim = means.aimAt(slot);
      return aim != null && aim.excused();
    }
  }
}
