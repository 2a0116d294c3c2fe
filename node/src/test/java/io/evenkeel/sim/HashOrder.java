package io.evenkeel.sim;

import com.carrotsearch.hppc.HashContainers;
import java.lang.reflect.Field;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * HPPC orders each new set or map by a counter that the whole process shares. Left alone, it makes
 * a run depend on all that the process did before.
 */
public final class HashOrder {
  private static final AtomicInteger COUNTER = counter();

  private HashOrder() {}

  /** From now on, sets the counter from that world's time after every event. */
  public static void follow(SimWorld world) {
    Runnable reset = () -> COUNTER.set(Long.hashCode(world.nowNanos()));
    reset.run();
    world.invariant(reset);
  }

  private static AtomicInteger counter() {
    try {
      Field field = HashContainers.class.getDeclaredField("ITERATION_SEED");
      field.setAccessible(true);
      return (AtomicInteger) field.get(null);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
