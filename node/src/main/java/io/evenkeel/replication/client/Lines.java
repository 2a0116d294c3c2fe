package io.evenkeel.replication.client;

import static java.util.Objects.requireNonNull;

import io.evenkeel.replication.ClientMessage.Booking;
import io.evenkeel.replication.Reservation;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.runtime.Arrived;
import io.evenkeel.runtime.Loop;
import io.evenkeel.store.ListingId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A router's half of the lines for ids: see {@link Reservation}. A request that reads the listing
 * waits for the earlier ones, and the later ones wait for it. Those that do not read are left to
 * {@link Turns}, which keeps their order and lets them share a commit. The leader is told of all,
 * and has other routers' writes wait. Confined to the loop.
 */
final class Lines {
  private static final class Ticket {
    Reservation reservation;
    final long number;
    final boolean reads;

    /** Null unless it waits. */
    @Nullable CompletableFuture<Boolean> called;

    Ticket(Reservation reservation, long number, boolean reads) {
      this.reservation = reservation;
      this.number = number;
      this.reads = reads;
    }
  }

  /** The families of some tickets, as far as they hold up another. */
  private static final class Families {
    private boolean any;
    private long only;

    void add(long family) {
      only = !any || only == family ? family : Reservation.ALONE;
      any = true;
    }

    boolean holdUp(long family) {
      return any && !Reservation.mayPass(family, only);
    }

    boolean holdUpAll() {
      return any && only == Reservation.ALONE;
    }
  }

  private static final Comparator<Ticket> BY_ARRIVAL =
      Comparator.<Ticket, Reservation>comparing(
              ticket -> ticket.reservation,
              (one, other) -> Long.signum(one.cameNanos() - other.cameNanos()))
          .thenComparingLong(ticket -> ticket.number);

  private static final class Line {
    final Map<Arrived, Ticket> byRequest = new HashMap<>();
    final TreeSet<Ticket> inOrder = new TreeSet<>(BY_ARRIVAL);
    int readers;
    int waiting;
  }

  private final Loop loop;
  private final Turns turns;
  private final ContestedIds contested;
  private final Consumer<Booking> leaders;
  private final Map<ListingId, Line> byId = new HashMap<>();
  private long nextNumber;

  Lines(Loop loop, Turns turns, ContestedIds contested, Consumer<Booking> leaders) {
    this.loop = loop;
    this.turns = turns;
    this.contested = contested;
    this.leaders = leaders;
  }

  /**
   * Completes when the request may read those of the listings that it reads. It stays in line until
   * it leaves.
   */
  CompletableFuture<?> enter(List<Reservation> reservations) {
    var calls = new ArrayList<CompletableFuture<?>>();
    for (Reservation reservation : reservations) {
      if (reservation.family() == Reservation.PLAIN) {
        var _ = place(reservation, false);
      } else {
        calls.add(enterToRead(reservation));
      }
    }
    var turn = CompletableFuture.allOf(calls.toArray(CompletableFuture[]::new));
    return calls.isEmpty() || reservations.size() == 1
        ? turn
        : turn.thenRun(() -> limitTurn(reservations));
  }

  /** A bulk that waits for one group must not hold up its ids in the others. */
  private void limitTurn(List<Reservation> reservations) {
    List<Ticket> tickets = reservations.stream().map(this::find).filter(Objects::nonNull).toList();
    loop.schedule(
        Duration.ofNanos(Timing.LONGEST_TURN),
        () ->
            tickets.stream()
                .filter(ticket -> ticket.equals(find(ticket.reservation)))
                .toList()
                .forEach(ticket -> leave(ticket.reservation)));
  }

  private CompletableFuture<?> enterToRead(Reservation reservation) {
    contested.note(reservation.indexId(), reservation.id());
    CompletableFuture<?> called = enter(reservation, true);
    // A write that went at once stands in no line, and may be about to change the listing.
    return inTime(
        reservation,
        reservation.family() == Reservation.ALONE
            ? called.thenCompose(_ -> turns.afterLast(reservation.listing()))
            : called);
  }

  /**
   * Sends one call's writes to a group, once the earlier requests that read their ids are done.
   *
   * @param sender its future completes once they all have their results
   */
  void send(List<WriteOp> ops, Supplier<CompletableFuture<?>> sender) {
    boolean passable = ops.size() == 1 && mayBePassed(ops.getFirst());
    List<Reservation> own =
        byId.isEmpty() && !passable
            ? List.of()
            : ops.stream()
                .filter(op -> Reservation.isNeededBy(op) && (passable || hasLine(op)))
                .map(Reservation::of)
                .filter(each -> !hasRead(each))
                .distinct()
                .toList();
    if (own.isEmpty()) {
      var _ = sender.get();
      return;
    }
    var _ =
        CompletableFuture.allOf(
                own.stream()
                    .map(each -> inTime(each, enter(each, false)))
                    .toArray(CompletableFuture[]::new))
            .thenCompose(_ -> sender.get())
            .thenRun(() -> own.forEach(this::leave));
  }

  /** A feed with external versions is never late, so it starts no line. */
  private boolean mayBePassed(WriteOp op) {
    WriteOp.Arrival request = op.arrival();
    return request != null
        && request.yields()
        && turns.isTaken(new ListingId(op.indexId(), op.id()));
  }

  private boolean hasLine(WriteOp op) {
    return byId.containsKey(new ListingId(op.indexId(), op.id()));
  }

  void leave(Reservation reservation) {
    loop.requireInLoop();
    Line line = byId.get(reservation.listing());
    Ticket ticket = line == null ? null : line.byRequest.remove(reservation.request());
    if (line == null || ticket == null) {
      return;
    }
    line.inOrder.remove(ticket);
    line.readers -= ticket.reads ? 1 : 0;
    leaders.accept(new Booking(ticket.reservation, true));
    if (line.inOrder.isEmpty()) {
      byId.remove(reservation.listing());
    }
    call(line, ticket);
    callNext(line);
  }

  private Line place(Reservation reservation, boolean reads) {
    loop.requireInLoop();
    Line line = byId.computeIfAbsent(reservation.listing(), _ -> new Line());
    Ticket ticket = line.byRequest.get(reservation.request());
    if (ticket == null || !ticket.reservation.equals(reservation)) {
      leaders.accept(new Booking(reservation, false));
    }
    if (ticket == null) {
      ticket = new Ticket(reservation, nextNumber++, reads);
      line.byRequest.put(reservation.request(), ticket);
      line.inOrder.add(ticket);
      line.readers += reads ? 1 : 0;
    }
    ticket.reservation = reservation;
    return line;
  }

  private CompletableFuture<?> enter(Reservation reservation, boolean reads) {
    Line line = place(reservation, reads);
    if (line.readers == 0) {
      return CompletableFuture.completedFuture(true);
    }
    Ticket ticket = requireNonNull(line.byRequest.get(reservation.request()));
    CompletableFuture<Boolean> called = ticket.called;
    if (called == null) {
      called = new CompletableFuture<>();
      ticket.called = called;
      line.waiting++;
    }
    callNext(line);
    return called;
  }

  /** Such a request has had its turn already. */
  private boolean hasRead(Reservation reservation) {
    Ticket ticket = find(reservation);
    return ticket != null && ticket.reads;
  }

  private @Nullable Ticket find(Reservation reservation) {
    Line line = byId.get(reservation.listing());
    return line == null ? null : line.byRequest.get(reservation.request());
  }

  private static void callNext(Line line) {
    var all = new Families();
    var readers = new Families();
    var free = new ArrayList<Ticket>();
    for (Ticket ticket : line.inOrder) {
      if (free.size() == line.waiting || readers.holdUpAll()) {
        break;
      }
      long family = ticket.reservation.family();
      if (ticket.called != null && !(ticket.reads ? all : readers).holdUp(family)) {
        free.add(ticket);
      }
      all.add(family);
      if (ticket.reads) {
        readers.add(family);
      }
    }
    free.forEach(ticket -> call(line, ticket));
  }

  private static void call(Line line, Ticket ticket) {
    CompletableFuture<Boolean> called = ticket.called;
    if (called != null) {
      ticket.called = null;
      line.waiting--;
      called.complete(true);
    }
  }

  private CompletableFuture<?> inTime(Reservation reservation, CompletableFuture<?> called) {
    return turns.within(Math.max(0, patienceOf(reservation)), called);
  }

  /** An id with more updates than it can take must not slow every bulk that names it. */
  private long patienceOf(Reservation reservation) {
    long now = loop.nowNanos();
    long age = now - reservation.cameNanos();
    if (reservation.family() != Reservation.PLAIN) {
      return Timing.LONGEST_IN_LINE - age;
    }
    Ticket first = requireNonNull(byId.get(reservation.listing())).inOrder.first();
    return now - first.reservation.cameNanos() > Timing.BACKED_UP ? 0 : Timing.BACKED_UP - age;
  }
}
