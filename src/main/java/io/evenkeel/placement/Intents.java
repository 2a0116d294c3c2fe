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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The writes for which a leader is claiming room, or has been granted it. Thread-safe. */
final class Intents {
  /** A grant that its write has not come back for by then is given up. */
  private static final Duration LEASE = Duration.ofSeconds(1);

  private static final int LEAST_WINDOW = 2;
  private static final int MOST_WINDOW = 512;

  /** All that a write's claims depend on. Whatever else changes, its grant still holds. */
  private record Key(Subject subject, @Nullable Owner owner, boolean deletes, LongBuffer words) {
    static Key of(Step step) {
      Listing before = step.before();
      long seqNo = before == null ? -1 : before.seqNo();
      return new Key(
          new Subject(step.op().indexId(), step.idHash(), seqNo, false),
          step.kept(),
          step.op().source() == null,
          LongBuffer.wrap(step.op().words()));
    }
  }

  private enum State {
    ASKED,
    GRANTED,
    REFUSED
  }

  private static final class Held {
    final Key key;
    final Intent intent;
    final Ticket ticket;
    State state = State.ASKED;
    long answeredAtNanos;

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
  private final Map<Key, Held> held = new LinkedHashMap<>();
  private final Map<Integer, Integer> windows = new HashMap<>();
  private boolean sweeping;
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

  /** For how many of a request's writes the group should ask at once: fewer while room is short. */
  synchronized int window(int group) {
    return windows.getOrDefault(group, MOST_WINDOW);
  }

  synchronized boolean has(Step step) {
    return held.containsKey(Key.of(step));
  }

  synchronized boolean isAsking(Step step) {
    Held found = held.get(Key.of(step));
    return found != null && found.state == State.ASKED;
  }

  /** Whether the write was refused where others of its request were not. It says so only once. */
  synchronized boolean takeRefusal(Step step) {
    Held found = held.get(Key.of(step));
    return found != null && found.state == State.REFUSED && held.remove(found.key, found);
  }

  /** The write's intent if its grant still holds, after which it must be logged. */
  synchronized @Nullable Intent takeGranted(Step step, int[] candidates) {
    Held found = held.get(Key.of(step));
    if (found == null) {
      return null;
    }
    if (found.state != State.GRANTED
        || loop.nowNanos() - found.answeredAtNanos > LEASE.toNanos()
        || (step.kept() == null && Arrays.binarySearch(candidates, found.intent.server()) < 0)) {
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
    var refused = new ArrayList<Held>();
    for (Held each : asked) {
      Set<Long> obstacles = answers.obstacles(each.ticket);
      if (!obstacles.isEmpty()) {
        waits.held(each.intent.step().idHash(), obstacles);
      }
      each.answeredAtNanos = loop.nowNanos();
      each.state = answers.granted(each.ticket) ? State.GRANTED : State.REFUSED;
      if (each.state == State.REFUSED) {
        refused.add(each);
      }
    }
    tickets.cancel(refused.stream().map(each -> each.ticket).filter(answers::mayHoldRoom).toList());
    loads.cancel(refused.stream().map(each -> each.intent.charge()).toList());
    int granted = asked.size() - refused.size();
    if (granted == 0) {
      refused.forEach(each -> held.remove(each.key, each));
    } else if (!sweeping) {
      sweeping = true;
      loop.schedule(LEASE, this::sweep);
    }
    if (granted == 0 && asked.size() > 1) {
      windows.put(group, Math.max(LEAST_WINDOW, asked.size() / 2));
    } else if (2 * granted >= window(group)) {
      windows.put(group, Math.min(2 * window(group), MOST_WINDOW));
    }
  }

  /** One timer serves all grants, since each would wake the loop, and nearly all are taken. */
  private synchronized void sweep() {
    long stale = loop.nowNanos() - LEASE.toNanos();
    List<Held> answered = held.values().stream().filter(each -> each.state != State.ASKED).toList();
    giveUp(answered.stream().filter(each -> each.answeredAtNanos - stale <= 0).toList());
    sweeping = !answered.isEmpty();
    if (sweeping) {
      loop.schedule(LEASE.dividedBy(4), this::sweep);
    }
  }

  /** Gives back those that have not been taken. */
  private synchronized void giveUp(List<Held> some) {
    List<Held> unused =
        some.stream()
            .filter(each -> held.remove(each.key, each) && each.state != State.REFUSED)
            .toList();
    tickets.cancel(unused.stream().map(each -> each.ticket).toList());
    loads.cancel(unused.stream().map(each -> each.intent.charge()).toList());
  }
}
