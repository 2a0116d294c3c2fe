package io.evenkeel.coordinator;

import io.evenkeel.runtime.Loop;
import io.microraft.executor.RaftNodeExecutor;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;

/** A loop as the executor and clock of one MicroRaft node, which can be stopped between tasks. */
final class LoopExecutor implements RaftNodeExecutor, InstantSource {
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
    loop.schedule(Duration.of(delay, unit.toChronoUnit()), () -> run(task));
  }

  @Override
  public Instant instant() {
    return START.plusNanos(loop.nowNanos() - startNanos);
  }

  private void run(Runnable task) {
    if (!stopped) {
      task.run();
    }
  }
}
