package io.evenkeel.placement.limits;

import io.evenkeel.placement.steering.Aim;
import io.evenkeel.placement.steering.Floors;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.schema.WordKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Turns all servers' stakes into a deal.
 *
 * <p>A word's <b>room</b> is the distance from its busiest server up to the limit of its least
 * mean. Raising the cap uses it up from below, and credit from above. It is split by what the
 * writes have been asking for, which bears only on how long they wait.
 *
 * <p>A word with a mean under the <b>floor</b> is not tracked. So up to the floor's cap a word
 * needs no mean at all, and may lose any number of listings. The floor is 32, or a little under the
 * mean of the rarest tracked word, and then the tracked words' credit stops there.
 */
public final class Dealer {
  /** The floor is this part of the rarest tracked word's mean, so that this word has credit. */
  public static final float FLOOR_PART = 0.95f;

  /** The room is split as if each kind of claim had come this many more times. */
  private static final int USUAL_CLAIMS = 20;

  private final Stake stake;
  private final Means means;
  private final long round;
  private final long[] words;
  private final Set<Long> capped;
  private final double gainPart;

  // By word space, since each index has its own tracked words.
  private final double[] rarest = new double[WordKeys.SPACES];
  private final double[] floors = new double[WordKeys.SPACES];
  private final Map<Integer, Long> floorHolders = new TreeMap<>();

  /** Takes stakes by the list that was counted, and the means by what is left of that list. */
  public Dealer(Stake stakes, SteeredWords counted, Means means, long round) {
    stake = stakes.keeping(means.words(), counted);
    this.means = means;
    this.round = round;
    words = means.words().hashes();
    capped = Set.copyOf(stake.capped());
    gainPart =
        (stake.gainers() + USUAL_CLAIMS) / (stake.gainers() + stake.losers() + 2.0 * USUAL_CLAIMS);
    findFloors();
  }

  /** The untracked words of which a server has so much that a floor cannot fall. */
  public Collection<Long> floorHolders() {
    return floorHolders.values();
  }

  /** {@code absent} are the servers that did not answer the census in time. */
  public Deal deal(List<Integer> absent) {
    int[] caps = new int[words.length];
    int[] credit = new int[words.length];
    var closed = new ArrayList<Long>();
    for (int slot = 0; slot < words.length; slot++) {
      if (slot == SteeredWords.TOTAL || isExcused(slot)) {
        Aim aim = means.aimAt(slot);
        caps[slot] = aim == null ? Deal.FREE : aim.cap();
        credit[slot] = Deal.FREE;
        continue;
      }
      double wordFloor = means.pinned().contains(words[slot]) ? Means.FLOOR : floors[spaceAt(slot)];
      caps[slot] = cap(slot, wordFloor);
      credit[slot] = credit(slot, caps[slot], wordFloor);
      if (stake.most()[slot] > caps[slot] && leastMean(slot) < rarest[spaceAt(slot)]) {
        closed.add(words[slot]);
      }
    }
    int[] unlistedCaps = Arrays.stream(floors).mapToInt(Deal::capAt).toArray();
    List<Long> tight = means.aims().keySet().stream().sorted().toList();
    var starved = new ArrayList<>(stake.starved());
    Collections.shuffle(starved, new SplittableRandom(round));
    return new Deal(
        round,
        caps,
        unlistedCaps,
        credit,
        closed,
        tight,
        starved,
        stake.servers(),
        stake.losers(),
        absent);
  }

  private boolean isExcused(int slot) {
    Aim aim = means.aimAt(slot);
    return aim != null && aim.excused();
  }

  private int cap(int slot, double wordFloor) {
    // As exact as the census's limit, or a word could be at its cap here and have room there.
    double mean = (double) stake.leastSums()[slot] / stake.servers();
    int highest = Deal.capAt(Math.max(mean, wordFloor));
    int lowest = Math.clamp(stake.most()[slot], Deal.capAt(wordFloor), highest);
    int cap = lowest + (int) Math.round(gainPart * (highest - lowest));
    // A small room cannot serve both sides. Deletes need credit on every server, and a cap stops
    // only the busiest, so deletes come first. A cap that is in the way has every other turn.
    if (stake.losers() > 0) {
      cap = Math.clamp(Deal.capAt(mean - 1), lowest, cap);
    }
    boolean itsTurn = round % 2 == 0 && capped.contains(words[slot]);
    return itsTurn ? Math.max(cap, Math.ceilDiv(lowest + highest, 2)) : cap;
  }

  private int credit(int slot, int cap, double wordFloor) {
    int most = Math.max(cap, stake.most()[slot]);
    double neededMean = most > Deal.capAt(wordFloor) ? most / Deal.LIMIT : 0;
    double floor = floors[spaceAt(slot)];
    if (floor > Means.FLOOR && leastMean(slot) >= rarest[spaceAt(slot)]) {
      neededMean = Math.max(neededMean, floor);
    }
    long credit = stake.leastSums()[slot] - (long) Math.ceil(neededMean * stake.servers());
    return neededMean == 0 ? Deal.FREE : Math.clamp(credit, 0, Deal.FREE - 1);
  }

  private float leastMean(int slot) {
    return (float) stake.leastSums()[slot] / stake.servers();
  }

  private int spaceAt(int slot) {
    return WordKeys.spaceOf(words[slot]);
  }

  /** A floor must not fall past a word that would be over its limit once it was tracked. */
  private void findFloors() {
    float[] least = new float[words.length];
    for (int slot = 1; slot < words.length; slot++) {
      least[slot] = leastMean(slot);
    }
    Floors tracked = Floors.of(means.words(), least);
    for (int space = 0; space < floors.length; space++) {
      rarest[space] = tracked.trackedFrom(WordKeys.of(space, 0));
      floors[space] = Math.max(Means.FLOOR, FLOOR_PART * rarest[space]);
      raiseFloor(space, stake.mostUnlisted()[space]);
    }
    for (int slot = 1; slot < words.length; slot++) {
      int space = spaceAt(slot);
      if (least[slot] < rarest[space]
          && stake.most()[slot] > Deal.capAt(Math.max(least[slot], floors[space]))
          && !isExcused(slot)) {
        raiseFloor(space, stake.most()[slot]);
        floorHolders.put(space, words[slot]);
      }
    }
  }

  private void raiseFloor(int space, int count) {
    if (count > Deal.capAt(floors[space])) {
      floors[space] = Math.min(rarest[space], Math.nextUp(count / Deal.LIMIT));
    }
  }
}
