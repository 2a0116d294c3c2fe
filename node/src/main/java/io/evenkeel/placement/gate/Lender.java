package io.evenkeel.placement.gate;

import io.evenkeel.placement.bank.Loans;
import io.evenkeel.placement.bank.Loans.Loan;
import io.evenkeel.placement.gate.GateProtocol.Borrow;
import io.evenkeel.placement.gate.GateProtocol.Counted;
import io.evenkeel.placement.gate.GateProtocol.Lent;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Network;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lends this server's room to the leaders of its groups, and tells each when its writes have been
 * counted. Confined to the loop that counts words.
 */
final class Lender {
  /** No room is lent for this long after a claim was refused. */
  private static final long WARY_NANOS = Duration.ofMillis(500).toNanos();

  /** A leader has several passes, so it seldom waits for one to come back. */
  private static final Duration COUNTED_WITHIN = Duration.ofMillis(25);

  private static final class Borrower {
    final Address address;
    long number;
    long atNanos;
    @Nullable Loan loan;
    boolean recalled;

    /** Whether a write of its groups has been counted here since it last borrowed. */
    boolean wrote;

    Borrower(Address address) {
      this.address = address;
    }
  }

  private final int self;
  private final Clock clock;
  private final Network network;
  private final Loans loans;

  /** By the leader's run. */
  private final Map<Long, Borrower> borrowers = new LinkedHashMap<>();

  private Map<Integer, Address> leaders = Map.of();

  /** When each entry that is not counted yet landed, oldest first. */
  private final SequencedMap<Object, Long> uncounted = new LinkedHashMap<>();

  private long waryUntilNanos;
  private volatile boolean lending;

  Lender(int self, Clock clock, Network network, Loans loans) {
    this.self = self;
    this.clock = clock;
    this.network = network;
    this.loans = loans;
    waryUntilNanos = clock.nowNanos();
  }

  void ledBy(Map<Integer, Address> byGroup) {
    leaders = byGroup;
  }

  /** Any thread may ask. */
  boolean isLending() {
    return lending;
  }

  void beWary() {
    waryUntilNanos = clock.nowNanos() + WARY_NANOS;
  }

  void borrow(Address from, Borrow asked, boolean countsAreExact) {
    Borrower borrower = borrowers.computeIfAbsent(asked.run(), _ -> new Borrower(from));
    if (asked.number() <= borrower.number) {
      return;
    }
    // A loan takes a pass over all listed words, and a larger cluster has more recalls. So a leader
    // that only answers a recall gets none, and borrows again at its next write.
    boolean idle = borrower.loan != null && borrower.recalled && !borrower.wrote;
    end(borrower);
    long now = clock.nowNanos();
    borrower.number = asked.number();
    borrower.atNanos = now;
    borrower.recalled = false;
    borrower.wrote = false;
    Loan loan =
        !idle
                && countsAreExact
                && now - waryUntilNanos >= 0
                && !isBehind()
                && leaders.containsValue(from)
            ? loans.lend(new HashSet<>(leaders.values()).size())
            : null;
    borrower.loan = loan;
    lending |= loan != null;
    network.send(
        from, new Lent(self, asked.run(), asked.number(), loan == null ? null : loan.allowance()));
  }

  /** A leader forgets a write that is never counted, and must not then use its allowance again. */
  private boolean isBehind() {
    return !uncounted.isEmpty()
        && clock.nowNanos() - uncounted.firstEntry().getValue() > WARY_NANOS;
  }

  /** Hears of an entry of a group's log. {@code counted} must complete on the loop. */
  void landed(int group, long position, CompletableFuture<Void> counted) {
    if (!lending) {
      return;
    }
    var entry = new Object();
    uncounted.put(entry, clock.nowNanos());
    var _ =
        counted.thenRun(
            () -> {
              uncounted.remove(entry);
              loans.check();
              recallIfDue();
              Predicate<Borrower> leads = borrower -> borrower.address.equals(leaders.get(group));
              borrowers.values().forEach(borrower -> borrower.wrote |= leads.test(borrower));
              tell(leads, group, position);
            });
  }

  void recallIfDue() {
    if (loans.takeDue()) {
      recall();
    }
  }

  void recall() {
    List<Borrower> news = borrowers.values().stream().filter(each -> !each.recalled).toList();
    news.forEach(borrower -> borrower.recalled = true);
    tell(news::contains, Counted.NO_GROUP, 0);
  }

  private void tell(Predicate<Borrower> whom, int group, long position) {
    borrowers.forEach(
        (run, borrower) -> {
          if (borrower.loan != null && whom.test(borrower)) {
            network.sendWithin(
                borrower.recalled ? Duration.ZERO : COUNTED_WITHIN,
                borrower.address,
                new Counted(self, run, borrower.number, group, position, borrower.recalled));
          }
        });
  }

  /** Ends the loans whose leases ran out so long ago that every write under them has landed. */
  void forgetOld(long landedWithinNanos) {
    long oldest = clock.nowNanos() - Passes.LEASE_NANOS - landedWithinNanos;
    for (var each = borrowers.values().iterator(); each.hasNext() && !isBehind(); ) {
      Borrower borrower = each.next();
      if (borrower.atNanos - oldest < 0) {
        end(borrower);
        each.remove();
      }
    }
    lending = borrowers.values().stream().anyMatch(borrower -> borrower.loan != null);
  }

  private void end(Borrower borrower) {
    if (borrower.loan != null) {
      loans.end(borrower.loan);
      borrower.loan = null;
    }
  }
}
