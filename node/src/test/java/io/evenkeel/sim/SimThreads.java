package io.evenkeel.sim;

import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Platform;
import io.evenkeel.runtime.Threads;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/**
 * The threads of one simulated node. Its loops are all the node itself. Any other thread wakes a
 * random moment late, so seeds differ in the order of threads as well as of messages.
 */
public final class SimThreads implements Threads, Platform.Simulated {
  private static final long USUAL_WAKE_NANOS = 200_000;
  private static final long SLOW_WAKE_NANOS = 10_000_000;
  private static final int WAKES_PER_SLOW_ONE = 20;
  private static final Duration STALL_STEP = Duration.ofMillis(20);

  /** It reads the clock for each listing that it adds, and holds no lock then. */
  private static final String INDEX_WRITER = "io.evenkeel.index.LocalIndex";

  private static final ScopedValue<Boolean> POOLED = ScopedValue.newInstance();

  private final SimNode node;
  private final SequencedSet<SimThread> woken = new LinkedHashSet<>();
  private boolean stalled;
  private long lagNanos;
  private long indexingNanos;

  SimThreads(SimNode node) {
    this.node = node;
  }

  /** Runs the task at once, with this node as its {@link Platform}. */
  public void within(Runnable task) {
    ScopedValue.where(Platform.SIMULATED, this).run(task);
  }

  /** Holds up the threads that belong to no pool, which on a server are the search index's. */
  public void stall(boolean stall) {
    stalled = stall;
  }

  /** Makes those threads wake up to that much later each time. */
  public void lag(Duration longest) {
    lagNanos = longest.toNanos();
  }

  /**
   * Makes each listing take up to that long to index, while the rest of the node runs on. Otherwise
   * the index would always empty its backlog, and reconcile all its groups, in one instant.
   */
  public void indexingTakes(Duration longest) {
    indexingNanos = longest.toNanos();
  }

  /** Lets a dead node's threads run once more, to free its files and memory after the run. */
  public void cleanUp(Runnable closing) {
    spawn(closing);
    while (!woken.isEmpty()) {
      woken.removeFirst().proceed();
    }
  }

  @Override
  public void spawn(Runnable task) {
    start(task, true);
  }

  private void start(Runnable task, boolean mayStall) {
    new SimThread(thread -> wake(thread, mayStall))
        .start(() -> ScopedValue.where(POOLED, !mayStall).run(() -> within(task)));
  }

  private void wake(SimThread thread, boolean mayStall) {
    woken.add(thread);
    long most = random().nextInt(WAKES_PER_SLOW_ONE) == 0 ? SLOW_WAKE_NANOS : USUAL_WAKE_NANOS;
    long nanos = random().nextLong(most + (mayStall ? lagNanos : 0));
    schedule(Duration.ofNanos(nanos), () -> proceed(thread, mayStall));
  }

  private void proceed(SimThread thread, boolean mayStall) {
    if (stalled && mayStall) {
      schedule(STALL_STEP, () -> proceed(thread, true));
    } else {
      woken.remove(thread);
      thread.proceed();
    }
  }

  @Override
  public void parkNanos(long nanos) {
    Thread thread = Thread.currentThread();
    Timer alarm = schedule(Duration.ofNanos(nanos), () -> LockSupport.unpark(thread));
    LockSupport.park(this);
    alarm.cancel();
  }

  @Override
  public Loop loop(String name) {
    return node;
  }

  @Override
  public Executor pool(String name, int most) {
    return new Pool(most);
  }

  @Override
  public Executor backgroundPool(String name, int most) {
    return pool(name, most);
  }

  @Override
  public int cores() {
    return 2;
  }

  @Override
  public Threads separate() {
    return this;
  }

  @Override
  public void close() {}

  @Override
  public long nowNanos() {
    if (indexingNanos > 0 && !POOLED.orElse(true) && isIndexing()) {
      long endNanos = node.nowNanos() + random().nextLong(indexingNanos);
      while (endNanos - node.nowNanos() > 0) {
        parkNanos(endNanos - node.nowNanos());
      }
      LockSupport.unpark(Thread.currentThread()); // The pause may have used up a wake-up.
    }
    return node.nowNanos();
  }

  private static boolean isIndexing() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .limit(4)
                    .anyMatch(
                        frame ->
                            frame.getClassName().equals(INDEX_WRITER)
                                && frame.getMethodName().equals("add")));
  }

  @Override
  public void execute(Runnable task) {
    node.execute(task);
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return node.schedule(delay, task);
  }

  @Override
  public RandomGenerator random() {
    return node.random();
  }

  /** It keeps its threads, as a search's working memory belongs to its thread. */
  private final class Pool implements Executor {
    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private final Deque<CompletableFuture<Void>> idle = new ArrayDeque<>();
    private int unstarted;

    Pool(int most) {
      unstarted = most;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
      if (!idle.isEmpty()) {
        idle.pop().complete(null);
      } else if (unstarted > 0) {
        unstarted--;
        start(this::work, false);
      }
    }

    private void work() {
      while (node.isAlive()) {
        if (tasks.isEmpty()) {
          idle.push(new CompletableFuture<>());
          idle.element().join();
        } else {
          tasks.remove().run();
        }
      }
    }
  }
}
