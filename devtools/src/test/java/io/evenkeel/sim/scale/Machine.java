package io.evenkeel.sim.scale;

import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/**
 * Cores that its processes' threads share. As under Linux, a free core goes to the thread that has
 * had least of one, for a time slice at most. Its speed is its own. Now and then it stalls, or has
 * a slow spell.
 */
final class Machine {
  enum Kind {
    USUAL,
    SLOW,
    NEXT_SLOWEST
  }

  final String name;
  final String zone;
  final Scheduler scheduler;

  /** Every packet to or from another machine passes through one of these threads. */
  final List<Pool> tunnel = new ArrayList<>();

  boolean cutOff;

  private final RandomGenerator random;
  private final List<Pool.Worker> waiting = new ArrayList<>();
  private final int cores;
  private int freeCores;
  private long busyNanos;
  private long stalledUntilNanos;
  private long fairNanos;
  private final double usualSlowness;
  private long spellUntilNanos;

  Machine(Scheduler scheduler, String name, String zone, int cores, RandomGenerator random) {
    this(scheduler, name, zone, cores, Kind.USUAL, random);
  }

  Machine(
      Scheduler scheduler, String name, String zone, int cores, Kind kind, RandomGenerator random) {
    this.scheduler = scheduler;
    this.name = name;
    this.zone = zone;
    this.cores = cores;
    this.random = random;
    // No thread runs while the cluster is still being put together.
    scheduler.after(
        0,
        () -> {
          freeCores = cores;
          fillCores();
        });
    double times =
        switch (kind) {
          case USUAL -> spread(Cost.SPEED_SPREAD_PERCENT);
          case SLOW -> scheduler.value(Cost.SLOW_MACHINE_TIMES);
          case NEXT_SLOWEST -> scheduler.value(Cost.NEXT_SLOWEST_TIMES);
        };
    usualSlowness = times / (1 - scheduler.nanos(Cost.STOLEN) / 1e9);
    while (tunnel.size() < scheduler.value(Cost.TUNNEL_THREADS)) {
      tunnel.add(new Pool(this, 1, Pool.USUAL));
    }
    double stalls =
        kind == Kind.SLOW
            ? scheduler.value(Cost.SLOW_MACHINE_STALLS)
            : spread(Cost.STALL_SPREAD_PERCENT);
    recur(Cost.STALL, scheduler.nanos(Cost.STALL_GAP) / stalls, this::stall);
    recur(Cost.PAUSE, (double) scheduler.nanos(Cost.PAUSE_GAP), this::stall);
    recur(
        Cost.SPELL,
        (double) scheduler.nanos(Cost.SPELL_GAP),
        nanos -> spellUntilNanos = scheduler.nowNanos() + nanos);
  }

  private double spread(Cost percent) {
    return StrictMath.exp(scheduler.value(percent) / 100 * random.nextGaussian());
  }

  /** How many times as long as on a usual machine a task takes that begins now. */
  double slowness() {
    boolean inSpell = scheduler.nowNanos() < spellUntilNanos;
    return usualSlowness * (inSpell ? scheduler.value(Cost.SPELL_TIMES) : 1);
  }

  Pool tunnelTo(Machine other) {
    return tunnel.get(Math.floorMod(other.name.hashCode(), tunnel.size()));
  }

  long tunnelNanos() {
    return tunnel.stream().mapToLong(thread -> thread.busyNanos).sum();
  }

  /** A meter of the part of the cores' time that has been idle since it was last read. */
  DoubleSupplier idlePart() {
    return new DoubleSupplier() {
      private long readNanos = scheduler.nowNanos();
      private long busyThenNanos = busyNanos;

      @Override
      public double getAsDouble() {
        double all = Math.max(1, cores * (scheduler.nowNanos() - readNanos));
        double busy = busyNanos - busyThenNanos;
        readNanos = scheduler.nowNanos();
        busyThenNanos = busyNanos;
        return Math.max(0, 1 - busy / all);
      }
    };
  }

  /** Begins something of that mean length at random moments, unless the length is 0. */
  private void recur(Cost length, double gapNanos, LongConsumer begin) {
    if (scheduler.nanos(length) > 0) {
      scheduler.after(
          (long) (random.nextExponential() * gapNanos),
          () -> {
            begin.accept((long) (random.nextExponential() * scheduler.nanos(length)));
            recur(length, gapNanos, begin);
          });
    }
  }

  private void stall(long nanos) {
    stalledUntilNanos =
        Math.max(stalledUntilNanos, scheduler.nowNanos() + nanos * scheduler.starved);
  }

  /** A thread that has slept goes ahead of busy ones, but has saved up no more than one slice. */
  void wake(Pool.Worker thread) {
    thread.fairNanos = Math.max(thread.fairNanos, fairNanos - scheduler.nanos(Cost.TIME_SLICE));
    waiting.add(thread);
    fillCores();
  }

  private void fillCores() {
    while (freeCores > 0 && !waiting.isEmpty()) {
      int next = 0;
      for (int i = 1; i < waiting.size(); i++) {
        next = waiting.get(i).fairNanos < waiting.get(next).fairNanos ? i : next;
      }
      Pool.Worker thread = waiting.remove(next);
      freeCores--;
      fairNanos = Math.max(fairNanos, thread.fairNanos);
      long sliceNanos = thread.beginSlice(scheduler.nanos(Cost.TIME_SLICE));
      busyNanos += sliceNanos;
      scheduler.after(sliceNanos, () -> endSlice(thread));
    }
  }

  private void endSlice(Pool.Worker thread) {
    if (scheduler.nowNanos() < stalledUntilNanos) {
      scheduler.after(stalledUntilNanos - scheduler.nowNanos(), () -> endSlice(thread));
      return;
    }
    // No thread starts until all of this one's effects are queued.
    int free = freeCores;
    freeCores = 0;
    if (thread.endSlice()) {
      waiting.add(thread);
    }
    freeCores = free + 1;
    fillCores();
  }
}
