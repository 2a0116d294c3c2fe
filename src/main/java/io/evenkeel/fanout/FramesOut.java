package io.evenkeel.fanout;

import io.evenkeel.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Limits how many of a lane's frames are out, so that searches queue here and not on the servers.
 *
 * <p>A frame whose request or reply was lost stays out until its call times out, and enough of
 * those would stop the lane. So when all are old one more may leave. If that one finishes, the old
 * ones were in no queue, and no longer count.
 */
final class FramesOut {
  private static final int MOST = 16;
  private static final Duration CHEAP_FRAME_IS_OLD = Duration.ofSeconds(1);
  private static final Duration COSTLY_FRAME_IS_OLD = Duration.ofSeconds(10);

  private final Loop loop;
  private final Duration old;
  private final Runnable whenRoom;
  private final Deque<Long> sentAtNanos = new ArrayDeque<>();

  /** {@code whenRoom} runs when time alone may have made room. */
  FramesOut(Loop loop, boolean areCostly, Runnable whenRoom) {
    this.loop = loop;
    this.whenRoom = whenRoom;
    old = areCostly ? COSTLY_FRAME_IS_OLD : CHEAP_FRAME_IS_OLD;
  }

  boolean isEmpty() {
    return sentAtNanos.isEmpty();
  }

  boolean hasRoom() {
    return sentAtNanos.size() < MOST || isOld(sentAtNanos.getLast(), loop.nowNanos());
  }

  /** Counts a frame that leaves now, and returns what to run when it has finished. */
  Runnable add() {
    long nowNanos = loop.nowNanos();
    sentAtNanos.addLast(nowNanos);
    if (sentAtNanos.size() >= MOST) {
      loop.schedule(old, whenRoom);
    }
    return () -> {
      sentAtNanos.removeFirstOccurrence(nowNanos);
      sentAtNanos.removeIf(earlier -> isOld(earlier, nowNanos));
    };
  }

  private boolean isOld(long sentNanos, long atNanos) {
    return atNanos - sentNanos >= old.toNanos();
  }
}
