package io.evenkeel.coordinator;

import io.evenkeel.runtime.Loop;
import io.microraft.exception.RaftStoreException;
import io.microraft.executor.RaftNodeExecutor;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;

/**
 * A loop as the executor and clock of one MicroRaft node, which can be stopped between tasks.
 *
 * <p>MicroRaft times heartbeats in whole seconds. That is too slow: a machine can take a server and
 * the leading coordinator with it, and the server must be evicted before its neighbours' leases
 * end. So the node is shown a clock that runs {@value #SPEED} times too fast.
 */
final class LoopExecutor implements RaftNodeExecutor, InstantSource {
  static final int SPEED = 4;

  /** MicroRaft takes time zero to mean "long ago". */
  private static final Instant START = Instant.ofEpochSecond(1_000_000);

  private final Loop loop;
  private final long startNanos;
  private boolean stopped;

  LoopExecutor(Loop loop) {
    this.loop = loop;
    startNanos = loop.nowNanos();
  }

  void stop() {
    stopped = true;
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(() -> run(task));
  }

  @Override
  public void submit(Runnable task) {
    execute(task);
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    // The library's own jitter shrinks with the clock, and two candidates must not stay in step.
    long nanos = unit.toNanos(delay) / SPEED;
    loop.schedule(Duration.ofNanos(nanos + loop.random().nextLong(1 + nanos / 4)), () -> run(task));
  }

  @Override
  public Instant instant() {
    return START.plusNanos(SPEED * (loop.nowNanos() - startNanos));
  }

  private void run(Runnable task) {
    try {
      if (!stopped) {
        task.run();
      }
    } catch (RaftStoreException failure) {
      if (!(failure.getCause() instanceof UncheckedIOException)) {
        throw failure;
      }
      // The node has ended. The store remembers the failure, and gets a new node once it is mended.
      stop();
    }
  }
}
