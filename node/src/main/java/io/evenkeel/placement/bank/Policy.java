package io.evenkeel.placement.bank;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntObjectHashMap;
import io.evenkeel.placement.bank.Book.Sheet;
import io.evenkeel.placement.steering.Aim;
import io.evenkeel.placement.steering.Caps;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.WordTally;
import io.evenkeel.schema.WordKeys;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Sets the terms of one index's words, and pays out their credit.
 *
 * <p>A word's <b>room</b> is the distance from its busiest server up to the limit of its mean. The
 * cap uses it up from below, and credit from above. How it is split bears only on who waits.
 *
 * <p>A word that is content with the floor's cap needs no bank, and may lose any number of
 * listings. In return 5,000 words must keep banks that prove the floor.
 */
final class Policy {
  // A cap that has been lowered, and the version that did so, until all have acknowledged it.
  private static final int OLD_CAP = 0;
  private static final int LOWERED_IN = 1;
  static final int OLD_CAP_WIDTH = 2;

  /**
   * Words with this part of the rarest tracked sum stand by to prove the floor, as ranks change.
   */
  private static final double NEARLY_TRACKED = 0.97;

  /** The cap's part of the room under ordinary writes, and the least part of either side. */
  private static final double USUAL_PART = 0.45;

  private static final double LEAST_PART = 0.1;

  /** Servers keep this part of the spare credit. The rest tops up those that have spent theirs. */
  private static final double KEPT_PART = 0.75;

  /** If writes wait for both sides of a small room, each has it for this long. */
  private static final long TURN_NANOS = Duration.ofMillis(300).toNanos();

  /**
   * What one round goes by.
   *
   * @param version the one that its changes will have
   * @param obeyed whether every cap that a server may hold is known
   * @param proves whether the figures are from after the last writes that claimed no room
   */
  record Round(Summary summary, int version, boolean obeyed, boolean proves, long nowNanos) {}

  private final int space;
  private final ChildTotals children;
  private final Sheet totals;
  private final Sheet terms;
  private final Sheet oldCaps;
  private final IntArrayList rows = new IntArrayList();
  private final Trend trend;
  private final BitSet unchecked = new BitSet();
  private final BitSet pinned = new BitSet();
  private final IntObjectHashMap<Aim> aims = new IntObjectHashMap<>();

  private int floorCap = Caps.LEAST;
  private int oldFloorCap;
  private int floorLoweredIn;

  /** The most that a server may have of a word that is not listed. */
  private int unlistedCeiling = Caps.LEAST;

  /** The highest count or cap that rests on the floor. Old caps can keep it above the new one. */
  private int relied;

  /** What any word is short of, as in {@link Figures#SHORT}. */
  private int lacks;

  // Of the last round. Means are kept as sums, which are exact.
  private int servers = 1;
  private long rarest;
  private long proved;

  Policy(int space, ChildTotals children, Sheet oldCaps, @Nullable Policy last) {
    this.space = space;
    this.children = children;
    this.oldCaps = oldCaps;
    totals = children.totals;
    terms = children.terms;
    relied = last == null ? Caps.LEAST : last.relied;
    trend = last == null ? new Trend() : last.trend;
  }

  /** Until all have heard that it is listed, a server may treat the word as any other. */
  void list(int row, int version) {
    rows.add(row);
    unchecked.set(row);
    oldCaps.set(row, OLD_CAP, unlistedCeiling);
    oldCaps.set(row, LOWERED_IN, version);
  }

  /** Returns whether any credit was paid out. */
  boolean apply(Round round) {
    servers = round.summary.servers();
    readOrders();
    readTotals(round);
    setFloor(round);
    int provable = Math.max(relied, capOf(proved));
    int resting = Math.min(unlistedCeiling, provable);
    for (int i = 0; i < rows.size(); i++) {
      int row = rows.get(i);
      setTerms(row, provable, round);
      int ceiling = ceiling(row);
      int bank = totals.get(row, Figures.PAID);
      if (ceiling > resting
          && (ceiling <= provable || bank < proved)
          && ceiling > capOf(bank)
          && !pinned.get(row)
          && !isExcused(row)) {
        resting = Math.min(ceiling, provable);
      }
    }
    relied = round.obeyed ? resting : Math.max(relied, resting);
    boolean granted = false;
    for (int i = 0; round.obeyed && i < rows.size(); i++) {
      granted |= totals.get(rows.get(i), Figures.ASKED) > 0 && payOut(rows.get(i));
    }
    if (round.proves) {
      unchecked.stream().filter(this::keepsPromise).boxed().toList().forEach(unchecked::clear);
    }
    return granted;
  }

  private void readOrders() {
    pinned.clear();
    aims.clear();
    if (!rows.isEmpty()) {
      Orders orders = children.orders();
      orders.pinned().stream().mapToInt(this::ownRow).filter(row -> row >= 0).forEach(pinned::set);
      orders.aims().forEach((word, aim) -> aims.put(ownRow(word), aim));
    }
  }

  private int ownRow(long word) {
    return WordKeys.spaceOf(word) == space ? children.book.find(word) : -1;
  }

  private void readTotals(Round round) {
    long[] sums = new long[rows.size()];
    long[] banks = new long[rows.size()];
    double squares = 0;
    lacks = 0;
    for (int i = 0; i < sums.length; i++) {
      int row = rows.get(i);
      double sum = totals.get(row, Figures.SUM);
      squares += sum * sum;
      lacks |= totals.get(row, Figures.SHORT);
      if (oldCaps.get(row, LOWERED_IN) <= round.summary.acknowledged()) {
        oldCaps.set(row, OLD_CAP, 0);
      }
      if (!isExcused(row)) { // It may lose any number, and so proves nothing.
        sums[i] = totals.get(row, Figures.SUM);
        banks[i] = totals.get(row, Figures.PAID);
      }
    }
    // The common words decide, or the listing of some hundred rare ones would pass for a load.
    trend.see((long) Math.sqrt(squares), servers, round.nowNanos);
    rarest = WordTally.ofRarestTracked(sums);
    proved = Math.max(leastFloor(), WordTally.ofRarestTracked(banks));
  }

  private void setFloor(Round round) {
    oldFloorCap = floorLoweredIn <= round.summary.acknowledged() ? 0 : oldFloorCap;
    int next = Math.min(wantedFloorCap(), Math.max(capOf(proved), floorCap));
    if (Math.abs(next - floorCap) > floorCap / 64 && (next > floorCap || oldFloorCap == 0)) {
      if (next < floorCap) {
        oldFloorCap = floorCap;
        floorLoweredIn = round.version;
      }
      floorCap = next;
    }
    unlistedCeiling =
        Math.max(Math.max(floorCap, oldFloorCap), round.summary.mostUnlisted()[space]);
  }

  private void setTerms(int row, int provable, Round round) {
    int sum = totals.get(row, Figures.SUM);
    int most = totals.get(row, Figures.MOST);
    int lacking = totals.get(row, Figures.SHORT);
    int before = terms.get(row, Terms.CAP);
    int least = leastCap(row);
    int limit = capOf(sum);
    Aim aim = aims.isEmpty() ? null : aims.get(row);
    boolean excused = aim != null && aim.excused();
    // Small changes are not told or reported, so figures at rest could stay just short of a proof.
    boolean unproved = round.proves && unchecked.get(row) && !keepsPromise(row);
    boolean exact = lacking != 0 || aim != null || unproved;

    int wanted = wantedCap(sum, most, lacking, round);
    // A move takes its listing out of the bank for a while, which is no reason to lower a cap.
    int covered = Math.max(before, capOf(totals.get(row, Figures.PAID)));
    int cap = aim != null && excused ? aim.cap() : Math.max(least, Math.min(wanted, covered));
    int bound = Math.max(least, limit);
    boolean worthTelling =
        exact
            || before > (cap == least ? least : bound)
            || Math.abs(cap - before) > (bound - Math.min(most, bound)) / 8;
    if (before > 0 && (!worthTelling || (cap < before && oldCaps.get(row, OLD_CAP) > 0))) {
      cap = before;
    }

    // A word that is about to outgrow the floor pays in beforehand.
    boolean rising = trend.isGrowing() && lacking != Figures.STARVED && 4 * wanted > 3 * least;
    int backed = Math.max(wanted, most);
    long target = Math.max(backed > least || rising ? sumFor(backed) : 0, toProveFloor(sum));
    int keep =
        target == 0 || excused
            ? Terms.ALL
            : (int) Math.max(0, KEPT_PART * (double) (sum - target) / servers + 1 - KEPT_PART);
    boolean closed =
        !excused && most > Math.max(provable, limit) && sum < Math.max(leastFloor(), rarest);
    int marks = (exact ? Terms.EXACT : 0) | (closed ? Terms.CLOSED : 0);
    int mean = Math.round(Terms.PARTS * sum / servers);
    int keptBefore = terms.get(row, Terms.KEEP);
    if (cap != before
        || marks != terms.get(row, Terms.MARKS)
        || Math.abs(keep - keptBefore) > (exact ? 0 : keptBefore / 4)
        || Math.abs(mean - terms.get(row, Terms.MEAN))
            >= Terms.PARTS * Math.max(0.5f, bound / 128f)) {
      if (cap < before) {
        oldCaps.set(row, OLD_CAP, before);
        oldCaps.set(row, LOWERED_IN, round.version);
      }
      terms.set(row, Terms.CAP, cap);
      terms.set(row, Terms.KEEP, keep);
      terms.set(row, Terms.MEAN, mean);
      terms.set(row, Terms.MARKS, marks);
    }
  }

  /** The cap that the writes call for, whatever the floor. */
  private int wantedCap(int sum, int most, int lacking, Round round) {
    int highest = capOf(sum);
    int lowest = Math.min(most, highest);
    int room = highest - lowest;
    if (lacking == Figures.CAPPED || (lacking == 0 && trend.isGrowing())) {
      return highest - (int) ((trend.isShrinking() ? 1 - USUAL_PART : LEAST_PART) * room);
    }
    if (lacking == (Figures.CAPPED | Figures.STARVED) && round.nowNanos / TURN_NANOS % 2 == 0) {
      return Math.ceilDiv(lowest + highest, 2);
    }
    boolean losing = lacking == Figures.STARVED ? !trend.isGrowing() : trend.isShrinking();
    // Deletes need credit on every server, and a cap stops only the busiest, so deletes come first.
    int cap = lowest + (int) Math.rint((losing ? LEAST_PART : USUAL_PART) * room);
    return Math.clamp(capOf((long) sum - servers), lowest, cap);
  }

  /** What a word with that sum should have in the bank for the floor's sake. */
  private long toProveFloor(int sum) {
    int cap = Math.max(wantedFloorCap(), relied);
    return cap > Caps.LEAST && sum >= NEARLY_TRACKED * (double) rarest ? sumFor(cap) : 0;
  }

  private boolean payOut(int row) {
    int bank = totals.get(row, Figures.PAID);
    long needed = Math.max(needed(row), toProveFloor(totals.get(row, Figures.SUM)));
    long spare = needed == 0 || isExcused(row) ? Integer.MAX_VALUE : bank - needed;
    if (spare > 0) {
      children.grant(row, (int) spare);
    }
    return spare > 0;
  }

  /** The least that the word's bank must stay at for the promise to hold. */
  private long needed(int row) {
    int ceiling = ceiling(row);
    long own = ceiling > (pinned.get(row) ? Caps.LEAST : relied) ? sumFor(ceiling) : 0;
    // While moves hide some of the banks that prove the floor, any word may be one of those.
    boolean provesFloor =
        relied > Caps.LEAST && (totals.get(row, Figures.PAID) >= proved || relied > capOf(proved));
    return Math.max(own, provesFloor ? sumFor(relied) : 0);
  }

  private boolean keepsPromise(int row) {
    return isExcused(row) || isHeldToItsLimit(row);
  }

  /** Whether no use of the caps and credit that are out can take the word past its limit. */
  boolean isHeldToItsLimit(int row) {
    long floor = pinned.get(row) ? leastFloor() : proved;
    return !isExcused(row) && ceiling(row) <= capOf(Math.max(floor, totals.get(row, Figures.PAID)));
  }

  boolean needsNoBank(int row) {
    return ceiling(row) <= floorCap && needed(row) == 0;
  }

  /** The most that any server has, or may come to have under the terms that it holds. */
  private int ceiling(int row) {
    return Math.max(
        totals.get(row, Figures.MOST),
        Math.max(terms.get(row, Terms.CAP), oldCaps.get(row, OLD_CAP)));
  }

  private int leastCap(int row) {
    return pinned.get(row) ? Caps.LEAST : floorCap;
  }

  private boolean isExcused(int row) {
    Aim aim = aims.isEmpty() ? null : aims.get(row);
    return aim != null && aim.excused();
  }

  private long leastFloor() {
    return (long) Means.FLOOR * servers;
  }

  private int wantedFloorCap() {
    return Math.max(Caps.LEAST, capOf((long) (Caps.FLOOR_PART * (double) rarest)));
  }

  private int capOf(long sum) {
    return Caps.at((double) sum / servers);
  }

  /** The least sum that allows a server so many. */
  private long sumFor(int count) {
    long sum = (long) (count / Caps.LIMIT * servers);
    while (capOf(sum) < count) {
      sum++;
    }
    return sum;
  }

  int floorCap() {
    return floorCap;
  }

  /** Whether some server has had to refuse a claim. */
  boolean isPressed() {
    return lacks != 0;
  }

  /** Whether that was for lack of credit. */
  boolean isStarved() {
    return (lacks & Figures.STARVED) != 0;
  }

  /** Whether a word that is not listed will soon reach its cap. */
  boolean needsListing(Summary summary) {
    return 5L * summary.mostUnlisted()[space] > 4L * floorCap;
  }

  boolean isShrinking() {
    return trend.isShrinking();
  }

  boolean hasTrend() {
    return trend.isGrowing() || trend.isShrinking();
  }

  void recheck() {
    Arrays.stream(rows.toArray()).forEach(unchecked::set);
  }

  boolean isUnchecked() {
    return !unchecked.isEmpty();
  }

  /** Whether a server has more of an unlisted word than the floor allows. */
  boolean overlooksWords() {
    return unlistedCeiling > relied;
  }
}
