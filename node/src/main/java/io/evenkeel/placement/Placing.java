package io.evenkeel.placement;

import io.evenkeel.placement.PlacedWrite.Unplaced;
import io.evenkeel.placement.bank.Claim;
import io.evenkeel.placement.bank.Ledger;
import io.evenkeel.placement.gate.Shortages;
import io.evenkeel.placement.gate.Window;
import io.evenkeel.placement.rule.Choice;
import io.evenkeel.placement.rule.Loads;
import io.evenkeel.placement.rule.Report.Progress;
import io.evenkeel.replication.Placer.Waiter;
import io.evenkeel.store.Owner;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives a write the best server that is not known to lack room for it, or parks it. Thread-safe.
 */
final class Placing {
  /** The needs that one server cannot meet. */
  private record Obstacle(int server, List<Long> needs) {}

  private final Loads loads;
  private final Choice choice;
  private final Ledger ledger;
  private final Shortages shortages;
  private final BalanceWaits waits;
  private final LongFunction<Window> windows;

  Placing(
      Loads loads,
      Ledger ledger,
      Shortages shortages,
      BalanceWaits waits,
      LongFunction<Window> windows) {
    this.windows = windows;
    this.loads = loads;
    this.ledger = ledger;
    this.shortages = shortages;
    this.waits = waits;
    choice = new Choice(loads);
  }

  /** Returns null if there is no such server among those that pass the test. */
  @Nullable PlacedWrite place(Unplaced write, IntPredicate among) {
    int[] open = serversFor(write);
    int size = 0;
    for (int server : open) {
      if (among.test(server) && obstacleOn(server, write, 1) == null) {
        open[size++] = server;
      }
    }
    if (size == 0) {
      return null;
    }
    int server =
        size == 1
            ? open[0]
            : choice.best(Arrays.copyOf(open, size), write.change(), write.step().idHash());
    loads.note(write.change());
    int weight =
        write.needsWindow() && loads.isPromised()
            ? Window.weightAmong(loads.listingsOf(write.step().op().indexId(), write.change()))
            : 0;
    windowOf(write).take(weight);
    return new PlacedWrite(
        write,
        server,
        claimsOn(server, write),
        loads.charge(write.group(), server, write.change()),
        weight);
  }

  /** Undoes {@link #place} for writes that will not be logged so. */
  void withdraw(List<PlacedWrite> intents) {
    waits.withdrawn(intents.size());
    loads.cancel(intents.stream().map(PlacedWrite::charge).toList());
    intents.forEach(intent -> windowOf(intent.write()).giveBack(intent.weight()));
  }

  /** Each index has its own, so that a first load holds up no other. */
  private Window windowOf(Unplaced write) {
    return windows.apply(write.step().op().indexId());
  }

  /** Whether the write may be placed now. If not, the waiter is woken in its turn. */
  boolean hasTurn(Unplaced write, Waiter waiter) {
    boolean admitted = !write.needsWindow() || windowOf(write).admits(waiter);
    if (!admitted) {
      waits.held(write.step().idHash(), Set.of());
    }
    return admitted;
  }

  /** Has a part wait for what stops these writes, and only for its turn if it {@code hasMore}. */
  void park(List<Unplaced> writes, boolean hasMore, Waiter waiter) {
    boolean stopped = !hasMore;
    for (Unplaced write : writes) {
      stopped &= park(write, waiter);
    }
    if (!stopped) {
      shortages.awaitTurn(waiter);
    }
  }

  /** Has the write wait under one need for each server that it could go to, if each lacks one. */
  private boolean park(Unplaced write, Waiter waiter) {
    // If the write is stuck, moves must work on all that is in its way at once.
    int most = waits.isToBeReported(write.step().idHash()) ? Integer.MAX_VALUE : 1;
    var needs = new LinkedHashSet<Long>();
    for (int server : serversFor(write)) {
      Obstacle obstacle = obstacleOn(server, write, most);
      if (obstacle == null) {
        return false;
      }
      shortages.await(obstacle.server, obstacle.needs.getFirst(), waiter);
      needs.addAll(obstacle.needs);
    }
    waits.held(write.step().idHash(), needs);
    return true;
  }

  boolean isInBurst(Unplaced write) {
    return loads.isInBurst(write.change());
  }

  boolean isFullFor(Unplaced write) {
    return write.needsWindow() && windowOf(write).isFull();
  }

  /** Notes that a write has been logged. */
  void logged(PlacedWrite intent, Progress at) {
    loads.logged(intent.charge(), at);
    waits.admitted(intent.step().idHash());
    if (intent.weight() > 0) {
      windowOf(intent.write()).logged(intent.write().group(), at.position(), intent.weight());
    }
  }

  private static int[] serversFor(Unplaced write) {
    Owner kept = write.step().kept();
    return kept == null ? write.candidates().clone() : new int[] {kept.server()};
  }

  private @Nullable Obstacle obstacleOn(int server, Unplaced write, int most) {
    for (var claim : claimsOn(server, write).entrySet()) {
      List<Long> unmet = shortages.unmet(claim.getKey(), claim.getValue(), most);
      if (!unmet.isEmpty()) {
        return new Obstacle(claim.getKey(), unmet);
      }
    }
    return null;
  }

  private Map<Integer, Claim> claimsOn(int server, Unplaced write) {
    Owner owner = write.step().ownerOn(server);
    Map<Integer, Claim> claims =
        write.change().claims(owner, ledger.hasPassed(write.group(), owner.generation()));
    claims.replaceAll(loads::owedTo);
    claims.values().removeIf(Claim::isEmpty);
    return claims;
  }
}
