package io.evenkeel.runtime;

import java.util.ArrayList;
import java.util.List;

/**
 * A few brief tasks on one thread, which wake other threads only once the last has run. A thread
 * that was woken for the first would take that alone, and so would each thread after it: two
 * entries that were synced together would be reported, committed, applied and indexed apart.
 *
 * <p>No task of a burst may wait for another thread, since that one may have yet to be woken.
 */
public final class Burst implements AutoCloseable {
  /** A long burst still wakes them this often, so that they work beside it. */
  private static final long LONGEST_NANOS = 2_000_000;

  private static final ThreadLocal<Burst> OWN = ThreadLocal.withInitial(Burst::new);

  private final List<Runnable> held = new ArrayList<>();
  private long heldSinceNanos;
  private int depth;

  private Burst() {}

  /** Begins one on this thread, or joins the one that is under way. */
  public static Burst begin() {
    Burst burst = OWN.get();
    burst.depth++;
    return burst;
  }

  /** Runs the wake-up at the end of this thread's burst, or at once if there is none. */
  public static void wake(Runnable wakeUp) {
    Burst burst = OWN.get();
    if (burst.depth == 0) {
      wakeUp.run();
      return;
    }
    if (burst.held.isEmpty()) {
      burst.heldSinceNanos = System.nanoTime();
    }
    burst.held.add(wakeUp);
  }

  /** Ends one task of the burst. Wake-ups that those which are due set off come after them all. */
  @Override
  public void close() {
    try {
      while (!held.isEmpty()
          && (depth == 1 || System.nanoTime() - heldSinceNanos > LONGEST_NANOS)) {
        List<Runnable> due = List.copyOf(held);
        held.clear();
        due.forEach(Runnable::run);
      }
    } finally {
      depth--;
    }
  }
}
