package io.evenkeel.store;

/** Names an entry. Two logs that hold the same point are the same up to it. */
public record LogPoint(long epoch, long position) implements Comparable<LogPoint> {
  /** The point before the first entry. */
  public static final LogPoint ORIGIN = new LogPoint(0, 0);

  @Override
  public int compareTo(LogPoint other) {
    int byEpoch = Long.compare(epoch, other.epoch);
    return byEpoch != 0 ? byEpoch : Long.compare(position, other.position);
  }
}
