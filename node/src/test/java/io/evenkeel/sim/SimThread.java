package io.evenkeel.sim;

import java.lang.reflect.Constructor;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * A thread that may block, and yet runs only when the simulator says. It is a virtual thread whose
 * scheduler is this object, so each stretch between two waits is one event on the world's thread.
 */
final class SimThread {
  private static final Constructor<?> BUILDER = builderWithScheduler();

  private final Consumer<SimThread> onWoken;
  private final BlockingQueue<Runnable> stretches = new LinkedBlockingQueue<>();
  private volatile boolean running;
  private Thread thread;
  private Throwable failure;

  /** Each call of {@code onWoken} asks for one later call of {@link #proceed}. */
  SimThread(Consumer<SimThread> onWoken) {
    this.onWoken = onWoken;
  }

  /** The JDK has no public way to choose a virtual thread's scheduler. */
  private static Constructor<?> builderWithScheduler() {
    try {
      Constructor<?> builder =
          Class.forName("java.lang.ThreadBuilders$VirtualThreadBuilder")
              .getDeclaredConstructor(Executor.class);
      builder.setAccessible(true);
      return builder;
    } catch (ReflectiveOperationException | RuntimeException e) {
      throw new IllegalStateException("run with --add-opens=java.base/java.lang=ALL-UNNAMED", e);
    }
  }

  void start(Runnable task) {
    try {
      var builder = (Thread.Builder) BUILDER.newInstance((Executor) this::wake);
      // Without an executor of its own, the JDK would keep a dead node's waiting thread for ever.
      Executors.newThreadPerTaskExecutor(builder.factory()).execute(() -> run(task));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private void run(Runnable task) {
    thread = Thread.currentThread();
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      failure = e;
    }
  }

  private void wake(Runnable stretch) {
    boolean asleep = !running;
    stretches.add(stretch);
    if (asleep) {
      onWoken.accept(this);
    }
  }

  /**
   * Runs it until it ends, pauses or waits for a future. A lock that it meets is one of the JVM's
   * or a library's, which a real thread holds, so that wait takes no simulated time.
   */
  void proceed() {
    running = true;
    do {
      nextStretch().run();
    } while (!stretches.isEmpty() || (thread.isAlive() && !waitsForAnEvent()));
    running = false;
    if (failure != null) {
      throw new AssertionError("a thread failed: " + failure, failure);
    }
  }

  private boolean waitsForAnEvent() {
    Object blocker = LockSupport.getBlocker(thread);
    return blocker instanceof SimThreads
        || blocker instanceof CompletableFuture.AsynchronousCompletionTask;
  }

  private Runnable nextStretch() {
    try {
      Runnable stretch = stretches.poll(1, TimeUnit.MINUTES);
      if (stretch == null) {
        var stuck = new AssertionError("a thread waits for something that is not simulated");
        stuck.setStackTrace(thread.getStackTrace());
        throw stuck;
      }
      return stretch;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }
}
