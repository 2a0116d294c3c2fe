package io.evenkeel.replication.member;

import io.evenkeel.runtime.Loop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs tasks on the loop after the index's next step. The index steps with every write and is
 * seldom waited for, so a step wakes the loop only if it is.
 */
public final class IndexWaits {
  private final Loop loop;
  private final Set<Runnable> waiting = new LinkedHashSet<>();
  private final AtomicLong steps = new AtomicLong();
  private final AtomicBoolean armed = new AtomicBoolean();
  private long stepsSeen;

  IndexWaits(Loop loop) {
    this.loop = loop;
  }

  /** Any thread may call. */
  public void stepped() {
    steps.incrementAndGet();
    fire();
  }

  public long steps() {
    return steps.get();
  }

  /**
   * Runs the task once, however often it is given. It may run early, because the index could have
   * stepped since the caller looked.
   */
  public void afterNextStep(Runnable task) {
    loop.requireInLoop();
    if (waiting.add(task) && waiting.size() == 1) {
      armed.set(true);
      if (steps.get() != stepsSeen) {
        fire();
      }
    }
  }

  private void fire() {
    if (armed.compareAndSet(true, false)) {
      loop.executeHere(
          () -> {
            stepsSeen = steps.get();
            List<Runnable> due = List.copyOf(waiting);
            waiting.clear();
            due.forEach(Runnable::run);
          });
    }
  }
}
