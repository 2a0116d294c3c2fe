package io.evenkeel.placement.bank;

import io.evenkeel.placement.bank.BankMessage.Open;
import io.evenkeel.placement.bank.BankMessage.Statement;
import io.evenkeel.placement.bank.Book.Sheet;
import io.evenkeel.placement.steering.News;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.placement.steering.WordTally;
import io.evenkeel.runtime.Loop;
import io.evenkeel.schema.WordKeys;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The root of the tree, for one term. Whenever the figures change it takes a <b>round</b>: it lists
 * the words that servers propose, has each index's {@link Policy} set their terms and pay out
 * credit, and sends what has changed.
 */
public final class Bank {
  /** A server that is late is left out of the means once writes have waited this long. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

  /**
   * Among more servers than this, a late one's old figures hardly keep a cap from rising. It is
   * then left out only for the sake of deletes.
   */
  private static final int FEW_SERVERS = 16;

  /** Every server indexes a new list, and its reports go by it. */
  private static final long LISTED_EVERY_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long LISTED_IN_HASTE_NANOS = Duration.ofMillis(60).toNanos();

  /** No more words are listed in a term. The steward drops the least common, in the next. */
  private static final int MOST_JOINING = 2 * News.MOST_COMMON;

  /**
   * The listed words, with their counts to about 1%. Those that are short of room are exact.
   *
   * @param whole whether every server is counted, and is answering
   * @param moved the listings moved so far
   */
  public record Survey(SteeredWords words, WordTally tally, boolean whole, long moved) {}

  private final Open open;
  private final ChildTotals children;
  private final Book book;
  private final Loop loop;
  private final Beat rounds;
  private final Policy[] policies = new Policy[WordKeys.SPACES];
  private final int totalRow;
  private final Pressure pressure;
  private Summary summary = Summary.absent(1);
  private Runnable onStuck = () -> {};

  /** The rows before this one are listed. */
  private int listed;

  private int mostListed = Integer.MAX_VALUE;
  private SteeredWords list = SteeredWords.NONE;
  private long listedAtNanos;
  private long calmAtNanos;

  /** Caps from before this version are forgotten, so no credit goes out until all obey it. */
  private int obeyed = 1;

  private int uncheckedUntil = 1;
  private boolean ordersAreNew = true;
  private boolean listWanted;
  private long roundEdition;
  private volatile @Nullable Lapse lapse;
  private volatile @Nullable Lapse ordered;

  Bank(Open open, ChildTotals children, Loop loop, @Nullable Bank last) {
    this.open = open;
    this.children = children;
    this.loop = loop;
    book = children.book;
    pressure = new Pressure(children, loop.nowNanos());
    totalRow = book.rowOf(SteeredWords.EVERY_LISTING);
    listed = totalRow + 1;
    var oldCaps = book.new Sheet(Policy.OLD_CAP_WIDTH);
    Arrays.setAll(
        policies,
        space -> new Policy(space, children, oldCaps, last == null ? null : last.policies[space]));
    children.order(last == null ? Orders.NONE : last.children.orders());
    lapse = last == null ? null : last.lapse;
    ordered = children.orders().lapse();
    listedAtNanos = loop.nowNanos() - LISTED_EVERY_NANOS;
    calmAtNanos = loop.nowNanos();
    rounds = new Beat(loop, Beat.SLOW, this::round);
    rounds.after(Beat.SLOW);
  }

  boolean isFor(Statement statement) {
    return statement.level() == open.level() && statement.term().equals(open.term());
  }

  void take(Statement statement) {
    loop.requireInLoop();
    if (children.take(statement)) {
      if (statement.urgent()) {
        roundSoon();
      }
      if (!statement.news().stuck().isEmpty()) {
        onStuck.run();
      }
    }
  }

  private void roundSoon() {
    rounds.after(children.quickGap());
  }

  private void round() {
    long now = loop.nowNanos();
    Summary earlier = summary;
    summary = children.total();
    Outlook before = children.outlook;
    boolean pressed =
        before.version() == 0
            || any(open.servers().length > FEW_SERVERS ? Policy::isStarved : Policy::isPressed);
    if (summary.late() > 0) {
      lapse = new Lapse(summary.laggards());
    } else if (earlier.late() > 0
        || (before.version() > 0 && summary.servers() != earlier.servers())) {
      recheck();
    }
    calmAtNanos = pressed ? calmAtNanos : now;
    boolean leavesOut =
        summary.late() > 0 && (before.leavesOut() || now - calmAtNanos >= PATIENCE_NANOS);
    int version = before.version();
    long settledBy = before.settledBy();
    boolean granted = false;
    if (summary.servers() > 0 && (summary.leftOut() == 0 || leavesOut)) {
      boolean due =
          children.totals.hasChangedSince(roundEdition)
              || summary.acknowledged() != earlier.acknowledged()
              || !Arrays.equals(summary.mostUnlisted(), earlier.mostUnlisted())
              || before.hurried()
              || ordersAreNew
              || listed < Math.min(book.size(), mostListed)
              || any(Policy::hasTrend);
      roundEdition = book.endEdition();
      granted = due && setTerms(version + 1, now);
      boolean changed =
          children.terms.hasChangedSince(roundEdition)
              || !Arrays.equals(unlistedCaps(), before.unlistedCaps());
      version += changed || version < uncheckedUntil ? 1 : 0;
      settledBy = summary.departedBy();
    }
    boolean listsAll = listed >= mostListed || !any(Policy::overlooksWords);
    boolean hurried =
        version == 0
            || !listsAll
            || summary.acknowledged() < uncheckedUntil
            || any(policy -> policy.isPressed() || policy.isShrinking());
    pressure.see(summary, isPressed(), children.totals.get(totalRow, Figures.SUM), now);
    children.outlook =
        new Outlook(
            version,
            settledBy,
            hurried,
            leavesOut,
            listsAll,
            unlistedCaps(),
            pressure.tripMillis(),
            Beat.leastGapAmong(open.servers().length));
    if (lapse != null && summary.late() == 0 && isSound()) {
      lapse = null;
    }
    if (granted
        || version != before.version()
        || hurried != before.hurried()
        || leavesOut != before.leavesOut()
        || listsAll != before.listsAll()
        || (hurried && settledBy != before.settledBy())) {
      children.tellNow();
    }
    if (leavesOut != before.leavesOut()) {
      roundSoon();
    }
  }

  /** Returns whether any credit was paid out. */
  private boolean setTerms(int version, long now) {
    if (version == 1) {
      mostListed = book.size() + MOST_JOINING;
      children.order(children.orders());
    }
    listProposed(version, now);
    obeyed = Math.max(obeyed, summary.acknowledged());
    ordersAreNew = false;
    var round =
        new Policy.Round(
            summary,
            version,
            summary.acknowledged() >= obeyed,
            summary.acknowledged() >= uncheckedUntil && summary.leftOut() == 0,
            now);
    boolean granted = false;
    for (Policy policy : policies) {
      granted |= policy.apply(round);
    }
    float listings = (float) children.totals.get(totalRow, Figures.SUM) / summary.servers();
    children.terms.set(totalRow, Terms.CAP, 1 + (int) listings);
    children.terms.set(totalRow, Terms.MEAN, Math.round(Terms.PARTS * listings));
    return granted;
  }

  private void listProposed(int version, long now) {
    int end = Math.min(book.size(), mostListed);
    boolean haste = listWanted || any(policy -> policy.needsListing(summary));
    if (listed < end
        && now - listedAtNanos >= (haste ? LISTED_IN_HASTE_NANOS : LISTED_EVERY_NANOS)) {
      listWanted = false;
      listedAtNanos = now;
      for (; listed < end; listed++) {
        policies[WordKeys.spaceOf(book.word(listed))].list(listed, version);
      }
    } else if (listed < end && haste) {
      roundSoon();
    }
  }

  private int[] unlistedCaps() {
    return Arrays.stream(policies).mapToInt(Policy::floorCap).toArray();
  }

  private boolean any(Predicate<Policy> test) {
    return Arrays.stream(policies).anyMatch(test);
  }

  /** Whether some server is refusing claims. */
  public boolean isPressed() {
    return any(Policy::isPressed);
  }

  /** Returns null until the servers have been heard. */
  public @Nullable Survey survey() {
    loop.requireInLoop();
    if (children.outlook.version() == 0 || summary.servers() == 0) {
      return null;
    }
    if (list.size() != listed) {
      list = new SteeredWords(IntStream.range(0, listed).mapToLong(book::word).sorted().toArray());
    }
    var tally =
        new WordTally(summary.servers(), new long[listed], new int[listed], new int[listed]);
    for (int slot = 0; slot < listed; slot++) {
      int row = book.find(list.hashes()[slot]);
      tally.sums()[slot] = children.totals.get(row, Figures.SUM);
      tally.max()[slot] = children.totals.get(row, Figures.MOST);
    }
    return new Survey(list, tally, summary.leftOut() + summary.late() == 0, summary.moved());
  }

  /** What the servers have seen since the last call. */
  public News takeNews() {
    return children.takeNews();
  }

  /** Runs the task whenever news comes of a word that has held a write up for long. */
  public void onStuck(Runnable task) {
    loop.requireInLoop();
    onStuck = task;
  }

  /** The servers that are late, and hold up a branch. */
  public List<Integer> lateHosts() {
    return summary.lateHosts();
  }

  /** Lists a word that no server has proposed. */
  public void list(long word) {
    loop.requireInLoop();
    if (book.rowOf(word) >= listed) {
      listWanted = true;
      roundSoon();
    }
  }

  /**
   * Passes on the steward's orders, which come after each review. A word that has lost its excuse
   * stays named for as long as any server may still use the room that the excuse gave it.
   */
  public void order(Orders given) {
    loop.requireInLoop();
    Orders before = children.orders();
    Orders orders = given.stillNaming(before, word -> !isHeldToItsLimit(word));
    ordered = orders.lapse();
    if (!orders.equals(before)) {
      children.order(orders);
    }
    if (!orders.aims().equals(before.aims())
        || !orders.pinned().equals(before.pinned())
        || !orders.waivers().equals(before.waivers())) {
      ordersAreNew = true;
      roundSoon();
      children.tellNow();
    }
  }

  private boolean isHeldToItsLimit(long word) {
    int row = book.find(word);
    return knowsAllCaps() && (row < 0 || policies[WordKeys.spaceOf(word)].isHeldToItsLimit(row));
  }

  private boolean knowsAllCaps() {
    return summary.acknowledged() >= obeyed && summary.leftOut() == 0;
  }

  /** Whether the promise would hold if the word had no bank, and the cap of an unlisted one. */
  public boolean mayDrop(long word) {
    return knowsAllCaps() && policies[WordKeys.spaceOf(word)].needsNoBank(book.find(word));
  }

  /** Notes that writes have been made without claims, so that old terms prove nothing. */
  public void recheck() {
    loop.requireInLoop();
    uncheckedUntil = children.outlook.version() + 1;
    Arrays.stream(policies).forEach(Policy::recheck);
    roundSoon();
  }

  /** Whether every word's bounds have been seen to keep the promise since then. */
  public boolean isSound() {
    return summary.leftOut() == 0
        && summary.acknowledged() >= uncheckedUntil
        && children.outlook.listsAll()
        && !any(Policy::isUnchecked);
  }

  /** Any thread may ask. */
  @Nullable Lapse lapse() {
    Lapse late = lapse;
    return late != null ? late : ordered;
  }

  void close() {
    loop.requireInLoop();
    rounds.stop();
    children.close();
  }
}
