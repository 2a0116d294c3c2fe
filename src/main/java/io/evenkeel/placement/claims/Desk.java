package io.evenkeel.placement.claims;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.placement.claims.Protocol.Answer;
import io.evenkeel.placement.claims.Protocol.Ask;
import io.evenkeel.placement.claims.Protocol.Cancel;
import io.evenkeel.placement.claims.Protocol.Item;
import io.evenkeel.placement.claims.Protocol.Obstacle;
import io.evenkeel.placement.claims.Protocol.Subject;
import io.evenkeel.placement.limits.Deal;
import io.evenkeel.placement.limits.Ledger;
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
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;

/** Answers the leaders' claims on this server. Confined to the loop that counts its words. */
public final class Desk {
  /** If most of its claims do not fit, a request waits here for the next deal, or for this long. */
  private static final Duration LONGEST_WAIT = Duration.ofMillis(250);

  /**
   * By then a claim's ticket has long been void, and a change that was logged with it has landed,
   * unless a node has failed.
   */
  private static final long FORGOTTEN_NANOS = Duration.ofSeconds(10).toNanos();

  private record Granted(Item item, long atNanos) {}

  private final Loop loop;
  private final Ledger ledger;
  private final BooleanSupplier countsAreExact;
  private final Runnable askForDeal;

  // By ticket, oldest first.
  private final LinkedHashMap<Long, Granted> granted = new LinkedHashMap<>();
  private final Map<Subject, List<Long>> ticketsOf = new HashMap<>();
  private final List<Runnable> awaitingDeal = new ArrayList<>();

  private volatile IntToLongFunction passed = _ -> 0;

  public Desk(Loop loop, Ledger ledger, BooleanSupplier countsAreExact, Runnable askForDeal) {
    this.loop = loop;
    this.ledger = ledger;
    this.countsAreExact = countsAreExact;
    this.askForDeal = askForDeal;
  }

  public void serve(Calls calls, Network network) {
    calls.serve(Ask.class, loop, this::answer);
    network.listen(Cancel.class, loop, (_, cancel) -> cancel.tickets().forEach(this::cancel));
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
  public Stake stake(long round, int server, SteeredWords words, ClusterMap map) {
    while (!granted.isEmpty()
        && loop.nowNanos() - granted.firstEntry().getValue().atNanos > FORGOTTEN_NANOS) {
      cancel(granted.firstEntry().getKey());
    }
    passed = generationsIn(map);
    return ledger.stake(round, server, words, passed);
  }

  public void take(Deal deal, SteeredWords words) {
    ledger.take(deal, words);
    List.copyOf(awaitingDeal).forEach(Runnable::run);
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
          var _ = counted.thenRun(() -> ledger.landed(ended.item.claim(), group, generation));
        }
      }
    }
  }

  private CompletableFuture<Answer> answer(Ask ask) {
    var tickets = new ArrayList<Long>();
    var obstacles = new ArrayList<Obstacle>();
    List<Item> left = grant(ask.items(), tickets, obstacles);
    if (!left.isEmpty()) {
      askForDeal.run();
    }
    if (left.size() <= tickets.size()) {
      return completedFuture(new Answer(tickets, obstacles));
    }
    var answer = new CompletableFuture<Answer>();
    Runnable again =
        () -> {
          if (!answer.isDone()) {
            grant(left, tickets, obstacles);
            answer.complete(new Answer(tickets, obstacles));
          }
        };
    awaitingDeal.add(again);
    Loop.Timer timer = loop.schedule(LONGEST_WAIT, again);
    return answer.whenComplete(
        (_, _) -> {
          timer.cancel();
          awaitingDeal.remove(again);
        });
  }

  /** Adds to the tickets and the obstacles, and returns the items that it did not grant. */
  private List<Item> grant(List<Item> items, List<Long> tickets, List<Obstacle> obstacles) {
    var left = new ArrayList<Item>();
    for (Item item : items) {

      if (countsAreExact.getAsBoolean() && grant(item, obstacles)) {
        tickets.add(item.ticket());
      } else {
        left.add(item);
      }
    }
    return left;
  }

  private boolean grant(Item item, List<Obstacle> obstacles) {
    if (granted.containsKey(item.ticket())) {
      return true;
    }
    List<Long> words =
        item.subject().move() ? ledger.claimForMove(item.claim()) : ledger.claim(item.claim());
    if (!words.isEmpty()) {
      obstacles.add(new Obstacle(item.ticket(), words));
      return false;
    }
    granted.put(item.ticket(), new Granted(item, loop.nowNanos()));
    ticketsOf.computeIfAbsent(item.subject(), _ -> new ArrayList<>(1)).add(item.ticket());
    return true;
  }

  private void cancel(Long ticket) {
    Granted ended = granted.remove(ticket);
    if (ended != null) {
      ledger.cancel(ended.item.claim());
      ticketsOf.computeIfPresent(
          ended.item.subject(),
          (_, tickets) -> tickets.remove(ticket) && tickets.isEmpty() ? null : tickets);
    }
  }

  private static IntToLongFunction generationsIn(ClusterMap map) {
    return group -> group < map.groups().size() ? map.group(group).generation() : 0;
  }
}
