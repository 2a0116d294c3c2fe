package io.evenkeel.runtime;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.function.DoubleSupplier;

/** The threads of a real node. Thread-safe. */
public final class SystemThreads implements Threads {
  /** The node's part of the machine. */
  public static final int CORES =
      Math.max(1, Integer.getInteger("evenkeel.cores", Runtime.getRuntime().availableProcessors()));

  private static final Duration LONGEST_IDLE = Duration.ofSeconds(5);

  private final Deque<Runnable> closers = new ConcurrentLinkedDeque<>();

  @Override
  public Loop loop(String name) {
    var loop = new ThreadLoop(name);
    closers.push(loop::close);
    return loop;
  }

  @Override
  public Executor pool(String name, int most) {
    return pool(name, most, () -> {});
  }

  private Executor pool(String name, int most, Runnable onStart) {
    var pool = new Workers(name, most, LONGEST_IDLE, onStart);
    closers.push(pool::close);
    return pool;
  }

  @Override
  public Executor backgroundPool(String name, int most) {
    return pool(name, most, Background::enter);
  }

  @Override
  public int cores() {
    return CORES;
  }

  @Override
  public DoubleSupplier idlePart() {
    return new IdleTime(Path.of("/proc"), Runtime.getRuntime().availableProcessors());
  }

  @Override
  public Threads separate() {
    return new SystemThreads();
  }

  @Override
  public void close() {
    for (Runnable closer; (closer = closers.poll()) != null; ) {
      closer.run();
    }
  }
}
