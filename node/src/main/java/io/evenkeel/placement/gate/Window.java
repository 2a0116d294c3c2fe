package io.evenkeel.placement.gate;

import io.evenkeel.replication.Placer.Waiter;
import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Supplier;

/**
 * Limits the new listings that a leader has in flight to a part of what a server holds of their
 * index. A listing is in flight from its claim until the caps have had time to follow it.
 *
 * <p>Without that, a first load takes all the room that there is. Listings then go wherever they
 * still fit and not where the rule would put them, hundreds of words come to rest at their caps,
 * and nearly every listing has one of those. Thread-safe.
 */
public final class Window {
  private static final double PART = 0.04;

  /** So many listings may be in flight however small their index is. */
  private static final int LEAST = 12;

  /** The whole window, in the units of a listing's weight. */
  private static final int WHOLE = 1 << 20;

  /** A group that is slow to commit holds up the others for no longer. */
  private static final Duration LONGEST = Duration.ofMillis(500);

  /** Listings that weigh less than this together are not worth a timer. */
  private static final int SLIGHT = WHOLE / 256;

  private static final class Flight {
    final long position;
    int weight;

    Flight(long position) {
      this.position = position;
    }
  }

  private final Loop loop;
  private final Supplier<Duration> leastTrip;
  private final Supplier<Duration> trip;
  private final PriorityQueue<Waiter> waiters =
      new PriorityQueue<>(Comparator.comparing(Waiter::rank));
  private final Map<Integer, Deque<Flight>> byGroup = new HashMap<>();
  private int used;

  /** The part of about the last two windows that was given back. */
  private double refused;

  private boolean waking;

  /** Takes the time that new caps take at best, and the time that they take while some wait. */
  public Window(Loop loop, Supplier<Duration> leastTrip, Supplier<Duration> trip) {
    this.leastTrip = leastTrip;
    this.trip = trip;
    this.loop = loop;
  }

  /** The weight of a new listing, if a server has about so many of its index. */
  public static int weightAmong(float listings) {
    return (int) (WHOLE / Math.max(LEAST, PART * listings));
  }

  /** Whether a part may begin to take room. If not, the waiter is woken in its turn. */
  public synchronized boolean admits(Waiter waiter) {
    if (isOpen() && (waking || waiters.isEmpty())) {
      return true;
    }
    waiters.add(waiter);
    wakeNext();
    return false;
  }

  /** Waiting for half of it keeps log entries from getting ever smaller. */
  private boolean isOpen() {
    return used <= WHOLE / 2;
  }

  public synchronized boolean isFull() {
    return used >= WHOLE;
  }

  public synchronized void take(int weight) {
    used += weight;
  }

  /** A claim that was refused stays in flight too, since the next would fare no better at once. */
  public synchronized void giveBack(int weight) {
    refused += (1 - refused) * Math.min(1, weight / (2.0 * WHOLE));
    var flight = new Flight(0);
    flight.weight = weight;
    landOnceBanked(flight);
  }

  /** Notes that a listing which took that weight has been logged. */
  public synchronized void logged(int group, long position, int weight) {
    Deque<Flight> flights = byGroup.computeIfAbsent(group, _ -> new ArrayDeque<>());
    if (flights.isEmpty() || flights.getLast().position != position) {
      flights.add(new Flight(position));
    }
    Flight flight = flights.getLast();
    if (flight.weight < SLIGHT && flight.weight + weight >= SLIGHT) {
      loop.schedule(LONGEST, () -> land(flight));
    }
    flight.weight += weight;
    refused -= refused * weight / (2.0 * WHOLE);
  }

  /** Hears that the group's log is committed up to that position, or will never be. */
  public synchronized void committed(int group, long position) {
    Deque<Flight> flights = byGroup.get(group);
    while (flights != null && !flights.isEmpty() && flights.getFirst().position <= position) {
      landOnceBanked(flights.removeFirst());
    }
  }

  private void landOnceBanked(Flight flight) {
    if (flight.weight < SLIGHT) {
      land(flight);
    } else {
      // Refusals show that the caps trail.
      long banking =
          leastTrip.get().toNanos() + (long) (2 * refused * refused * trip.get().toNanos());
      loop.schedule(Duration.ofNanos(banking), () -> land(flight));
    }
  }

  private synchronized void land(Flight flight) {
    used -= flight.weight;
    flight.weight = 0;
    wakeNext();
  }

  /** One at a time, because only its try shows how much a waiter takes. */
  private void wakeNext() {
    while (!waking && isOpen() && !waiters.isEmpty()) {
      Waiter next = waiters.remove();
      if (!next.isOver()) {
        waking = true;
        var _ = next.wake().thenRun(this::tried);
      }
    }
  }

  private synchronized void tried() {
    waking = false;
    wakeNext();
  }
}
