package io.evenkeel.placement.bank;

import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.schema.WordKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of a ledger's room that leaders hold as {@link Allowance}s, and no claim may have. */
public final class Loans {
  /** Leaders share at most this part of a word's room. */
  private static final float LENT_PART = 2 / 3f;

  /** If one word in so many has no room to lend, nearly every listing has such a word. */
  private static final int TIGHT_ONE_IN = 25;

  /** An allowance, and the list that it goes by. */
  public record Loan(Allowance allowance, SteeredWords list) {}

  private final Ledger ledger;
  private final List<Loan> all = new ArrayList<>();
  private final List<Claim> unchecked = new ArrayList<>();

  // The sums over all loans.
  int[] gains = {0};
  int[] losses = {0};
  final int[] unlistedGains = new int[WordKeys.SPACES];

  /** Whether the room is needed back. */
  boolean due;

  Loans(Ledger ledger) {
    this.ledger = ledger;
  }

  /** Sets aside the share of one of so many leaders, or returns null if it would be of no use. */
  public @Nullable Loan lend(int leaders) {
    SteeredWords list = ledger.list;
    float part = LENT_PART / leaders;
    int[] counts = ledger.counts.counts(list);
    int[] held = ledger.heldGains();
    byte[] bySlot = new byte[counts.length];
    int tight = 0;
    for (int slot = 1; slot < counts.length; slot++) {
      int up = share(ledger.caps[slot] - counts[slot] - held[slot], gains[slot], part);
      int down = share(ledger.credit[slot], losses[slot], part);
      bySlot[slot] = Allowance.of(up, down);
      tight += up == 0 && down == 0 ? 1 : 0;
    }
    for (var word : ledger.scarce) {
      bySlot[Math.max(SteeredWords.TOTAL, list.slotOf(word.value))] = 0;
    }
    if (!ledger.hasTerms || tight > counts.length / TIGHT_ONE_IN) {
      return null;
    }
    int[] most = ledger.mostUnlisted();
    byte[] unlisted = new byte[WordKeys.SPACES];
    for (int space = 0; space < unlisted.length; space++) {
      unlisted[space] =
          (byte) share(ledger.unlistedCaps[space] - most[space], unlistedGains[space], part);
    }
    var loan = new Loan(new Allowance(list.id(), ledger.passedVersion, bySlot, unlisted), list);
    all.add(loan);
    add(loan, 1);
    return loan;
  }

  private static int share(int room, int lent, float part) {
    return Math.max(0, Math.min(Allowance.MOST, Math.min(room - lent, (int) (part * room))));
  }

  /** Ends a loan under which no write is left to be counted. */
  public void end(Loan loan) {
    all.remove(loan);
    add(loan, -1);
    ledger.changes++;
  }

  private void add(Loan loan, int sign) {
    long[] words = ledger.list.hashes();
    int[] slots = loan.list.id() == ledger.list.id() ? null : ledger.list.slotsIn(loan.list);
    for (int slot = 1; slot < words.length; slot++) {
      int own = slots == null ? slot : slots[slot];
      gains[slot] += sign * loan.allowance.gains(own, words[slot]);
      losses[slot] += sign * loan.allowance.losses(own);
    }
    byte[] unlisted = loan.allowance.unlistedGains().clone();
    for (long dropped : loan.list.notIn(ledger.list)) {
      int space = WordKeys.spaceOf(dropped);
      unlisted[space] =
          (byte)
              Math.max(unlisted[space], loan.allowance.gains(loan.list.slotOf(dropped), dropped));
    }
    for (int space = 0; space < unlisted.length; space++) {
      unlistedGains[space] += sign * unlisted[space];
    }
  }

  /** Follows a change of the ledger's list. */
  void relisted() {
    gains = new int[ledger.list.size()];
    losses = new int[gains.length];
    Arrays.fill(unlistedGains, 0);
    all.forEach(loan -> add(loan, 1));
  }

  /**
   * Adds what is lent to the most of any unlisted word, by word space, where that passes the cap.
   */
  int[] withUnlisted(int[] most) {
    for (int space = 0; space < most.length; space++) {
      if (unlistedGains[space] > 0
          && most[space] + unlistedGains[space] > ledger.unlistedCaps[space]) {
        most[space] += unlistedGains[space];
        due = true;
      }
    }
    return most;
  }

  /** How much is lent of that {@linkplain Needs need}. The slot is its word's, or -1. */
  int lent(long need, int slot) {
    if (Needs.isCredit(need)) {
      return slot < 0 ? 0 : losses[slot];
    }
    return slot < 0 ? unlistedGains[WordKeys.spaceOf(need)] : gains[slot];
  }

  void written(Claim counted) {
    if (!all.isEmpty()) {
      unchecked.add(counted);
    }
  }

  /** A write that was granted just what it changed has used none of the room that is lent. */
  void hadClaimed(Claim granted) {
    for (var each = unchecked.iterator(); each.hasNext(); ) {
      Claim counted = each.next();
      if (Arrays.equals(counted.gained(), granted.gained())
          && Arrays.equals(counted.lost(), granted.lost())) {
        each.remove();
        return;
      }
    }
  }

  /** Looks whether the allowances that the latest writes may have used can be used again. */
  public void check() {
    due |=
        unchecked.stream()
            .anyMatch(each -> !each.needs(need -> !ledger.hasRoom(need, 0), 1).isEmpty());
    unchecked.clear();
  }

  /** Whether all loans should be called in, which the caller must then do. */
  public boolean takeDue() {
    boolean were = due;
    due = false;
    return were;
  }
}
