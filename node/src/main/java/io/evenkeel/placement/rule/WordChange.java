package io.evenkeel.placement.rule;

import com.carrotsearch.hppc.LongHashSet;
import io.evenkeel.placement.bank.Claim;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.store.Owner;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/** The words that a write or a move adds to one server, and those that it takes away. */
public final class WordChange {
  private static final long[] NO_WORDS = {};

  private final int listings;
  final Claim claim;
  private long listId;

  // By the list with that id. A whole listing includes the slot of the total.
  int[] gained = {};
  int[] lost = {};

  private WordChange(int listings, long[] gained, long[] lost) {
    this.listings = listings;
    claim = new Claim(gained, lost);
  }

  /** A listing with these words comes. */
  public static WordChange adding(long[] words) {
    return new WordChange(1, words, NO_WORDS);
  }

  /** A listing with these words goes. */
  public static WordChange removing(long[] words) {
    return new WordChange(-1, NO_WORDS, words);
  }

  /** A listing stays, and gains and loses these words. */
  public static WordChange editing(long[] gained, long[] lost) {
    return new WordChange(0, gained, lost);
  }

  /** The edit that turns a listing with the first words into one with the second. */
  public static WordChange between(long[] before, long[] after) {
    var lost = LongHashSet.from(before);
    long[] gained = Arrays.stream(after).filter(word -> !lost.remove(word)).toArray();
    return editing(gained, Arrays.stream(before).filter(lost::contains).toArray());
  }

  /**
   * The room that it needs as a write, by server. Until the listing's last move has passed, some
   * searches find it on its old server.
   */
  public Map<Integer, Claim> claims(Owner owner, boolean moveHasPassed) {
    var claims = new TreeMap<Integer, Claim>();
    claims.put(owner.previous(), moveHasPassed ? Claim.NOTHING : Claim.gaining(claim.gained()));
    claims.put(owner.server(), claim);
    claims.values().removeIf(Claim::isEmpty);
    return claims;
  }

  public boolean addsListing() {
    return listings > 0;
  }

  /** The same with only the first so many of the words that it gains, and of those it loses. */
  WordChange cutTo(int most) {
    long[] more = claim.gained();
    long[] fewer = claim.lost();
    return Math.max(more.length, fewer.length) <= most
        ? this
        : new WordChange(
            listings,
            Arrays.copyOf(more, Math.min(most, more.length)),
            Arrays.copyOf(fewer, Math.min(most, fewer.length)));
  }

  /** Finds the words' slots in that list, unless they are known. */
  WordChange resolve(SteeredWords list) {
    if (listId != list.id()) {
      listId = list.id();
      gained = slots(list, claim.gained(), listings > 0);
      lost = slots(list, claim.lost(), listings < 0);
    }
    return this;
  }

  private static int[] slots(SteeredWords list, long[] words, boolean whole) {
    int[] found = new int[words.length + 1];
    int size = whole ? 1 : 0;

    for (long word : words) {
      int slot = list.slotOf(word);
      if (slot >= 0) {
        found[size++] = slot;
      }
    }
    return Arrays.copyOf(found, size);
  }
}
