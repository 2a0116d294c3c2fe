package io.evenkeel.tasks;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Permit;
import io.evenkeel.runtime.Platform;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A task on its own router. The work asks {@link #mayGoOn} before each step, and its writes carry
 * its {@link #permit}.
 */
public final class Task {
  /** So much shorter than the board waits that no write can be admitted once the task is lost. */
  static final Duration UNREPORTED = Duration.ofSeconds(20);

  private static final Duration LOOK_AGAIN = Duration.ofMillis(100);

  final TaskState.Label label;

  /** Completes once a board has it. */
  final CompletableFuture<Boolean> posted = new CompletableFuture<>();

  private final Clock clock;
  private final long startNanos;
  private final CompletableFuture<Boolean> cancelled = new CompletableFuture<>();
  private Supplier<String> progress;
  private long reportedNanos;
  private boolean lapsed;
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
    if (hasLapsed()) {
      throw ApiException.unanswered("the task stopped, since no server has heard its reports");
    }
    return !cancelled.isDone();
  }

  /** Ends when no board has heard of the task for too long, whatever it hears afterwards. */
  public Permit permit() {
    return () -> hasLapsed() ? Permit.State.ENDED : Permit.State.HOLDS;
  }

  private synchronized boolean hasLapsed() {
    lapsed |= clock.nowNanos() - reportedNanos > UNREPORTED.toNanos();
    return lapsed;
  }

  /** Blocks for that long, or until it is cancelled or its client has gone. */
  public void pause(Duration time, Permit client) {
    long endNanos = clock.nowNanos() + time.toNanos();
    for (long left = time.toNanos();
        left > 0 && !cancelled.isDone() && client.state() != Permit.State.ENDED;
        left = endNanos - clock.nowNanos()) {
      Platform.parkNanos(Math.min(left, LOOK_AGAIN.toNanos()));
    }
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
    if (hasLapsed() || cancel) {
      cancelled.complete(true);
    }
    reportedNanos = sentNanos;
    posted.complete(true);
  }
}
