package io.evenkeel.placement;

import io.evenkeel.placement.gate.Protocol.Subject;
import io.evenkeel.placement.gate.Tickets;
import io.evenkeel.placement.gate.Tickets.Ticket;
import io.evenkeel.placement.rule.Loads;
import io.evenkeel.replication.Placer.Step;
import io.evenkeel.replication.Placer.Waiter;
import io.evenkeel.runtime.Loop;
import io.evenkeel.store.Listing;
import io.evenkeel.store.Owner;
import java.nio.LongBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The writes for which a leader is claiming room, or has been granted it. Thread-safe. */
final class Intents {
  /** A grant that its write has not come back for by then is given up. */
  private static final Duration LEASE = Duration.ofSeconds(1);

  /**
   * A new listing that is refused asks so many other members, before its part goes on without it.
   */
  private static final int OTHER_MEMBERS = 2;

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

    @Override
    public int hashCode() {
      return subject.hashCode(); // The words are too many to hash at each try.
    }
  }

  /** Some writes of one part, which is woken once all have their answers. */
  private static final class Batch {
    Waiter waiter;
    boolean anyGranted;

    Batch(Waiter waiter) {
      this.waiter = waiter;
    }
  }

  private static final class Held {
    final Key key;
    final Intent intent;
    final Ticket ticket;
    final Batch batch;
    boolean granted;
    long answeredAtNanos;

    Held(Intent intent, Batch batch, Tickets tickets) {
      this.batch = batch;
      this.intent = intent;
      key = Key.of(intent.step());
      ticket = tickets.issue(key.subject, intent.claims());
    }
  }

  private final Loop loop;
  private final Tickets tickets;
  private final Loads loads;
  private final Waits waits;
  private final Placing placing;
  private final Map<Key, Held> held = new LinkedHashMap<>();

  private boolean sweeping;

  Intents(Loop loop, Tickets tickets, Loads loads, Waits waits, Placing placing) {
    this.placing = placing;
    this.loop = loop;
    this.tickets = tickets;
    this.loads = loads;
    this.waits = waits;
  }

  synchronized boolean has(Step step) {
    return held.containsKey(Key.of(step));
  }

  /** Whether the write's claims have yet to be answered. If so, the answer wakes the waiter. */
  synchronized boolean awaitsAnswer(Step step, Waiter waiter) {
    Held found = held.get(Key.of(step));
    if (found == null || found.granted) {
      return false;
    }
    found.batch.waiter = waiter;
    return true;
  }

  /** The write's intent if its grant still holds, after which it must be logged. */
  synchronized @Nullable Intent takeGranted(Step step, int[] candidates) {
    Held found = held.get(Key.of(step));
    if (found == null) {
      return null;
    }
    if (!found.granted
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
  synchronized void ask(List<Intent> intents, Waiter waiter) {
    ask(intents, new Batch(waiter), OTHER_MEMBERS);
  }

  private void ask(List<Intent> intents, Batch batch, int retries) {
    List<Held> asked = intents.stream().map(intent -> new Held(intent, batch, tickets)).toList();
    asked.forEach(each -> held.put(each.key, each));
    var _ =
        tickets
            .ask(asked.stream().map(each -> each.ticket).toList())
            .thenAccept(answers -> answered(asked, answers, batch, retries));
  }

  private synchronized void answered(
      List<Held> asked, Tickets.Answers answers, Batch batch, int retries) {
    var refused = new ArrayList<Held>();
    for (Held each : asked) {
      each.answeredAtNanos = loop.nowNanos();
      each.granted = answers.granted(each.ticket);
      batch.anyGranted |= each.granted;
      if (!each.granted && held.remove(each.key, each)) {
        refused.add(each);
      }
    }
    tickets.cancel(refused.stream().map(each -> each.ticket).filter(answers::mayHoldRoom).toList());
    loads.cancel(refused.stream().map(each -> each.intent.charge()).toList());
    if (!sweeping) {
      sweeping = true;
      loop.schedule(LEASE, this::sweep);
    }
    var elsewhere = new ArrayList<Intent>();
    for (Held each : retries == 0 ? List.<Held>of() : refused) {
      Intent next = placing.place(each.intent.write());
      if (next != null) {
        elsewhere.add(next);
      }
    }
    if (!elsewhere.isEmpty()) {
      ask(elsewhere, batch, retries - 1);
    } else if (batch.anyGranted) {
      var _ = batch.waiter.wake();
    } else {
      placing.refused(batch.waiter);
    }
  }

  /** One timer serves all grants, since each would wake the loop, and nearly all are taken. */
  private synchronized void sweep() {
    long stale = loop.nowNanos() - LEASE.toNanos();
    List<Held> answered = held.values().stream().filter(each -> each.granted).toList();
    giveUp(answered.stream().filter(each -> each.answeredAtNanos - stale <= 0).toList());
    sweeping = !answered.isEmpty();
    if (sweeping) {
      loop.schedule(LEASE.dividedBy(4), this::sweep);
    }
  }

  /** Gives back those that have not been taken. */
  private synchronized void giveUp(List<Held> some) {
    List<Held> unused = some.stream().filter(each -> held.remove(each.key, each)).toList();
    tickets.cancel(unused.stream().map(each -> each.ticket).toList());
    loads.cancel(unused.stream().map(each -> each.intent.charge()).toList());
  }
}
