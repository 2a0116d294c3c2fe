package io.evenkeel.placement;

import io.evenkeel.placement.claims.Protocol.Subject;
import io.evenkeel.placement.claims.Tickets;
import io.evenkeel.placement.claims.Tickets.Ticket;
import io.evenkeel.placement.rule.Loads;
import io.evenkeel.replication.Placer.Step;
import io.evenkeel.runtime.Loop;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import java.nio.LongBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The writes for which a leader is claiming room, or has been granted it. Thread-safe. */
final class Intents {
  /** A grant that its write has not come back for by then is given up. */
  private static final Duration LEASE = Duration.ofSeconds(1);

  private static final int MOST_WINDOW = 512;

  /** All that a write's claims depend on. Whatever else changes, its grant still holds. */
  private record Key(Subject subject, @Nullable Owner owner, boolean deletes, LongBuffer words) {
    static Key of(Step step) {
      Listing before = step.before();
      long seqNo = before == null ? -1 : before.seqNo();
      return new Key(
          new Subject(step.op().indexId(), step.idHash(), seqNo, false),
          before == null ? null : before.owner(),
          step.op().source() == null,
          LongBuffer.wrap(step.op().words()));
    }
  }

  private static final class Held {
    final Key key;
    final Intent intent;
    final Ticket ticket;
    boolean granted;
    long grantedAtNanos;

    Held(Intent intent, Tickets tickets) {
      this.intent = intent;
      key = Key.of(intent.step());
      ticket = tickets.issue(key.subject, intent.claims());
    }
  }

  private final Loop loop;
  private final Tickets tickets;
  private final Loads loads;
  private final Waits waits;
  private final Map<Key, Held> held = new HashMap<>();
  private final Map<Integer, Integer> windows = new HashMap<>();
  private volatile Runnable retry = () -> {};

  Intents(Loop loop, Tickets tickets, Loads loads, Waits waits) {
    this.loop = loop;
    this.tickets = tickets;
    this.loads = loads;
    this.waits = waits;
  }

  void onRoom(Runnable task) {
    retry = task;
  }

  /** Has the writes that are waiting tried again. */
  void roomMayHaveCome() {
    retry.run();
  }

  /**
   * For how many of a request's writes the group should ask at once. Claims that follow a refused
   * one are given back, and meanwhile keep room from others. So after a refusal it asks for only
   * one more than it got, and after a success for twice as many.
   */
  synchronized int window(int group) {
    return windows.getOrDefault(group, MOST_WINDOW);
  }

  synchronized boolean has(Step step) {
    return held.containsKey(Key.of(step));
  }

  synchronized boolean isAsking(Step step) {
    Held found = held.get(Key.of(step));
    return found != null && !found.granted;
  }

  /** The write's intent if its grant still holds, after which it must be logged. */
  synchronized @Nullable Intent takeGranted(Step step, int[] candidates) {
    Held found = held.get(Key.of(step));
    if (found == null) {
      return null;
    }
    if (!found.granted
        || loop.nowNanos() - found.grantedAtNanos > LEASE.toNanos()
        || (step.before() == null && Arrays.binarySearch(candidates, found.intent.server()) < 0)) {
      giveUp(List.of(found));
      return null;
    }
    held.remove(found.key);
    waits.admitted(step.idHash());
    return found.intent;
  }

  /** Claims the room for some writes of one request, in their order. */
  synchronized void ask(int group, List<Intent> intents) {
    List<Held> asked = intents.stream().map(intent -> new Held(intent, tickets)).toList();
    asked.forEach(each -> held.put(each.key, each));
    var _ =
        tickets
            .ask(asked.stream().map(each -> each.ticket).toList())
            .thenAccept(
                answers -> {
                  answered(group, asked, answers);
                  roomMayHaveCome();
                });
  }

  private synchronized void answered(int group, List<Held> asked, Tickets.Answers answers) {
    List<Held> granted = asked.stream().takeWhile(each -> answers.granted(each.ticket)).toList();
    for (Held each : asked.subList(0, Math.min(asked.size(), granted.size() + 1))) {
      Set<Long> obstacles = answers.obstacles(each.ticket);
      if (!obstacles.isEmpty()) {
        waits.held(each.intent.step().idHash(), obstacles);
      }
    }
    for (Held each : granted) {
      each.granted = true;
      each.grantedAtNanos = loop.nowNanos();
    }
    giveUp(asked.subList(granted.size(), asked.size()));
    if (!granted.isEmpty()) {
      loop.schedule(LEASE, () -> giveUp(granted));
    }
    if (granted.size() < asked.size()) {
      windows.put(group, granted.size() + 1);
    } else if (asked.size() >= window(group)) {
      windows.put(group, Math.min(2 * asked.size(), MOST_WINDOW));
    }
  }

  /** Gives back those that have not been taken. */
  private synchronized void giveUp(List<Held> some) {
    List<Held> unused = some.stream().filter(each -> held.remove(each.key, each)).toList();
    if (!unused.isEmpty()) {
      tickets.cancel(unused.stream().map(each -> each.ticket).toList());
      loads.cancel(unused.stream().map(each -> each.intent.charge()).toList());
    }
  }
}
