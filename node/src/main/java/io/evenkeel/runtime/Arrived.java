package io.evenkeel.runtime;

/**
 * When a request reached a node's machine, by that node's clock. Both times are bounds, so whatever
 * is unknown moves them apart.
 *
 * @param earliestNanos none of it had come before, or would have but for this node
 * @param latestNanos all of it had come by then
 * @param connection the writes that share one, other than 0, run in the order in which they came
 */
public record Arrived(long earliestNanos, long latestNanos, long connection) {
  /** That of a request which the node makes itself at that time. */
  public static Arrived at(long nanos) {
    return new Arrived(nanos, nanos, 0);
  }

  /** That of a task, which runs on beside its connection's later requests. */
  public Arrived apart() {
    return new Arrived(earliestNanos, latestNanos, 0);
  }

  /** Halfway between the bounds. It proves nothing, but is the best time to sort requests by. */
  public long middleNanos() {
    return latestNanos - widthNanos() / 2;
  }

  public long widthNanos() {
    return latestNanos - earliestNanos;
  }
}
