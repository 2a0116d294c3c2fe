package io.evenkeel.placement.bank;

import com.carrotsearch.hppc.IntLongHashMap;
import com.carrotsearch.hppc.LongHashSet;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.placement.steering.Waivers;
import io.evenkeel.schema.WordKeys;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * One server's room: its caps and credit, and the claims that it has granted. What it has paid into
 * the bank is its count, less its credit and the losses that it holds.
 *
 * <p>Searches see a move only when they name a map that has its generation. A move has
 * <b>passed</b> once no search names an earlier one, and until then the listing counts against the
 * cap on both servers. Its old server takes it out of the bank at once, and its new one pays it in
 * when the root has seen that: the move is then <b>settled</b>. So the bank never has it twice, and
 * a move needs no credit.
 */
public final class Ledger {
  /** The server's counts, with every move that its own map has. */
  public interface Counts {
    int count(long word);

    /** No less than the count, and perhaps quicker to find. The slot is the word's, or -1. */
    default int atMost(SteeredWords list, long word, int slot) {
      return count(word);
    }

    /** A new array, by slot. */
    int[] counts(SteeredWords list);

    /** A new array with the highest count of a word that the list lacks, by word space. */
    int[] mostOutside(SteeredWords list);
  }

  /** Room that is held until a move has passed, and what that move changed in the counts. */
  private record Passing(int group, long generation, Claim held, Claim counted) {}

  /** Words that are kept out of the bank until the moves of that map are settled. */
  private record Settling(long mapVersion, long[] words) {}

  final Counts counts;
  private final HeldRoom heldGains = new HeldRoom();
  private final HeldRoom heldLosses = new HeldRoom();
  private final List<Passing> passing = new ArrayList<>();

  /** The claims of moves that have landed, and that no map here has yet. */
  private final List<Passing> arriving = new ArrayList<>();

  /** By group, a generation whose moves the counts have. */
  private final IntLongHashMap countedGenerations = new IntLongHashMap();

  private final Deque<Settling> settling = new ArrayDeque<>();
  private volatile IntToLongFunction passed = _ -> 0;

  // The teller sets these. The arrays are by slot.
  SteeredWords list = SteeredWords.NONE;
  int[] caps = {0};
  int[] credit = {0};
  int[] unlistedCaps = new int[WordKeys.SPACES];
  Waivers waivers = Waivers.NONE;
  final LongHashSet closed = new LongHashSet();

  /** The words that are short of room on some server, and are not lent. */
  final LongHashSet scarce = new LongHashSet();

  final Loans loans = new Loans(this);
  long passedVersion;

  /** Until its first terms, a server does not know which words need credit. */
  boolean hasTerms;

  LongConsumer onRefusal = _ -> {};

  /** How often what it holds has changed. */
  long changes;

  public Ledger(Counts counts) {
    this.counts = counts;
  }

  /** Grants a write's claim, or returns all its {@linkplain Needs needs} that cannot be met. */
  public List<Long> claim(Claim claim) {
    return claim(claim, /* isWrite= */ true);
  }

  private List<Long> claim(Claim claim, boolean isWrite) {
    if (!hasTerms) {
      return List.of(Needs.ANY);
    }
    List<Long> obstacles = claim.needs(need -> !meets(need, isWrite));
    if (obstacles.isEmpty()) {
      hold(claim, 1);
      addBySlot(credit, list, claim.lost(), -1);
    }
    for (long need : obstacles) {
      loans.due |= loans.lent(need, list.slotOf(Needs.wordOf(need))) > 0;
      onRefusal.accept(need);
    }
    return obstacles;
  }

  /** The same for a move, which raises no mean and so may carry a closed word. */
  public List<Long> claimForMove(Claim claim) {
    return claim(claim, /* isWrite= */ false);
  }

  /** Whether a write with that need alone would be granted. */
  public boolean meets(long need) {
    return hasTerms && (need == Needs.ANY || meets(need, /* isWrite= */ true));
  }

  private boolean meets(long need, boolean isWrite) {
    long word = Needs.wordOf(need);
    if (isWrite ? waivers.freesWrites(word) : waivers.freesMoves(word)) {
      return true;
    }
    return hasRoom(need, 1) && !(isWrite && !closed.isEmpty() && closed.contains(need));
  }

  /** Whether there is room for so many more claims with that need. */
  boolean hasRoom(long need, int claims) {
    return hasRoom(need, list.slotOf(Needs.wordOf(need)), claims);
  }

  private boolean hasRoom(long need, int slot, int claims) {
    int taken = claims + loans.lent(need, slot);
    if (Needs.isCredit(need)) {
      return slot < 0 || taken <= credit[slot];
    }
    int most = (slot < 0 ? unlistedCap(need) : caps[slot]) - taken;
    return counts.atMost(list, need, slot) + heldGains.atMost(need, slot) <= most
        || counts.count(need) + heldGains.get(need, slot) <= most;
  }

  /**
   * Grants the claim of a listing with these words, if there is room for so many such listings.
   * Returns how many there was room for, up to that number. A lack of room is not noted as a
   * refusal.
   */
  public int claimIfRoomFor(long[] words, int listings) {
    int[] slots = list.slotsOf(words);
    int room =
        hasTerms && (closed.isEmpty() || Arrays.stream(words).noneMatch(closed::contains))
            ? listings
            : 0;
    for (int i = 0; room > 0 && i < words.length; i++) {
      while (room > 0 && !hasRoom(words[i], slots[i], room)) {
        room--;
      }
    }
    if (room == listings) {
      changes++;
      heldGains.hold(words, slots);
    }
    return room;
  }

  public Loans loans() {
    return loans;
  }

  /** Takes back a granted claim whose change will never be made. */
  public void cancel(Claim claim) {
    hold(claim, -1);
    addBySlot(credit, list, claim.lost(), 1);
  }

  /**
   * Notes what a write has changed in the counts: a gain earns credit, and a loss spends it. A
   * listing that is moving may be counted on either server, so its claim pays for its losses.
   *
   * @param generation that of the listing's last move
   */
  public void written(Claim counted, int group, long generation) {
    changes++;
    loans.written(counted);
    addBySlot(credit, list, counted.gained(), 1);
    if (hasPassed(group, generation)) {
      addBySlot(credit, list, counted.lost(), -1);
    }
  }

  /** Ends a granted claim whose change has reached the counts. */
  public void landed(Claim claim, int group, long generation) {
    if (hasPassed(group, generation)) {
      cancel(claim);
      loans.hadClaimed(claim);
    } else {
      passing.add(new Passing(group, generation, claim, Claim.NOTHING));
    }
  }

  /** The same for a move. It holds its room until the counts have its listing, and no longer. */
  public void moveLanded(Claim claim, int group, long generation) {
    if (generation <= countedGenerations.get(group) || hasPassed(group, generation)) {
      cancel(claim);
    } else {
      arriving.add(new Passing(group, generation, claim, Claim.NOTHING));
    }
  }

  private void arrived(Predicate<Passing> which) {
    arriving.stream().filter(which).forEach(move -> cancel(move.held));
    arriving.removeIf(which);
  }

  /** Notes that the counts have gained a listing's words by a move, or lost them. */
  public void moved(Claim counted, int group, long generation) {
    if (!counted.isEmpty()) {
      if (countedGenerations.put(group, generation) != generation) {
        arrived(move -> move.group == group && move.generation <= generation);
      }
      var held = counted.reversed();
      hold(held, 1);
      passing.add(new Passing(group, generation, held, counted));
    }
  }

  /** Whether every search now sees that generation of the group. Any thread may ask. */
  public boolean hasPassed(int group, long generation) {
    return generation <= passed.applyAsLong(group);
  }

  /** Notes that no search names a map before that one, which has these generations by group. */
  void pass(long mapVersion, IntToLongFunction generations) {
    passed = generations;
    passedVersion = mapVersion;
    arrived(move -> hasPassed(move.group, move.generation));
    passing.removeIf(
        move -> {
          boolean over = hasPassed(move.group, move.generation);
          if (over) {
            hold(Claim.gaining(move.held.gained()), -1);
            settling.add(new Settling(mapVersion, move.held.lost()));
          }
          return over;
        });
  }

  /** Pays in the listings that had come by that version of the map. */
  void settle(long mapVersion) {
    while (!settling.isEmpty() && settling.getFirst().mapVersion <= mapVersion) {
      hold(Claim.losing(settling.removeFirst().words), -1);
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

  /** By slot, how many more listings than it counts may be found here. */
  int[] heldGains() {
    return heldGains.bySlot();
  }

  /** By slot, how many of the counted listings must stay out of the bank. */
  int[] heldLosses() {
    return heldLosses.bySlot();
  }

  /**
   * By word space, the most that it has of a word that is not listed. What it has granted is added
   * where that may reach the cap.
   */
  int[] mostUnlisted() {
    int[] counted = counts.mostOutside(list);
    int[] most = counted.clone();
    IntUnaryOperator room =
        space -> unlistedCaps[space] - counted[space] - loans.unlistedGains[space];
    heldGains.forEachUnlisted(
        space -> heldGains.atMostIn(space) < room.applyAsInt(space),
        (word, held) -> {
          int space = WordKeys.spaceOf(word);
          if (held >= room.applyAsInt(space)) {
            most[space] = Math.max(most[space], counts.count(word) + held);
          }
        });
    return most;
  }

  int unlistedCap(long word) {
    return unlistedCaps[WordKeys.spaceOf(word)];
  }

  /** Of a word that joins, nothing has been paid in, unless by a run before this one. */
  void relist(SteeredWords next) {
    if (next.id() == list.id()) {
      return;
    }
    int[] oldSlots = next.slotsIn(list);
    int[] nextCaps = new int[oldSlots.length];
    int[] nextCredit = new int[oldSlots.length];
    for (int slot = 0; slot < oldSlots.length; slot++) {
      int old = oldSlots[slot];
      long word = next.hashes()[slot];
      nextCaps[slot] = old < 0 ? unlistedCap(word) : caps[old];
      if (old >= 0) {
        nextCredit[slot] = credit[old];
      } else if (hasTerms) {
        nextCredit[slot] = counts.count(word) - heldLosses.get(word, old);
      }
    }
    list = next;
    caps = nextCaps;
    credit = nextCredit;
    heldGains.relist(next);
    heldLosses.relist(next);
    loans.relisted();
    changes++;
  }

  private void hold(Claim claim, int sign) {
    changes++;
    if (sign > 0) {
      heldGains.hold(claim.gained());
      heldLosses.hold(claim.lost());
    } else {
      heldGains.release(claim.gained());
      heldLosses.release(claim.lost());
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
