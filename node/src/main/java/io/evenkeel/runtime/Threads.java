package io.evenkeel.runtime;

import java.util.concurrent.Executor;
import java.util.function.DoubleSupplier;

/** Starts a node's threads, and ends them. A simulator hands in its own. */
public interface Threads extends AutoCloseable {
  Loop loop(String name);

  /** Runs tasks in order of arrival, on up to that many threads. */
  Executor pool(String name, int most);

  /** As {@link #pool}, but its threads {@linkplain Background give way} when cores are short. */
  Executor backgroundPool(String name, int most);

  /** How many cores the node may use. */
  int cores();

  /** A new meter of how much of the machine has been idle since it was last read, or NaN. */
  default DoubleSupplier idlePart() {
    return () -> Double.NaN;
  }

  /** A new set, for a part that must end its threads at a moment of its own choosing. */
  Threads separate();

  /** Ends the threads, the newest first. Tasks that are due still run. */
  @Override
  void close();
}
