package io.evenkeel.index.match;

import io.evenkeel.index.segment.TermField;
import io.evenkeel.runtime.ApiException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import org.apache.lucene.util.SmallFloat;

/**
 * Ends a search that has had too much of its thread's CPU time. Reading the clock is a system call,
 * so it is read only after each millisecond or so of work, which most searches never reach.
 */
public final class SearchBudget {
  private static final Duration LIMIT =
      Duration.ofMillis(Long.getLong("evenkeel.searchCpuMillis", 10_000));

  private static final int STEPS_BETWEEN_LOOKS = 20_000;
  private static final int TOKENS_PER_STEP = 8;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private int steps;
  private long startedNanos = -1;

  void restart() {
    steps = 0;

    startedNanos = -1;
  }

  /** Notes some work. A step is about what one clause takes for one run. */
  public void spend(int moreSteps) {
    steps += moreSteps;
    if (steps >= STEPS_BETWEEN_LOOKS) {
      look();
    }
  }

  /** Notes that a text was read through, given its {@linkplain TermField#norm length}. */
  void spendOnText(int norm) {
    spend(SmallFloat.byte4ToInt((byte) norm) / TOKENS_PER_STEP);
  }

  private void look() {
    steps = 0;
    long now = THREADS.getCurrentThreadCpuTime();
    if (startedNanos < 0) {
      startedNanos = now;
    } else if (now - startedNanos > LIMIT.toNanos()) {
      throw new ApiException(
          400,
          "search_too_costly_exception",
          "the search needs more than " + LIMIT.toMillis() + " ms of CPU time on one server");
    }
  }
}
