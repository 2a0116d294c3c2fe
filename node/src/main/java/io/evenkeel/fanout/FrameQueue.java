package io.evenkeel.fanout;

import io.evenkeel.fanout.RecentAnswers.Answered;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Repeat;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A server's frames in one lane, and the threads that answer them. Each frame wakes one thread to
 * open it. A thread that is awake takes pieces of the oldest open frame, and others are woken only
 * for a frame that is long enough to repay that. No thread waits for another. Thread-safe.
 */
final class FrameQueue {
  /** Routers admit only what the servers have time for, so this takes threads that are stuck. */
  static final long MOST_BYTES = 32 << 20;

  /** About what a frame holds besides its plans. */
  private static final int FRAME_BYTES = 2 << 10;

  /** The least work for which a thread that is awake joins others. */
  private static final long WORTH_JOINING_NANOS = 250_000;

  /** The least for which one is woken. That and its cold caches cost about a fifth of this. */
  static final long WORTH_WAKING_NANOS = 1_500_000;

  /** The same where cores are short, so that the thread will take one from other work. */
  static final long WORTH_A_BUSY_CORE_NANOS = 8_000_000;

  /** Cores are short on a machine that is idle for less than this part of its time. */
  private static final double BARELY_IDLE = 0.2;

  /** How many plans it takes for the usual time of one to follow a change. */
  private static final double PLANS_REMEMBERED = 256;

  private final Executor threads;
  private final CapacityMeter meter;
  private final DoubleSupplier idlePart;
  private final AtomicLong bytes = new AtomicLong();

  /** The oldest first. */
  private final List<FrameRun> open = new ArrayList<>();

  /** Threads that were woken to help, and have yet to begin. */
  private int called;

  /** That of the last view to be opened. */
  volatile CoverCost coverCost = CoverCost.USUAL;

  private double recentPlans;
  private double recentNanos;

  FrameQueue(Executor threads, CapacityMeter meter, DoubleSupplier idlePart) {
    this.threads = threads;
    this.meter = meter;
    this.idlePart = idlePart;
  }

  static ApiException full() {
    return ApiException.overloaded("the servers' queues of searches are full; try again");
  }

  boolean isFull() {
    return bytes.get() >= MOST_BYTES;
  }

  /** The part of the machine's cores that has lately been idle, or NaN if that is unknown. */
  double idlePart() {
    return idlePart.getAsDouble();
  }

  /**
   * Has a thread open the frame. A null answer is a refusal. Each search counts as that {@code
   * work}.
   */
  CompletableFuture<@Nullable Answered> add(
      Frame frame, double work, Supplier<CompletableFuture<@Nullable Answered>> opening) {
    long size = FRAME_BYTES + (long) frame.content().length();
    bytes.addAndGet(size);
    return onThread(
            () -> {
              bytes.addAndGet(-size);
              return opening.get();
            })
        .whenComplete((result, _) -> meter.answered(result == null ? 0 : work * frame.searches()));
  }

  /** Gives a thread that task, from which {@link FrameRun}s may be begun. */
  <T extends @Nullable Object> CompletableFuture<T> onThread(Supplier<CompletableFuture<T>> task) {
    var begun = new CompletableFuture<CompletableFuture<T>>();
    CompletableFuture<T> result = begun.thenCompose(ended -> ended);
    wake(() -> begun.completeAsync(task, Runnable::run));
    return result;
  }

  private void wake(Runnable first) {
    meter.queued();
    threads.execute(new Repeat(new Shift(first)));
  }

  /** Call it on one of the queue's threads, which will see to it that the run is answered. */
  synchronized void begin(FrameRun run) {
    meter.runBegan();
    open.add(run);
  }

  /** Notes that the last thread has left a run. */
  void runEnded() {
    meter.runEnded();
  }

  /** The CPU time that a plan has lately taken, or 0 before the first. */
  synchronized double usualPlanNanos() {
    return recentPlans == 0 ? 0 : recentNanos / recentPlans;
  }

  synchronized void notePlans(int plans, long cpuNanos) {
    double kept = PLANS_REMEMBERED / (PLANS_REMEMBERED + plans);
    recentPlans = kept * recentPlans + plans;
    recentNanos = kept * recentNanos + cpuNanos;
  }

  /** Wakes threads for a run that has that many, and that much work in so many pieces to begin. */
  void callHelp(int working, int pieces, double leftNanos) {
    if (leftNanos < (working + 1) * WORTH_WAKING_NANOS) {
      return;
    }
    long each = idlePart() < BARELY_IDLE ? WORTH_A_BUSY_CORE_NANOS : WORTH_WAKING_NANOS;
    int wanted = (int) Math.min(pieces, leftNanos / each - working);
    while (wanted > 0 && mayCall(wanted)) {
      wake(this::calledBegan);
    }
  }

  private synchronized boolean mayCall(int wanted) {
    boolean may = called < wanted && meter.idleThreads() > 0;
    called += may ? 1 : 0;
    return may;
  }

  private synchronized void calledBegan() {
    called--;
  }

  /**
   * While threads are idle, a frame that has none comes first. The older ones have called for the
   * help that they need, and a slow plan of theirs would hold it up for no reason.
   */
  private synchronized FrameRun.@Nullable Part nextPart() {
    open.removeIf(FrameRun::isAllTaken);
    FrameRun.Part part = meter.idleThreads() > 0 ? joinOldest(Long.MAX_VALUE) : null;
    return part != null ? part : joinOldest(WORTH_JOINING_NANOS);
  }

  private FrameRun.@Nullable Part joinOldest(long leastNanos) {
    for (FrameRun run : open) {
      FrameRun.Part part = run.join(leastNanos);
      if (part != null) {
        return part;
      }
    }
    return null;
  }

  /** One thread's time from a wake-up until it finds nothing to do. */
  private final class Shift implements BooleanSupplier {
    private @Nullable Runnable first;
    private FrameRun.@Nullable Part part;

    Shift(Runnable first) {
      this.first = first;
    }

    @Override
    public boolean getAsBoolean() {
      if (first != null) {
        first.run();
        first = null;
      } else if (part != null) {
        part = part.step() ? part : null;
      } else if ((part = nextPart()) == null) {
        meter.ended();
        return false;
      }
      return true;
    }
  }

  Load load() {
    return Load.ofServer(
        meter.capacity(), meter.busyThreads(), meter.threads, idlePart(), coverCost);
  }
}
