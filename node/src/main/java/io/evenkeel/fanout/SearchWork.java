package io.evenkeel.fanout;

/**
 * What a server has done for one lane since it started.
 *
 * @param coverSearches those of the searches that covered some other server's shares
 * @param cpuNanos the CPU time of the threads that ran them
 * @param droppedFrames the frames that were refused because nobody waited for them any longer, or
 *     too many were queued
 */
public record SearchWork(long searches, long coverSearches, long cpuNanos, long droppedFrames) {
  static final SearchWork NONE = new SearchWork(0, 0, 0, 0);
  static final SearchWork DROPPED_FRAME = new SearchWork(0, 0, 0, 1);

  public SearchWork plus(SearchWork other) {
    return new SearchWork(
        searches + other.searches,
        coverSearches + other.coverSearches,
        cpuNanos + other.cpuNanos,
        droppedFrames + other.droppedFrames);
  }
}
