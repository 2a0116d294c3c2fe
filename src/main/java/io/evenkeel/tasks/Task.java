package io.evenkeel.tasks;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Clock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A task on its own router. The work asks {@link #mayGoOn} before each step. */
public final class Task {
  /** Shorter than the board waits, so that a task starts no step once it has been given up. */
  private static final Duration UNREPORTED = TaskBoard.SILENCE.multipliedBy(2).dividedBy(3);

  final TaskState.Label label;

  /** Completes once a board has it. */
  final CompletableFuture<Boolean> posted = new CompletableFuture<>();

  private final Clock clock;
  private final long startNanos;
  private final CompletableFuture<Boolean> cancelled = new CompletableFuture<>();
  private Supplier<String> progress;
  private long reportedNanos;
  private @Nullable TaskState end;

  Task(TaskState.Label label, Supplier<String> progress, Clock clock) {
    this.label = label;
    this.progress = progress;
    this.clock = clock;
    startNanos = clock.nowNanos();
    reportedNanos = startNanos;
  }

  public String id() {
    return label.id();
  }

  /** Returns false if it has been cancelled. Throws if nobody could see or cancel it any more. */
  public synchronized boolean mayGoOn() {
    if (label.background() && clock.nowNanos() - reportedNanos > UNREPORTED.toNanos()) {
      throw ApiException.unanswered("the task stopped, since no server has heard its reports");
    }
    return !cancelled.isDone();
  }

  /** Blocks for that long, or until it is cancelled. */
  public void pause(Duration time) {
    cancelled.copy().completeOnTimeout(false, time.toNanos(), TimeUnit.NANOSECONDS).join();
  }

  synchronized void end(String result) {
    end = stateWith(result);
    progress = () -> ""; // It holds on to the whole operation.
  }

  synchronized TaskState state() {
    return end == null ? stateWith(null) : end;
  }

  private TaskState stateWith(@Nullable String result) {
    return new TaskState(
        label, clock.nowNanos() - startNanos, cancelled.isDone(), progress.get(), result);
  }

  /** A board has answered a report that was sent at that time. */
  synchronized void reported(long sentNanos, boolean cancel) {
    reportedNanos = sentNanos;
    if (cancel) {
      cancelled.complete(true);
    }
    posted.complete(true);
  }
}
