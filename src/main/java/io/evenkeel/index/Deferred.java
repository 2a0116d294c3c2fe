package io.evenkeel.index;

/** Which indexes of a snapshot are behind its marks. A search of one waits for the next. */
enum Deferred {
  NEITHER,
  STANDBY,
  BOTH;

  /** Whether a search has to wait, given whether it covers for another server. */
  boolean holdsUp(boolean cover) {
    return this == BOTH || (this == STANDBY && cover);
  }
}
