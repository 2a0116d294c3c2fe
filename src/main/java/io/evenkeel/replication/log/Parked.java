package io.evenkeel.replication.log;

import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.Loop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The parts whose first write the placer has told to wait. They stay at the leader and are tried
 * again the moment that there may be room, which is far sooner than their routers could.
 */
final class Parked {

  /** One attempt at one part. */
  interface Waiter {
    /** Whether its request has many writes. Small requests are tried first. */
    boolean bulk();

    /** Returns false if it must still wait. */
    boolean tryAgain();

    void giveUp();
  }

  private record Entry(Waiter waiter, long sinceNanos) {}

  private final Loop loop;
  private final List<Entry> entries = new ArrayList<>();

  /** Whether there are parts, and no retry is on its way to the loop. */
  private final AtomicBoolean wakeable = new AtomicBoolean();

  Parked(Loop loop) {
    this.loop = loop;
  }

  /** Call it on the loop before a part is tried, so that a wake during the try is not lost. */
  void listen() {
    wakeable.set(true);
  }

  void add(Waiter waiter) {
    entries.add(new Entry(waiter, loop.nowNanos()));
  }

  /** Tries parts again. Any thread may call it. */
  void wake() {
    if (wakeable.compareAndSet(true, false)) {
      loop.execute(this::retry);
    }
  }

  /** Call it at each tick too, to notice overdue parts and whatever else has changed for them. */
  void retry() {
    if (entries.isEmpty()) {
      return;
    }
    listen();
    entries.sort(Comparator.comparing(entry -> entry.waiter.bulk()));
    entries.removeIf(this::ends);
  }

  private boolean ends(Entry entry) {
    if (entry.waiter.tryAgain()) {
      return true;
    }
    boolean overdue = loop.nowNanos() - entry.sinceNanos >= Timing.LONGEST_PARKING;
    if (overdue) {
      entry.waiter.giveUp();
    }
    return overdue;
  }
}
