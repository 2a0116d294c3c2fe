package io.evenkeel.placement.bank;

import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongIntHashMap;
import io.evenkeel.map.BalanceRoles.Role;
import io.evenkeel.placement.bank.BankMessage.Bulletin;
import io.evenkeel.placement.bank.Book.Sheet;
import io.evenkeel.placement.steering.Caps;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.schema.WordKeys;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** One server's dealings with the bank in one term: the terms it has, and the figures it gave. */
final class Account {
  /** A change is reported once it is this part of the cap, or about 1% of the mean. */
  private static final int REPORTED_ONE_IN = 128;

  /** Credit beyond its count lets a server lose listings that are not settled, and lend some. */
  private static final int OVERDRAFT = 64;

  final Book book = new Book();
  final Sheet figures = book.new Sheet(Figures.WIDTH);
  private final Sheet terms = book.new Sheet(Terms.WIDTH);
  private final Sheet received = book.new Sheet(1);
  private final Ledger ledger;

  /** The word spaces whose indexes were deleted in this term. */
  private final BitSet cleared = new BitSet();

  /** By slot. */
  private int[] rows = {};

  /** By row, as far as any has a slot. */
  private int[] slots = {};

  /**
   * What the figures were last made from, and the slots whose terms or credit have changed since.
   */
  private @Nullable Sight last;

  private Role role = Role.SHARING;

  private final BitSet told = new BitSet();

  /** The slots whose figures will change when the loans end. */
  private final BitSet unfinished = new BitSet();

  /** The ledger at one moment, by slot. */
  private record Sight(int[] counts, int[] gains, int[] losses, byte[] lacking) {
    boolean differs(Sight other, int slot) {
      return counts[slot] != other.counts[slot]
          || gains[slot] != other.gains[slot]
          || losses[slot] != other.losses[slot]
          || (lacking[slot] | other.lacking[slot]) != 0;
    }
  }

  Account(Ledger ledger, long[] dropped) {
    this.ledger = ledger;
    relist(new long[0], dropped);
  }

  private void relist(long[] joining, long[] leaving) {
    ledger.relist(ledger.list.revised(joining, leaving));
    rows = Arrays.stream(ledger.list.hashes()).mapToInt(book::rowOf).toArray();
    slots = new int[book.size()];
    Arrays.fill(slots, -1);
    for (int slot = 0; slot < rows.length; slot++) {
      slots[rows[slot]] = slot;
    }
    last = null;
  }

  private int slotOf(int row) {
    return row < slots.length ? slots[row] : -1;
  }

  /** Leaves a word space the room of an empty index. */
  void clearSpace(int space) {
    cleared.set(space);
    ledger.unlistedCaps[space] = Math.min(ledger.unlistedCaps[space], Caps.LEAST);
    relist(new long[0], Arrays.stream(ledger.list.hashes()).filter(this::isCleared).toArray());
  }

  private boolean isCleared(long word) {
    return word != SteeredWords.EVERY_LISTING && cleared.get(WordKeys.spaceOf(word));
  }

  /** Obeys a bulletin. The {@code first} with any terms ends those of earlier roots. */
  void take(Bulletin bulletin, Link link, boolean first) {
    ledger.unlistedCaps = bulletin.outlook().unlistedCaps().clone();
    cleared.stream().forEach(space -> ledger.unlistedCaps[space] = Caps.LEAST);
    if (first) {
      Arrays.setAll(ledger.caps, slot -> ledger.unlistedCap(ledger.list.hashes()[slot]));
      ledger.closed.clear();
      ledger.scarce.clear();
      last = null;
    }
    long[] joining =
        Arrays.stream(link.rowsOf(bulletin.terms()))
            .filter(row -> slotOf(row) < 0)
            .mapToLong(book::word)
            .filter(word -> !isCleared(word))
            .toArray();
    if (joining.length > 0) {
      relist(joining, new long[0]);
    }
    terms.take(bulletin.terms(), link, this::obey);
    received.takeRises(bulletin.granted(), link, this::credit);
  }

  private void credit(int row, int amount) {
    int slot = slotOf(row);
    if (slot >= 0) {
      ledger.credit[slot] += amount;
      told.set(slot);
    }
  }

  private void obey(int row) {
    long word = book.word(row);
    int slot = slotOf(row);
    if (slot >= 0) {
      ledger.caps[slot] = terms.get(row, Terms.CAP);
      told.set(slot);
    }
    int marks = terms.get(row, Terms.MARKS);
    mark(ledger.scarce, word, marks != 0);
    mark(ledger.closed, word, (marks & Terms.CLOSED) != 0);
    Loans loans = ledger.loans;
    loans.due |= marks != 0 && slot >= 0 && loans.gains[slot] + loans.losses[slot] > 0;
  }

  private static void mark(LongHashSet words, long word, boolean marked) {
    if (marked) {
      words.add(word);
    } else if (!words.isEmpty()) {
      words.remove(word);
    }
  }

  /** The means by slot. This server's count stands in for one that is not known yet. */
  float[] means() {
    float[] means = new float[rows.length];
    for (int slot = 0; slot < rows.length; slot++) {
      int parts = terms.get(rows[slot], Terms.MEAN);
      means[slot] =
          parts > 0 ? parts / Terms.PARTS : ledger.counts.count(ledger.list.hashes()[slot]);
    }
    return means;
  }

  /**
   * Takes the server's role, and returns whether it is another. What the server has paid in then
   * leaves the bank, until it is balanced again.
   */
  boolean take(Role next) {
    if (next == role) {
      return false;
    }
    role = next;
    last = null;
    for (int row : rows) {
      setOutOfMeans(row, 0, 0);
    }
    return true;
  }

  private void setOutOfMeans(int row, int most, int lacking) {
    int granted = received.get(row, 0);
    setFigures(row, granted, granted, 0, most, lacking);
  }

  private void setFigures(int row, int paid, int asked, int sum, int most, int lacking) {
    figures.set(row, Figures.PAID, paid);
    figures.set(row, Figures.ASKED, asked);
    figures.set(row, Figures.SUM, sum);
    figures.set(row, Figures.MOST, most);
    figures.set(row, Figures.SHORT, lacking);
  }

  /** Asks for a word to be listed. The root lists every word that reaches its book. */
  void propose(long word) {
    book.rowOf(word);
  }

  /**
   * Pays in spare credit, and brings the figures up to date.
   *
   * @param refusals how many claims each need has stopped lately
   */
  void balance(LongIntHashMap refusals) {
    int[] counts = ledger.counts.counts(ledger.list);
    int[] gains = ledger.heldGains();
    int[] losses = ledger.heldLosses();
    int[] demand = new int[rows.length];
    byte[] lacking = new byte[rows.length];
    for (var need : refusals) {
      int slot = ledger.list.slotOf(Needs.wordOf(need.key));
      if (slot < 0) {
        propose(Needs.wordOf(need.key));
      } else if (Needs.isCredit(need.key)) {
        // Deletes on a server that is over the mean make room for all the others.
        float over = counts[slot] - terms.get(rows[slot], Terms.MEAN) / Terms.PARTS;
        demand[slot] = Math.min(need.value, 1 + counts[slot] / 8) + (int) Math.max(0, over / 2);
        lacking[slot] |= Figures.STARVED;
      } else {
        lacking[slot] |= Figures.CAPPED;
      }
    }
    var now = new Sight(counts, gains, losses, lacking);
    for (int slot : slots) {
      if (slot >= 0 && (last == null || now.differs(last, slot) || told.get(slot))) {
        int count = counts[slot];
        balance(
            slot, count, count + gains[slot], count - losses[slot], demand[slot], lacking[slot]);
      }
    }
    last = now;
    told.clear();
    told.or(unfinished);
    unfinished.clear();
  }

  private void balance(int slot, int count, int claimed, int least, int demand, int lacking) {
    int row = rows[slot];
    int cap = ledger.caps[slot];
    // Room that is lent matters to the root only while a lower cap has yet to take it back.
    int lent = ledger.loans.gains[slot];
    int most = claimed + lent > cap ? claimed + lent : claimed;
    ledger.loans.due |= most > claimed;
    if (role != Role.SHARING) {
      unfinished.set(slot, most > claimed);
      setOutOfMeans(row, most, lacking & Figures.CAPPED);
      return;
    }
    int granted = received.get(row, 0);
    int paidBefore = figures.get(row, Figures.PAID);
    boolean exact = lacking != 0 || (terms.get(row, Terms.MARKS) & Terms.EXACT) != 0;
    // Only writes that claimed no room can have spent more than there was.
    int credit = Math.max(0, ledger.credit[slot]);
    int wish = 0;
    if (terms.has(row)) {
      int target = Math.min(terms.get(row, Terms.KEEP), count + OVERDRAFT) + demand;
      int low = demand > 0 ? target : target - target / 3;
      int lentOut = Math.min(credit, ledger.loans.losses[slot]);
      if (credit > target + (exact ? 0 : target / 3)) {
        credit = target;
      }
      // Spare credit makes up for listings that have moved away, which saves reporting them.
      credit -= Math.max(0, Math.min(paidBefore - (least - credit + granted), credit - low));
      if (credit < lentOut || most > claimed) {
        credit = Math.max(credit, lentOut);
        unfinished.set(slot);
      }
      wish = credit < low ? target - credit : 0;
    }
    ledger.credit[slot] = credit;

    int paid = least - credit + granted;
    int step = exact ? 1 : Math.max(1, cap / REPORTED_ONE_IN);
    int mostBefore = figures.get(row, Figures.MOST);
    int wished = Math.max(0, figures.get(row, Figures.ASKED) - granted);
    if (paid - paidBefore < 0
        || paid - paidBefore >= step
        || Math.abs(count - figures.get(row, Figures.SUM)) >= step
        || Math.abs(most - mostBefore) >= (Math.max(most, mostBefore) > cap ? 1 : step)
        || (wish == 0 ? wished > 0 : wish > 2 * wished)
        || lacking != figures.get(row, Figures.SHORT)) {
      setFigures(row, paid, granted + wish, count, most, lacking);
    }
  }
}
