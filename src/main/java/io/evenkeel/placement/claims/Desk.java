package io.evenkeel.placement.claims;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.placement.claims.Protocol.Answer;
import io.evenkeel.placement.claims.Protocol.Ask;
import io.evenkeel.placement.claims.Protocol.Cancel;
import io.evenkeel.placement.claims.Protocol.Item;
import io.evenkeel.placement.claims.Protocol.Obstacle;
import io.evenkeel.placement.claims.Protocol.Room;
import io.evenkeel.placement.claims.Protocol.Subject;
import io.evenkeel.placement.limits.Claim;
import io.evenkeel.placement.limits.Deal;
import io.evenkeel.placement.limits.Ledger;
import io.evenkeel.placement.limits.Needs;
import io.evenkeel.placement.limits.Round;
import io.evenkeel.placement.limits.Stake;
import io.evenkeel.placement.steering.SteeredWords;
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
import java.util.function.IntToLongFunction;

/** Answers the leaders' claims on this server. Confined to the loop that counts its words. */
public final class Desk {

  /**
   * By then a claim's ticket has long been void, and a change that was logged with it has landed,
   * unless a node has failed.
   */
  private static final long FORGOTTEN_NANOS = Duration.ofSeconds(10).toNanos();

  private record Granted(Item item, long atNanos) {}

  private final int self;
  private final Loop loop;
  private final Network network;
  private final Ledger ledger;
  private final BooleanSupplier countsAreExact;
  private final Runnable askForDeal;

  // By ticket, oldest first.
  private final LinkedHashMap<Long, Granted> granted = new LinkedHashMap<>();
  private final Map<Subject, List<Long>> ticketsOf = new HashMap<>();
  private final Refusals refusals;

  private volatile IntToLongFunction passed = _ -> 0;
  private long passedVersion = Long.MIN_VALUE;

  public Desk(
      int self,
      Loop loop,
      Network network,
      Ledger ledger,
      BooleanSupplier countsAreExact,
      Runnable askForDeal) {
    this.self = self;
    this.network = network;
    refusals = new Refusals(loop);
    this.loop = loop;
    this.ledger = ledger;
    this.countsAreExact = countsAreExact;
    this.askForDeal = askForDeal;
  }

  /** {@code inOrder} runs tasks on the loop, after the changes that have landed so far. */
  public void serve(Calls calls, Executor inOrder) {
    loop.every(Duration.ofSeconds(1), () -> inOrder.execute(this::forgetOld));
    calls.serve(Ask.class, inOrder, ask -> completedFuture(answer(ask)));
    network.listen(Cancel.class, inOrder, (_, cancel) -> cancel.tickets().forEach(this::cancel));
  }

  /** Gives up the room that was dealt while changes were made without claims. */
  public void startAfresh() {
    ledger.revoke();
    askForDeal.run();
  }

  /** Whether every search now sees that generation of the group. Any thread may ask. */
  public boolean hasPassed(int group, long generation) {
    return generation <= passed.applyAsLong(group);
  }

  /** The counts that a search finds if it names that map, which this server must have. */
  public int[] countsAsOf(SteeredWords words, ClusterMap map) {
    return ledger.countsAsOf(words, generationsIn(map));
  }

  /** Answers a census that names that map. */
  public Stake stake(Round round, SteeredWords words, ClusterMap map) {

    if (map.version() < passedVersion) {
      // Only a new root can name one. Moves that have passed can no longer be taken out of the
      // counts.
      throw new IllegalStateException("an earlier census named a later map");
    }
    refusals.current().forEach(ledger::want);
    Stake stake = ledger.stake(round, self, words, generationsIn(map));
    passed = generationsIn(map);
    passedVersion = map.version();
    return stake;
  }

  /** Whether a claim was refused lately, and there is still no room for it. */
  public boolean isShort() {
    return !refusals.current().isEmpty();
  }

  public void take(Deal deal, SteeredWords words) {
    ledger.take(deal, words);
    announce(refusals.current());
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
  public void landed(int group, List<Change> changes, CompletableFuture<Void> counted) {
    for (Change change : changes) {
      Listing before = change.before();
      Listing now = change.latest();
      long seqNo = before == null ? -1 : before.seqNo();
      var subject = new Subject(now.indexId(), now.hash(), seqNo, change.isMove());
      // Other writes that were meant for the same version can no longer use their tickets.
      List<Long> tickets = change.after() == null ? null : ticketsOf.remove(subject);
      for (long ticket : tickets == null ? List.<Long>of() : tickets) {
        Granted ended = granted.remove(ticket);
        if (ended != null) {
          long generation = now.owner().generation();
          Claim claim = ended.item.claim();
          var _ =
              counted.thenRun(
                  () -> {
                    ledger.landed(claim, group, generation);
                    announce(Claim.gaining(claim.lost()));
                  });
        }
      }
    }
  }

  private Answer answer(Ask ask) {
    var tickets = new ArrayList<Long>();
    var obstacles = new ArrayList<Obstacle>();
    for (Item item : ask.items()) {
      List<Long> unmet = granted.containsKey(item.ticket()) ? List.of() : grant(item);
      if (unmet.isEmpty()) {
        tickets.add(item.ticket());
      } else {
        obstacles.add(new Obstacle(item.ticket(), unmet));
        refusals.add(unmet, ask.leader());
      }
    }
    return new Answer(tickets, obstacles);
  }

  /** Returns the needs that cannot be met, if it does not. */
  private List<Long> grant(Item item) {
    if (!countsAreExact.getAsBoolean()) {
      return List.of(Needs.ANY);
    }
    List<Long> unmet =
        item.subject().move() ? ledger.claimForMove(item.claim()) : ledger.claim(item.claim());
    if (unmet.isEmpty()) {
      granted.put(item.ticket(), new Granted(item, loop.nowNanos()));
      ticketsOf.computeIfAbsent(item.subject(), _ -> new ArrayList<>(1)).add(item.ticket());
    }
    return unmet;
  }

  private void forgetOld() {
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

  private static IntToLongFunction generationsIn(ClusterMap map) {
    return group -> group < map.groups().size() ? map.group(group).generation() : 0;
  }
}
