package io.evenkeel.placement.gate;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Replica;
import io.evenkeel.placement.bank.Allowance;
import io.evenkeel.placement.bank.Claim;
import io.evenkeel.placement.counts.ShareCounter;
import io.evenkeel.placement.gate.GateProtocol.Borrow;
import io.evenkeel.placement.gate.GateProtocol.Counted;
import io.evenkeel.placement.gate.GateProtocol.Lent;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The room that a leader has borrowed from its servers. A write that fits it gets a <b>pass</b>,
 * and is logged without asking. The pass comes back when the server has counted the write.
 *
 * <p>A leader borrows only while none of its passes is out, and that ends its last loan. So a
 * server need set aside only one allowance for it. Thread-safe.
 */
public final class Passes {
  /** How long a loan may be used, from when it was asked for. It is renewed after half that. */
  static final long LEASE_NANOS = Duration.ofSeconds(8).toNanos();

  /** A server that has lent nothing is not asked again for this long. */
  private static final long REST_NANOS = Duration.ofSeconds(1).toNanos();

  /** A write that has not been counted by then was dropped, or the word of it was lost. */
  private static final long LOST_NANOS = Duration.ofSeconds(10).toNanos();

  /** One write's share of a loan. */
  public static final class Pass {
    private final Debt debt;
    private final int group;
    private final Claim claim;
    private final long atNanos;
    private long position = -1;

    private Pass(Debt debt, int group, Claim claim, long atNanos) {
      this.debt = debt;
      this.group = group;
      this.claim = claim;
      this.atNanos = atNanos;
    }
  }

  /** {@code passed} has, by group, the generations that the server knows to have passed. */
  private record Loan(Allowance allowance, SteeredWords list, IntToLongFunction passed) {}

  private static final class Debt {
    final List<Pass> out = new ArrayList<>();
    final Replica server;
    @Nullable Loan loan;
    boolean recalled;
    long number;
    long askedAtNanos;

    Debt(Replica server, long askedAtNanos) {
      this.server = server;
      this.askedAtNanos = askedAtNanos;
    }
  }

  private final Clock clock;
  private final Network network;
  private final MapSource maps;

  private final long run;
  private final Map<Integer, Debt> debts = new HashMap<>();
  private long numbers;

  /** The run must be random, so that no two leaders or boots have the same. */
  public Passes(
      Clock clock, Network network, MapSource maps, Supplier<SteeredWords> list, long run) {
    this.clock = clock;
    this.network = network;
    this.maps = maps;

    this.run = run;
    network.listen(Lent.class, Runnable::run, (_, lent) -> take(lent, list.get()));
    network.listen(Counted.class, Runnable::run, (_, counted) -> take(counted));
  }

  /**
   * A pass for the claim, or null if it must be asked for.
   *
   * @param generation that of the listing's last move
   */
  public synchronized @Nullable Pass issue(int server, Claim claim, int group, long generation) {
    long now = clock.nowNanos();
    Replica running = maps.current().server(server).replica();
    Debt debt = debts.get(server);
    if (debt == null || !debt.server.equals(running)) {
      debt = new Debt(running, now - LEASE_NANOS);
      debts.put(server, debt);
    }
    Loan loan = debt.loan;
    if (loan == null || debt.recalled || now - debt.askedAtNanos >= LEASE_NANOS) {
      debt.out.removeIf(pass -> now - pass.atNanos > LOST_NANOS);
      if (debt.out.isEmpty() && now - debt.askedAtNanos >= REST_NANOS) {
        borrow(debt);
      }
      return null;
    }
    if (debt.out.size() >= Allowance.MOST
        || generation > loan.passed.applyAsLong(group)
        || !fits(claim, loan, debt.out)) {
      return null;
    }
    debt.out.add(new Pass(debt, group, claim, now));
    return debt.out.getLast();
  }

  private static boolean fits(Claim claim, Loan loan, List<Pass> out) {
    for (long word : claim.gained()) {
      if (!fits(word, loan.allowance.gains(loan.list.slotOf(word), word), out, Claim::gained)) {
        return false;
      }
    }
    for (long word : claim.lost()) {
      if (!fits(word, loan.allowance.losses(loan.list.slotOf(word)), out, Claim::lost)) {
        return false;
      }
    }
    return true;
  }

  private static boolean fits(
      long word, int allowed, List<Pass> out, Function<Claim, long[]> side) {
    int used = 0;
    for (int i = 0; allowed <= out.size() && i < out.size(); i++) {
      for (long other : side.apply(out.get(i).claim)) {
        used += other == word ? 1 : 0;
      }
    }
    return used < allowed;
  }

  /** Notes where in its group's log the pass's write is. */
  public synchronized void logged(Pass pass, long position) {
    pass.position = position;
  }

  /** Takes back a pass whose write was not logged. */
  public synchronized void cancel(Pass pass) {
    pass.debt.out.remove(pass);
    renewIfDue(pass.debt);
  }

  private void renewIfDue(Debt debt) {
    if (debt.out.isEmpty()
        && (debt.recalled || clock.nowNanos() - debt.askedAtNanos > LEASE_NANOS / 2)) {
      borrow(debt);
    }
  }

  private void borrow(Debt debt) {
    debt.loan = null;
    debt.recalled = false;
    debt.number = ++numbers;
    debt.askedAtNanos = clock.nowNanos();
    network.send(
        maps.current().server(debt.server.server()).address(), new Borrow(run, debt.number));
  }

  private synchronized void take(Lent lent, SteeredWords words) {
    Debt debt = debtOf(lent.server(), lent.run(), lent.number());
    Allowance allowance = lent.allowance();
    if (debt != null && allowance != null && allowance.listId() == words.id()) {
      ClusterMap passed =
          Objects.requireNonNullElse(maps.at(allowance.passedVersion()), ClusterMap.EMPTY);
      debt.loan = new Loan(allowance, words, ShareCounter.generationsIn(passed));
    }
  }

  private synchronized void take(Counted counted) {
    Debt debt = debtOf(counted.server(), counted.run(), counted.number());
    if (debt != null) {
      debt.recalled |= counted.recalled();
      debt.out.removeIf(
          pass -> pass.group == counted.group() && pass.position == counted.position());
      renewIfDue(debt);
    }
  }

  private @Nullable Debt debtOf(int server, long itsRun, long number) {
    Debt debt = debts.get(server);
    return debt != null && itsRun == run && debt.number == number ? debt : null;
  }
}
