package io.evenkeel.sim.scale;

import java.util.function.Supplier;

/** How many bytecode instructions the product has run under a {@link MeteringLoader}. */
public final class Steps {
  @SuppressWarnings("NonFinalStaticField") // Metered code adds to it, on the simulator's thread.
  public static long count;

  private Steps() {}

  /** Runs the work of a stand-in, whose cost is in the table instead. */
  public static <T> T uncounted(Supplier<T> work) {
    long before = count;
    T result = work.get();
    count = before;
    return result;
  }
}
