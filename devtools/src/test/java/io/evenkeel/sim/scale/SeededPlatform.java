package io.evenkeel.sim.scale;

import io.evenkeel.runtime.Platform;
import java.util.SplittableRandom;

/** The clock, timers and chance of code that has no loop of its own. No simulated thread blocks. */
final class SeededPlatform extends PoolLoop implements Platform.Simulated {
  SeededPlatform(Scheduler scheduler, SplittableRandom random) {
    super(
        scheduler,
        new Pool(new Machine(scheduler, "", "", 1, random.split()), 1, Pool.USUAL),
        random);
  }

  @Override
  public void parkNanos(long nanos) {
    throw new AssertionError("no thread can block in the scale simulator");
  }

  @Override
  public void spawn(Runnable task) {
    throw new AssertionError("the scale simulator has no thread that may block");
  }
}
