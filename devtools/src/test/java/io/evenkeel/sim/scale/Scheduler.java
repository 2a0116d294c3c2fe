package io.evenkeel.sim.scale;

import io.evenkeel.runtime.Clock;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the account of the task that is running. A task's code runs all at once, when its thread
 * gets a core. Its <em>effects</em>, which are the messages and tasks that it hands on, wait until
 * the thread has had the CPU time that the task was charged.
 */
public final class Scheduler implements Clock {
  final SimWorld world;
  private final Map<Cost, Double> costs = new EnumMap<>(Cost.class);

  /** See {@link Settings#starved}. */
  int starved = 1;

  private final double stepNanos;

  /** Null between tasks. */
  private List<Runnable> effects;

  private double chargedNanos;
  private long stepsAtStart;
  private double slowness;

  Scheduler(SimWorld world, Map<Cost, Double> changed) {
    this.world = world;
    for (Cost cost : Cost.values()) {
      costs.put(cost, changed.getOrDefault(cost, cost.usual));
    }
    stepNanos = value(Cost.THOUSAND_STEPS);
  }

  double value(Cost cost) {
    return costs.get(cost);
  }

  public long nanos(Cost cost) {
    return (long) (1e3 * value(cost));
  }

  /** Charges the running task that many times the cost. */
  public void charge(Cost cost, double times) {
    chargedNanos += 1e3 * value(cost) * times;
  }

  /** Within a task, the time moves on by what the task has been charged. */
  @Override
  public long nowNanos() {
    return world.nowNanos() + (effects == null ? 0 : spentNanos());
  }

  private long spentNanos() {
    return (long) (slowness * (chargedNanos + stepNanos * (Steps.count - stepsAtStart)));
  }

  /** Returns the CPU time that the task takes on a core so slow, and collects its effects. */
  long run(Runnable task, double coreSlowness, List<Runnable> itsEffects) {
    effects = itsEffects;
    slowness = starved * coreSlowness;
    chargedNanos = 0;
    stepsAtStart = Steps.count;
    task.run();
    effects = null;
    return spentNanos();
  }

  boolean inTask() {
    return effects != null;
  }

  /** Has the effect once the running task is paid for, or now if there is none. */
  void afterTask(Runnable effect) {
    if (effects == null) {
      effect.run();
    } else {
      effects.add(effect);
    }
  }

  void after(long nanos, Runnable event) {
    world.after(Duration.ofNanos(nanos), event);
  }
}
