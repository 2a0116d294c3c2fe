package io.evenkeel.fanout;

import io.evenkeel.fanout.RecentAnswers.Answered;
import io.evenkeel.runtime.ApiException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The frames that wait for a server's threads in one lane. Thread-safe. */
final class FrameQueue {
  /** Routers admit only what the servers have time for, so this takes threads that are stuck. */
  static final long MOST_BYTES = 32 << 20;

  /** About what a frame holds besides its plans. */
  private static final int FRAME_BYTES = 2 << 10;

  private final Executor threads;
  private final CapacityMeter meter;
  private final AtomicLong bytes = new AtomicLong();

  FrameQueue(Executor threads, CapacityMeter meter) {
    this.threads = threads;
    this.meter = meter;
  }

  static ApiException full() {
    return ApiException.overloaded("the servers' queues of searches are full; try again");
  }

  boolean isFull() {
    return bytes.get() >= MOST_BYTES;
  }

  /** A null answer is a refusal. Each search counts as that {@code work}. */
  CompletableFuture<@Nullable Answered> add(
      Frame frame, double work, Supplier<@Nullable Answered> answer) {
    long size = FRAME_BYTES + (long) frame.content().length();
    bytes.addAndGet(size);
    meter.queued();
    return CompletableFuture.supplyAsync(
        () -> {
          bytes.addAndGet(-size);
          double answered = 0;
          try {
            Answered result = answer.get();
            answered = result == null ? 0 : work * frame.searches();
            return result;
          } finally {
            meter.ended(answered);
          }
        },
        threads);
  }

  int idleThreads() {
    return meter.idleThreads();
  }

  /** Has a thread do some of the work of a frame that is being answered. */
  void help(Runnable work) {
    meter.queued();
    threads.execute(
        () -> {
          try {
            work.run();
          } finally {
            meter.ended(0);
          }
        });
  }

  Load load() {
    return new Load(
        meter.capacity(), meter.busyThreads(), meter.threads, Demand.NONE, List.of(), 1);
  }
}
