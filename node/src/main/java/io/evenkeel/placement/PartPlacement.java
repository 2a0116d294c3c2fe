package io.evenkeel.placement;

import io.evenkeel.placement.PlacedWrite.Unplaced;
import io.evenkeel.placement.bank.Allowance;
import io.evenkeel.placement.bank.Claim;
import io.evenkeel.placement.gate.GateProtocol;
import io.evenkeel.placement.gate.GateProtocol.Subject;
import io.evenkeel.placement.gate.Passes;
import io.evenkeel.placement.gate.Tickets;
import io.evenkeel.placement.gate.Tickets.Ticket;
import io.evenkeel.replication.Placer;
import io.evenkeel.replication.Placer.Step;
import io.evenkeel.replication.Placer.Waiter;
import io.evenkeel.runtime.Clock;
import io.evenkeel.store.Listing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where the writes of one part are to go, and the room that they have been granted. It lasts until
 * the end of the first try that finds it ready, and then gives back whatever was not logged.
 * Thread-safe.
 */
final class PartPlacement {
  /** A server forgets a grant long after this. */
  private static final long LEASE_NANOS = Duration.ofSeconds(4).toNanos();

  /** Enough for a group of three: see {@link #claim()}. */
  private static final int LEAST_RETRIES = 4;

  private static final class Entry {
    final Unplaced write;

    /** Null while no server has room for it, and once it is logged. */
    @Nullable PlacedWrite intent;

    @Nullable Ticket ticket;
    Passes.@Nullable Pass pass;

    /** The members that have refused it as a choice, and the room that they had. */
    final Map<Integer, Integer> refusedBy = new LinkedHashMap<>();

    GateProtocol.Purpose purpose;

    Entry(Unplaced write) {
      this.write = write;
      purpose =
          write.step().op().source() == null
              ? GateProtocol.Purpose.DELETE
              : write.step().kept() == null
                  ? GateProtocol.Purpose.CHOICE
                  : GateProtocol.Purpose.OTHER;
    }
  }

  private final Clock clock;
  private final Tickets tickets;
  private final Passes passes;
  private final Placing placing;
  private final long madeAtNanos;

  /** By id. */
  private final Map<String, Entry> entries = new LinkedHashMap<>();

  private @Nullable Waiter waiter;
  private boolean ready;
  private boolean used;
  private boolean logged;
  private boolean cutShort;

  PartPlacement(Clock clock, Tickets tickets, Passes passes, Placing placing) {
    this.passes = passes;
    this.clock = clock;
    this.tickets = tickets;
    this.placing = placing;
    madeAtNanos = clock.nowNanos();
  }

  /** Places the next write, and returns false if the window has no room for it. */
  synchronized boolean add(Unplaced write) {
    cutShort = !entries.isEmpty() && placing.isFullFor(write);
    if (!cutShort) {
      var entry = new Entry(write);
      entry.intent = place(entry);
      entries.put(write.step().op().id(), entry);
    }
    return !cutShort;
  }

  /** Adds a write that was not foreseen, such as an id's second, unless it would need room. */
  synchronized boolean addIfFree(Unplaced write) {
    String id = write.step().op().id();
    if (entries.containsKey(id) || placing.isFullFor(write)) {
      return false;
    }
    var entry = new Entry(write);
    entry.intent = place(entry);
    if (entry.intent == null || !entry.intent.claims().isEmpty()) {
      giveUp(List.of(entry));
      return false;
    }
    entries.put(id, entry);
    return true;
  }

  private @Nullable PlacedWrite place(Entry entry) {
    PlacedWrite untried =
        placing.place(entry.write, server -> !entry.refusedBy.containsKey(server));
    if (untried != null || entry.refusedBy.isEmpty() || entry.write.step().kept() != null) {
      return untried;
    }
    entry.purpose = GateProtocol.Purpose.OTHER;
    int most = Collections.max(entry.refusedBy.values());
    return placing.place(entry.write, server -> entry.refusedBy.getOrDefault(server, 0) == most);
  }

  /** Claims the room. It completes at once if none must be asked for, and never fails. */
  synchronized CompletableFuture<Void> claim() {
    // A new listing that is refused asks all other members, and then two that had some room.
    int retries =
        entries.values().stream()
            .mapToInt(entry -> entry.write.candidates().length + 1)
            .reduce(LEAST_RETRIES, Math::max);
    return claim(List.copyOf(entries.values()), retries).thenRun(this::claimed);
  }

  private CompletableFuture<Void> claim(List<Entry> some, int retries) {
    var asking = new ArrayList<Entry>();
    var asked = new ArrayList<Ticket>();
    for (Entry entry : some) {
      if (entry.intent != null
          && !entry.intent.claims().isEmpty()
          && !takesPass(entry, entry.intent)) {
        entry.ticket =
            tickets.issue(subjectOf(entry.write.step()), entry.intent.claims(), entry.purpose);
        asking.add(entry);
        asked.add(entry.ticket);
      }
    }
    return asked.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : tickets.ask(asked).thenCompose(answers -> answered(asking, answers, retries));
  }

  private synchronized void claimed() {
    ready = true;
    if (waiter != null) {
      var _ = waiter.wake();
    }
  }

  /** Whether the try can use it. If not, that is woken when it can. */
  synchronized boolean isReadyFor(Waiter trying) {
    waiter = trying;
    used = ready;
    return ready;
  }

  synchronized boolean isUsed() {
    return used;
  }

  /** Gives all back, unless a try has come for it, and says whether it did. */
  synchronized boolean abandon() {
    if (!used) {
      giveUp(entries.values());
    }
    return !used;
  }

  /** A part that would have to ask anyway leaves the passes to others. */
  private boolean takesPass(Entry entry, PlacedWrite intent) {
    Claim claim = intent.claims().get(intent.server());
    if (claim != null
        && intent.claims().size() == 1
        && entries.size() <= Allowance.MOST
        && !cutShort) {
      long generation = intent.step().ownerOn(intent.server()).generation();
      entry.pass = passes.issue(intent.server(), claim, entry.write.group(), generation);
    }
    return entry.pass != null;
  }

  private synchronized CompletableFuture<Void> answered(
      List<Entry> asking, Tickets.Answers answers, int retries) {
    var refused = new ArrayList<Entry>();
    for (Entry entry : asking) {
      Ticket ticket = Objects.requireNonNull(entry.ticket);
      if (!answers.granted(ticket)) {
        entry.ticket = answers.mayHoldRoom(ticket) ? ticket : null;
        entry.refusedBy.put(Objects.requireNonNull(entry.intent).server(), answers.room(ticket));
        refused.add(entry);
        // Near-copies all want the same last room, so none should leave it to another.
        if (answers.room(ticket) > 0 && placing.isInBurst(entry.write)) {
          entry.purpose = GateProtocol.Purpose.OTHER;
        }
      }
    }
    giveUp(refused);
    refused.forEach(entry -> entry.intent = retries > 0 ? place(entry) : null);
    return claim(refused, retries - 1);
  }

  private static Subject subjectOf(Step step) {
    Listing before = step.before();
    return new Subject(
        step.op().indexId(), step.idHash(), before == null ? -1 : before.seqNo(), false);
  }

  /** Whether it has that write, over that version and owner of its listing. */
  synchronized boolean covers(Step step) {
    Entry entry = entries.get(step.op().id());
    boolean same =
        entry != null
            && Arrays.equals(step.op().words(), entry.write.step().op().words())
            && Arrays.equals(step.op().source(), entry.write.step().op().source())
            && subjectOf(step).equals(subjectOf(entry.write.step()))
            && Objects.equals(step.kept(), entry.write.step().kept())
            && step.leavesIn() <= entry.write.step().leavesIn()
            && clock.nowNanos() - madeAtNanos < LEASE_NANOS;
    cutShort |= !same;
    return same;
  }

  /** The intent of a write that it covers, which must then be logged, or null if it has no room. */
  synchronized @Nullable PlacedWrite take(Placer.Write write) {
    Step step = write.step();
    Entry entry = Objects.requireNonNull(entries.get(step.op().id()));
    PlacedWrite intent = entry.intent;
    if (intent == null
        || (step.kept() == null && Arrays.binarySearch(write.candidates(), intent.server()) < 0)) {
      return null;
    }
    entries.remove(step.op().id());
    logged = true;
    if (entry.pass != null) {
      passes.logged(entry.pass, write.position());
    }
    return intent;
  }

  /**
   * Gives back what was not taken. If that is all, the part waits for what stopped it.
   *
   * @return the writes that wait
   */
  synchronized List<Unplaced> end() {
    giveUp(entries.values());
    if (logged || waiter == null || waiter.isOver()) {
      return List.of();
    }
    List<Unplaced> writes = entries.values().stream().map(entry -> entry.write).toList();
    placing.park(writes, cutShort, waiter);
    return writes;
  }

  private void giveUp(Collection<Entry> some) {
    if (!some.isEmpty()) {
      tickets.cancel(some.stream().flatMap(entry -> Stream.ofNullable(entry.ticket)).toList());
      placing.withdraw(some.stream().flatMap(entry -> Stream.ofNullable(entry.intent)).toList());
      for (Entry entry : some) {
        if (entry.pass != null) {
          passes.cancel(entry.pass);
        }
        entry.pass = null;
        entry.ticket = null;
        entry.intent = null;
      }
    }
  }
}
