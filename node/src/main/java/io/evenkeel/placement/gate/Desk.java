package io.evenkeel.placement.gate;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.placement.bank.Claim;
import io.evenkeel.placement.bank.Ledger;
import io.evenkeel.placement.bank.Needs;
import io.evenkeel.placement.gate.GateProtocol.Answer;
import io.evenkeel.placement.gate.GateProtocol.Ask;
import io.evenkeel.placement.gate.GateProtocol.Cancel;
import io.evenkeel.placement.gate.GateProtocol.Item;
import io.evenkeel.placement.gate.GateProtocol.Obstacle;
import io.evenkeel.placement.gate.GateProtocol.Room;
import io.evenkeel.placement.gate.GateProtocol.Subject;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Network;
import io.evenkeel.store.Change;
import io.evenkeel.store.Listing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Answers the leaders' claims on this server. Confined to the loop that counts its words. */
public final class Desk {

  /**
   * By then a claim's ticket has long been void, and a change that was logged with it has landed,
   * unless a node has failed.
   */
  private static final long FORGOTTEN_NANOS = Duration.ofSeconds(10).toNanos();

  /**
   * The room that is kept for listings which all their members would rather not take. A bulk ends
   * only with its last listing, so a load stalls if even one in a thousand must wait for moves.
   */
  private static final int SPARED = 1;

  private record Granted(Item item, long atNanos) {}

  private final int self;
  private final Loop loop;
  private final Network network;
  private final Ledger ledger;
  private final BooleanSupplier countsAreExact;

  // By ticket, oldest first.
  private final LinkedHashMap<Long, Granted> granted = new LinkedHashMap<>();
  private final Map<Subject, List<Long>> ticketsOf = new HashMap<>();
  private final Refusals refusals;
  private final Lender lender;
  private Map<Integer, Address> ledBy = Map.of();

  /**
   * An earlier claim may be a replaced leader's, for a dropped version whose number another has.
   */
  private long trustedFromNanos;

  public Desk(int self, Loop loop, Network network, Ledger ledger, BooleanSupplier countsAreExact) {
    this.self = self;
    this.network = network;
    refusals = new Refusals(loop);
    lender = new Lender(self, loop, network, ledger.loans());
    this.loop = loop;
    trustedFromNanos = loop.nowNanos();
    this.ledger = ledger;
    this.countsAreExact = countsAreExact;
  }

  /** {@code inOrder} runs tasks on the loop, after the changes that have landed so far. */
  public void serve(Calls calls, Executor inOrder) {
    loop.every(Duration.ofSeconds(1), () -> inOrder.execute(this::forgetOld));
    calls.serve(Ask.class, inOrder, ask -> completedFuture(answer(ask)));
    network.listen(Cancel.class, inOrder, (_, cancel) -> cancel.tickets().forEach(this::cancel));
    network.listen(
        GateProtocol.Borrow.class,
        inOrder,
        (from, asked) -> {
          lender.borrow(from, asked, countsAreExact.getAsBoolean());
          roomChanged();
        });
  }

  /** Takes the leader of each of this server's groups. */
  public void ledBy(Map<Integer, Address> leaders) {
    loop.requireInLoop();
    if (!leaders.equals(ledBy)) {
      trustedFromNanos = loop.nowNanos() + FORGOTTEN_NANOS;
    }
    ledBy = leaders;
    lender.ledBy(leaders);
  }

  /** Whether some leader may be waiting to hear that a write was counted. Any thread may ask. */
  public boolean isLending() {
    return lender.isLending();
  }

  /** Hears that the ledger may have more room, or need its loans back. */
  public void roomChanged() {
    loop.requireInLoop();
    lender.recallIfDue();
    if (!refusals.isEmpty()) {
      announce(refusals.current());
    }
  }

  /** Tells the leaders that wait of those of these needs that can be met now. */
  private void announce(List<Long> needs) {
    if (countsAreExact.getAsBoolean()) {
      refusals
          .end(needs.stream().filter(ledger::meets).toList())
          .forEach((leader, met) -> network.send(leader, new Room(self, met)));
    }
  }

  private void announce(Claim freed) {
    if (!refusals.isEmpty()) {
      announce(freed.needs(refusals::has));
    }
  }

  /**
   * Ends the claims for these committed changes. They cannot be cancelled any more, and hold their
   * room until the changes are {@code counted}, which must complete on the loop.
   */
  public void landed(
      int group, long position, List<Change> changes, CompletableFuture<Void> counted) {
    loop.requireInLoop();

    var ends = new ArrayList<Runnable>();
    for (Change change : changes) {
      Listing now = change.latest();
      // Other writes that were meant for the same version can no longer use their tickets.
      List<Long> tickets = change.after() == null ? null : ticketsOf.remove(subjectOf(change));

      for (long ticket : tickets == null ? List.<Long>of() : tickets) {
        Granted ended = granted.remove(ticket);
        if (ended != null) {
          long generation = now.owner().generation();
          Claim claim = ended.item.claim();
          ends.add(
              () -> {
                if (change.isMove()) {
                  ledger.moveLanded(claim, group, generation);
                } else {
                  ledger.landed(claim, group, generation);
                }
                announce(claim.reversed());
              });
        }
      }
    }
    if (!countsAreExact.getAsBoolean()) {
      lender.recall();
    }
    lender.landed(group, position, counted.thenRun(() -> ends.forEach(Runnable::run)));
  }

  private static Subject subjectOf(Change change) {
    Listing before = change.before();
    Listing now = change.latest();
    return new Subject(
        now.indexId(), now.hash(), before == null ? -1 : before.seqNo(), change.isMove());
  }

  /** The words of the listing that a change deletes, if a claim has named them. */
  public long @Nullable [] deletedWords(Change change) {
    for (long ticket : ticketsOf.getOrDefault(subjectOf(change), List.of())) {
      Granted found = granted.get(ticket);
      if (found != null
          && found.item.purpose() == GateProtocol.Purpose.DELETE
          && found.atNanos - trustedFromNanos > 0) {
        return found.item.claim().lost();
      }
    }
    return null;
  }

  private Answer answer(Ask ask) {
    var tickets = new ArrayList<Long>();
    var obstacles = new ArrayList<Obstacle>();
    for (Item item : ask.items()) {
      Obstacle obstacle = granted.containsKey(item.ticket()) ? null : grant(item);
      if (obstacle == null) {
        tickets.add(item.ticket());
      } else {
        obstacles.add(obstacle);
        refusals.add(obstacle.needs(), ask.leader());
      }
    }
    if (!obstacles.isEmpty()) {
      lender.beWary();
      lender.recallIfDue();
    }

    return new Answer(tickets, obstacles);
  }

  /** Returns null if it does. */
  private @Nullable Obstacle grant(Item item) {
    Obstacle obstacle = claim(item);
    if (obstacle == null) {
      granted.put(item.ticket(), new Granted(item, loop.nowNanos()));
      ticketsOf.computeIfAbsent(item.subject(), _ -> new ArrayList<>(1)).add(item.ticket());
    }
    return obstacle;
  }

  private @Nullable Obstacle claim(Item item) {
    if (!countsAreExact.getAsBoolean()) {
      return new Obstacle(item.ticket(), List.of(Needs.ANY), 0);
    }
    int room =
        item.purpose() == GateProtocol.Purpose.CHOICE
            ? ledger.claimIfRoomFor(item.claim().gained(), SPARED + 1)
            : 0;
    if (room > 0) {
      return room > SPARED ? null : new Obstacle(item.ticket(), List.of(), room);
    }
    List<Long> unmet =
        item.subject().move() ? ledger.claimForMove(item.claim()) : ledger.claim(item.claim());
    return unmet.isEmpty() ? null : new Obstacle(item.ticket(), unmet, 0);
  }

  private void forgetOld() {
    lender.forgetOld(FORGOTTEN_NANOS);
    while (!granted.isEmpty()
        && loop.nowNanos() - granted.firstEntry().getValue().atNanos > FORGOTTEN_NANOS) {
      cancel(granted.firstEntry().getKey());
    }
  }

  private void cancel(Long ticket) {
    Granted ended = granted.remove(ticket);
    if (ended != null) {
      ledger.cancel(ended.item.claim());
      announce(ended.item.claim());
      ticketsOf.computeIfPresent(
          ended.item.subject(),
          (_, tickets) -> tickets.remove(ticket) && tickets.isEmpty() ? null : tickets);
    }
  }
}
