package io.evenkeel.fanout;

import java.time.Duration;

/**
 * Cheap and costly searches share no queue, frame, connection or thread, because a frame is as slow
 * as all its plans together. The router chooses.
 */
public enum Lane {
  CHEAP(512, 8, Duration.ofMillis(100)),
  COSTLY(16, 2, Duration.ofSeconds(1));

  /** A frame with this many jobs is full. */
  final int jobs;

  /** How many frames may be out that most servers have yet to answer. */
  final int window;

  private final Duration queue;

  Lane(int jobs, int window, Duration queue) {
    this.jobs = jobs;
    this.window = window;
    this.queue = queue;
  }

  /** How much of the servers' time all routers together may have in hand during an overload. */
  public Duration queue() {
    return queue;
  }

  /**
   * How many searches they may have in hand even then. Much of a small frame's cost is fixed, so
   * fewer would lower the servers' capacity, and that the limit again.
   */
  public int leastInHand() {
    return jobs / 16;
  }

  /** Short enough for an overload to show before it has queued much more than that. */
  public Duration demandWindow() {
    return queue.multipliedBy(5).dividedBy(2);
  }

  /** Long enough for a pause not to look like a slower server. */
  Duration capacityWindow() {
    return queue.multipliedBy(20);
  }
}
