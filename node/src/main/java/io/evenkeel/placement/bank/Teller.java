package io.evenkeel.placement.bank;

import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.LongIntHashMap;
import io.evenkeel.map.BalanceRoles.Role;
import io.evenkeel.placement.bank.BankMessage.Bulletin;
import io.evenkeel.placement.bank.BankMessage.Open;
import io.evenkeel.placement.bank.BankMessage.Statement;
import io.evenkeel.placement.steering.Floors;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.News;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.runtime.Loop;
import io.evenkeel.schema.WordKeys;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one server's ledger in step with the bank. It reports once a second, and sooner when a
 * hundredth of its listings have changed or writes are waiting anywhere. Confined to the ledger's
 * loop.
 */
public final class Teller {
  private static final int CHANGED_ONE_IN = 100;

  /** A leader whose writes still wait has asked again within this time. */
  private static final long REFUSAL_KEPT_NANOS = Duration.ofMillis(600).toNanos();

  private static final long MEANS_GAP_NANOS = Duration.ofMillis(250).toNanos();

  /** A bank that is always in a hurry, as in a long purge, will get no calmer. */
  private static final long FUNDING_NANOS = Duration.ofSeconds(5).toNanos();

  /** The rest of the server. */
  public interface Host {
    /** False until the words have been counted, and while they are being counted again. */
    boolean isExact();

    /** What the server counts for. An idle one only listens. */
    Role role();

    /** How many listings have come, gone or changed. */
    long changes();

    /** The newest map whose departures have all left the counts. */
    long departedBy();

    /** The listings that its groups have moved. */
    long moved();

    /** The words that the list lacks, and that have at least their count. */
    List<Long> unlisted(SteeredWords list, LongToIntFunction fromCount);

    /** What has happened since the last call. The sketch is wanted once a second. */
    News takeNews(boolean withSketch);

    /** Hears of a new list, new means or new orders. */
    void steer(Means means, Orders orders);

    /** Hears that claims which were refused may fit now, or that loans are due. */
    void roomChanged();
  }

  private final Loop loop;
  private final Post post;
  private final Ledger ledger;
  private final Host host;
  private final Beat statements;
  private final Beat steering;
  private Account account;
  private @Nullable Place place;
  private volatile Outlook outlook = Outlook.NONE;
  private Orders orders = Orders.NONE;
  private Floors floors = Floors.NONE;
  private boolean meansAreNew;
  private boolean hurried;

  private @Nullable FirstFigures first;

  private boolean funded;

  /** How many words the last statement had. */
  private int reported;

  // By need, in this period and the one before.
  private LongIntHashMap refusals = new LongIntHashMap();
  private LongIntHashMap earlierRefusals = new LongIntHashMap();
  private long refusalsSinceNanos;
  private long sketchedAtNanos;

  /** The credit that was wanted, and was there at the last look. */
  private LongHashSet met = new LongHashSet();

  // As of the last time that the account was balanced.
  private long ledgerChanges = -1;
  private long hostChanges;
  private int[] mostUnlisted = new int[WordKeys.SPACES];

  private record Place(Open open, Link link, long sinceNanos) {}

  /** The statement in which this run first gave its counts. */
  private record FirstFigures(BankMessage.Term term, long edition, long sentNanos) {
    boolean areAnsweredBy(Bulletin bulletin, long nowNanos) {
      return nowNanos - sentNanos > FUNDING_NANOS
          || ((!bulletin.term().equals(term) || bulletin.stamp().taken() >= edition)
              && !bulletin.outlook().hurried()
              && !bulletin.outlook().leavesOut());
    }
  }

  public Teller(Loop loop, Post post, Ledger ledger, Host host) {
    this.loop = loop;
    this.post = post;
    this.ledger = ledger;
    this.host = host;
    account = new Account(ledger, new long[0]);
    statements = new Beat(loop, Beat.SLOW, this::report);
    steering = new Beat(loop, Duration.ofMinutes(1).toNanos(), this::steer);
    refusalsSinceNanos = loop.nowNanos();
    sketchedAtNanos = loop.nowNanos();
    ledger.onRefusal = this::refused;
  }

  /** This server's map must be as new as that of the message's term. */
  public void receive(BankMessage message) {
    loop.requireInLoop();
    switch (message) {
      case Open open -> join(open);
      case Bulletin bulletin -> take(bulletin);
      case Statement _ -> throw new IllegalArgumentException("a teller has no children");
    }
  }

  /** Hears that the counts have changed. */
  public void countsChanged() {
    loop.requireInLoop();
    long enough = ledger.counts.count(SteeredWords.EVERY_LISTING) / CHANGED_ONE_IN;
    if (outlook.hurried() || host.changes() - hostChanges > enough) {
      reportSoon();
    }
  }

  /** Notes that no search names a map before that one, which has these generations by group. */
  public void pass(long mapVersion, IntToLongFunction generations) {
    loop.requireInLoop();
    long before = ledger.changes;
    ledger.pass(mapVersion, generations);
    ledger.settle(outlook.settledBy());
    if (ledger.changes != before) {
      host.roomChanged();
    }
    countsChanged();
  }

  /** Leaves a word space the room of an empty index, because its index has been deleted. */
  public void clearSpace(int space) {
    loop.requireInLoop();
    account.clearSpace(space);
  }

  /** How long new caps take to reach all, while claims are refused. Any thread may ask. */
  public Duration trip() {
    return Duration.ofMillis(outlook.tripMillis());
  }

  /**
   * Whether the bank has set caps and paid out credit with this run's counts in view. That takes
   * some round trips, and until then most claims here would be refused.
   */
  public boolean isFunded() {
    loop.requireInLoop();
    return funded;
  }

  /** What it takes a counted write to raise the caps, at best. Any thread may ask. */
  public Duration leastTrip() {
    return Duration.ofNanos(outlook.leastGapNanos());
  }

  /** Sends the root a statement without delay. */
  public void hurry() {
    loop.requireInLoop();
    hurried = true;
    reportSoon();
  }

  private void reportSoon() {
    long quick = Beat.quickFor(outlook, ledger.list.size(), reported);
    statements.sparinglyAfter(place == null ? quick : place.link.gapFrom(quick));
  }

  private void refused(long need) {
    refusals.addTo(need, 1);
    met.remove(need);
    hurry();
  }

  private void join(Open open) {
    if (place == null || open.term().isAfter(place.open.term())) {
      account = new Account(ledger, open.dropped());
      place = new Place(open, Link.toParent(open.parent(), account.book, loop), loop.nowNanos());
      outlook = Outlook.NONE;
      ledger.changes++;
      reportSoon();
    } else if (open.term().equals(place.open.term())) {
      reportSoon();
    }
  }

  private void take(Bulletin bulletin) {
    if (place == null || !bulletin.term().equals(place.open.term())) {
      return;
    }
    // A replaced root takes the servers of its successor for late. One that has just started cannot
    // tell, until the successor has had time to reach it or to find it late.
    if (bulletin.outlook().leavesOut()
        && !ledger.hasTerms
        && loop.nowNanos() - place.sinceNanos < Link.LATE_NANOS) {
      return;
    }
    boolean accepted = place.link.accept(bulletin.stamp());
    if (place.link.needsRepair()) {
      reportSoon();
    }
    if (!accepted || bulletin.outlook().version() < Math.max(1, outlook.version())) {
      return;
    }
    Outlook before = outlook;
    long listBefore = ledger.list.id();
    long changesBefore = ledger.changes;
    outlook = bulletin.outlook();
    funded |= first != null && first.areAnsweredBy(bulletin, loop.nowNanos());
    account.take(bulletin, place.link, before.version() == 0);
    ledger.hasTerms |= outlook.listsAll();
    ledger.settle(outlook.settledBy());
    Orders ordersBefore = orders;
    orders = Objects.requireNonNullElse(bulletin.orders(), orders);
    ledger.waivers = orders.waivers();
    boolean newTerms =
        outlook.version() != before.version() || outlook.listsAll() != before.listsAll();
    boolean newList = ledger.list.id() != listBefore || before.version() == 0;
    if (newTerms || bulletin.orders() != null) {
      meansAreNew = true;
      steering.after(newList || !orders.aims().equals(ordersBefore.aims()) ? 0 : MEANS_GAP_NANOS);
    }
    if (newTerms || bulletin.granted().steps().length > 0) {
      ledger.changes++;
      host.roomChanged();
    }
    if (newList || (outlook.hurried() && (ledger.changes != changesBefore || !before.hurried()))) {
      hurry();
    }
  }

  private void steer() {
    if (meansAreNew && outlook.version() > 0) {
      meansAreNew = false;
      var means = Means.of(ledger.list, account.means(), Set.copyOf(orders.pinned()));
      floors = means.floors();
      host.steer(
          means.withAims(orders.aims()).withRising(orders.rising()).withWaivers(orders.waivers()),
          orders);
    }
  }

  /**
   * A server that is counting again says nothing, and what it said before stands. Until its first
   * count it stays out of the means, which its zeros would lower, and all caps with them.
   */
  private void report() {
    boolean counted = host.isExact();
    if (place == null || (!counted && first != null)) {
      return;
    }
    long listings = ledger.counts.count(SteeredWords.EVERY_LISTING);
    boolean urgent =
        outlook.hurried() || hurried || host.changes() - hostChanges > listings / CHANGED_ONE_IN;
    hurried = false;
    Summary summary = Summary.absent(0);
    Role role = host.role();
    if (counted && account.take(role)) {
      ledger.changes++;
      urgent = true;
    }
    if (role != Role.IDLE && counted) {
      balance();
      summary =
          new Summary(
              role == Role.SHARING ? 1 : 0,
              0,
              0,
              outlook.version(),
              host.departedBy(),
              host.moved(),
              mostUnlisted,
              List.of(),
              List.of());
    }
    boolean withSketch = loop.nowNanos() - sketchedAtNanos >= Beat.SLOW;
    sketchedAtNanos = withSketch ? loop.nowNanos() : sketchedAtNanos;
    Link.Stamp stamp = place.link.stamp(account.book.endEdition());
    if (first == null && counted) {
      first = new FirstFigures(place.open.term(), stamp.edition(), loop.nowNanos());
      urgent = true;
    }
    BankMessage.Rows figures = account.figures.changedSince(stamp.since());
    reported = figures.steps().length;
    place.link.send(
        post,
        new Statement(
            place.open.term(),
            1,
            place.open.seat(),
            stamp,
            summary,
            figures,
            host.takeNews(withSketch),
            urgent));
  }

  /** Credit that has come and lies unused must not be kept from the servers that wait for it. */
  private void forgetMet() {
    LongHashSet before = met;
    met = new LongHashSet();
    for (LongIntHashMap some : List.of(refusals, earlierRefusals)) {
      for (long need : some.keys().toArray()) {
        if (Needs.isCredit(need) && ledger.meets(need)) {
          met.add(need);
          ledger.changes += before.contains(need) ? some.remove(need) : 0;
        }
      }
    }
  }

  private void balance() {
    if (loop.nowNanos() - refusalsSinceNanos >= REFUSAL_KEPT_NANOS) {
      ledger.changes += earlierRefusals.size();
      earlierRefusals = refusals;
      refusals = new LongIntHashMap();
      refusalsSinceNanos = loop.nowNanos();
    }
    forgetMet();
    var lately = new LongIntHashMap(earlierRefusals);
    for (var need : refusals) {
      lately.put(need.key, Math.max(need.value, lately.get(need.key)));
    }
    if (ledger.changes == ledgerChanges && host.changes() == hostChanges && lately.isEmpty()) {
      return;
    }
    account.balance(lately);
    mostUnlisted = ledger.loans.withUnlisted(ledger.mostUnlisted());
    if (ledger.loans.due) {
      host.roomChanged();
    }
    // A server that has just started has no list, and would name every common word.
    if (outlook.version() > 0) {
      host.unlisted(ledger.list, floors::steeredFrom).forEach(account::propose);
    }
    ledgerChanges = ledger.changes;
    hostChanges = host.changes();
  }
}
