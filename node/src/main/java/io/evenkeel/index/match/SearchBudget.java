package io.evenkeel.index.match;

import io.evenkeel.index.segment.TermField;
import io.evenkeel.runtime.ApiException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.apache.lucene.util.SmallFloat;
import org.jspecify.annotations.Nullable;

/**
 * Ends a search that nobody waits for, or that has had too much of its thread's CPU time. Reading
 * the clock is a system call, so it is read only after each millisecond or so of work, which most
 * searches never reach.
 */
public final class SearchBudget {
  private static final Duration LIMIT =
      Duration.ofMillis(Long.getLong("evenkeel.searchCpuMillis", 10_000));

  /**
   * The type of the error of a search that was to be brief. Its router sends it again as costly.
   */
  public static final String NOT_BRIEF = "search_is_costly_exception";

  /** The feature level from which routers do so. */
  public static final int BRIEF_LEVEL = 18;

  private static final long BRIEF_NANOS = Duration.ofMillis(20).toNanos();

  /** A search with less work than this is slow only while its code is cold. */
  private static final int BRIEF_LOOKS = 10;

  private static final int STEPS_BETWEEN_LOOKS = 20_000;
  private static final int TOKENS_PER_STEP = 8;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private int steps;
  private int looks;
  private long startedNanos;
  private @Nullable BooleanSupplier wanted;
  private boolean brief;

  /** Sets what the next searches are held to. With null, they are wanted to their end. */
  public void holdTo(@Nullable BooleanSupplier isWanted, boolean mustBeBrief) {
    wanted = isWanted;
    brief = mustBeBrief;
  }

  void restart() {
    steps = 0;
    looks = 0;
  }

  /** Notes that about so much work is to come, so that a search which is to be brief ends now. */
  public void expectNanos(long nanos) {
    if (brief && nanos > BRIEF_NANOS) {
      throw new ApiException(429, NOT_BRIEF, "the search is too long for a cheap search's thread");
    }
  }

  /** Throws unless the search may wait for others. */
  void expectToWait() {
    requireWanted();
    expectNanos(Long.MAX_VALUE);
  }

  private void requireWanted() {
    if (wanted != null && !wanted.getAsBoolean()) {
      throw unwanted();
    }
  }

  static ApiException unwanted() {
    return ApiException.unanswered("the search was given up");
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
    requireWanted();
    long now = THREADS.getCurrentThreadCpuTime();
    if (looks++ == 0) {
      startedNanos = now;
    } else if (now - startedNanos > LIMIT.toNanos()) {
      throw new ApiException(
          400,
          "search_too_costly_exception",
          "the search needs more than " + LIMIT.toMillis() + " ms of CPU time on one server");
    } else if (looks > BRIEF_LOOKS) {
      expectNanos(now - startedNanos);
    }
  }
}
