package io.evenkeel.placement.bank;

import io.evenkeel.runtime.Loop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Runs a task once a period, and sooner when it is asked to. Confined to its loop. */
public final class Beat {
  /** The gap between a node's messages while writes wait for them, in a large cluster. */
  static final long QUICK = Duration.ofMillis(20).toNanos();

  /** The gap while nothing is short. Those messages also show that the link works. */
  static final long SLOW = Duration.ofSeconds(1).toNanos();

  private static final long NANOS_PER_SERVER = 400_000;
  private static final int REST_PER_RUN = 20;

  private final Loop loop;
  private final long periodNanos;
  private final Runnable task;
  private Loop.@Nullable Timer timer;
  private long ranAtNanos;
  private long dueNanos;
  private boolean stopped;

  // How long the last two runs took.
  private long tookNanos;
  private long tookBeforeNanos;

  /** It begins with the first call of {@link #after}. */
  public Beat(Loop loop, long periodNanos, Runnable task) {
    this.loop = loop;
    this.periodNanos = periodNanos;
    this.task = task;
    ranAtNanos = loop.nowNanos() - periodNanos;
  }

  /** Has the next run follow the last by that gap, unless it is due sooner. */
  public void after(long gapNanos) {
    loop.requireInLoop();
    long due = ranAtNanos + gapNanos;
    if (!stopped && (timer == null || due - dueNanos < 0)) {
      if (timer != null) {
        timer.cancel();
      }
      dueNanos = due;
      timer = loop.schedule(Duration.ofNanos(Math.max(0, due - loop.nowNanos())), this::run);
    }
  }

  /**
   * The same, but the gap is longer if the task would otherwise take much of the time. On a cold or
   * starved machine, prompt reports would leave none for the writes that they are about.
   */
  public void sparinglyAfter(long gapNanos) {
    loop.requireInLoop();
    long rest = REST_PER_RUN * Math.min(tookNanos, tookBeforeNanos);
    after(Math.max(gapNanos, Math.min(rest, SLOW / 2)));
  }

  void stop() {
    loop.requireInLoop();
    stopped = true;
  }

  private void run() {
    timer = null;
    if (!stopped) {
      ranAtNanos = loop.nowNanos();
      after(periodNanos);
      task.run();
      tookBeforeNanos = tookNanos;
      tookNanos = loop.nowNanos() - ranAtNanos;
    }
  }

  /**
   * The quick gap for a node that has so many words, of which so many changed last time. So the
   * bank takes a bounded part of a core and of the network.
   */
  static long quickFor(Outlook outlook, int words, int changed) {
    long least = outlook.leastGapNanos();
    return outlook.gapFrom(least + least * (words / 32 + Math.min(changed, 16_000)) / 1_000);
  }

  /**
   * A small index grows by a few percent a trip, and a root that has few to hear can be quicker.
   */
  static long leastGapAmong(int servers) {
    return Math.clamp(servers * NANOS_PER_SERVER, QUICK / 4, QUICK);
  }
}
