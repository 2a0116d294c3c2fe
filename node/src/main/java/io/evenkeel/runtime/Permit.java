package io.evenkeel.runtime;

import java.util.concurrent.TimeUnit;

/**
 * Whether anybody still expects some work to be done. A client that has hung up, or been told that
 * its task is lost, goes on to other writes, which the work must not undo. Any thread may ask.
 */
@FunctionalInterface
public interface Permit {
  /** For work that nobody can give up on. */
  Permit ALWAYS = () -> State.HOLDS;

  /** From best to worst. */
  enum State {
    HOLDS,
    /** This node has stalled, and has yet to learn what happened meanwhile. */
    SUSPENDED,
    /** For good. */
    ENDED
  }

  State state();

  /** The worse of the two. */
  default Permit and(Permit other) {
    return () -> {
      State mine = state();
      State theirs = other.state();
      return mine.compareTo(theirs) >= 0 ? mine : theirs;
    };
  }

  /**
   * Blocks while it is suspended, and throws a 503 if it has ended. It looks ever more seldom: a
   * node that is short of CPU suspends hundreds of requests, whose looks would keep it so.
   */
  default void require() {
    long pauseMillis = 10;
    for (State now = state(); now != State.HOLDS; now = state()) {
      if (now == State.ENDED) {
        throw ApiException.unanswered(
            "the request stopped, since its client has hung up or this router was cut off or is stopping");
      }
      Platform.parkNanos(TimeUnit.MILLISECONDS.toNanos(pauseMillis));
      pauseMillis = Math.min(pauseMillis * 3 / 2, 200);
    }
  }
}
