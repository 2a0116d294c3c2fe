package io.evenkeel.sim.scale;

import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.random.RandomGenerator;

/**
 * Cores that its processes' threads share. As under Linux, a free core goes to the thread that has
 * had least of one, for a time slice at most. Its speed is its own, and now and then it stalls.
 */
final class Machine {
  final String name;
  final String zone;
  final Scheduler scheduler;
  final double slowness;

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
  private final double stallsPerGap;

  Machine(Scheduler scheduler, String name, String zone, int cores, RandomGenerator random) {
    this(scheduler, name, zone, cores, false, random);
  }

  Machine(
      Scheduler scheduler,
      String name,
      String zone,
      int cores,
      boolean slow,
      RandomGenerator random) {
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
    slowness =
        StrictMath.exp(scheduler.value(Cost.SPEED_SPREAD_PERCENT) / 100 * random.nextGaussian())
            * (slow ? scheduler.value(Cost.SLOW_MACHINE_TIMES) : 1)
            / (1 - scheduler.nanos(Cost.STOLEN) / 1e9);
    stallsPerGap = slow ? scheduler.value(Cost.SLOW_MACHINE_STALLS) : 1;
    while (tunnel.size() < scheduler.value(Cost.TUNNEL_THREADS)) {
      tunnel.add(new Pool(this, 1, Pool.USUAL));
    }
    stallLater();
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

  private void stallLater() {
    scheduler.after(
        (long) (random.nextExponential() * scheduler.nanos(Cost.STALL_GAP) / stallsPerGap),
        () -> {
          long nanos =
              (long) (random.nextExponential() * scheduler.nanos(Cost.STALL) * scheduler.starved);
          stalledUntilNanos = scheduler.nowNanos() + nanos;
          stallLater();
        });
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
