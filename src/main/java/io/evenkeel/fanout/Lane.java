package io.evenkeel.fanout;

/**
 * Cheap and costly searches share no queue, frame, connection or thread, because a frame is as slow
 * as all its plans together. The router chooses.
 */
public enum Lane {
  CHEAP(256, 3),
  COSTLY(16, 2);

  /** A frame with this many jobs is full. */
  final int jobs;

  /** How many frames may be out that most servers have yet to answer. */
  final int window;

  Lane(int jobs, int window) {
    this.jobs = jobs;
    this.window = window;
  }
}
