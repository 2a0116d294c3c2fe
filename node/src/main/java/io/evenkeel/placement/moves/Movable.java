package io.evenkeel.placement.moves;

/** A listing, as far as planning a move needs it. */
public interface Movable {
  /** The server that serves it. */
  int owner();

  /** Its word hashes. The array must not be changed. */
  long[] words();

  /** The size of its source, which each member reads and indexes again if it moves. */
  default int bytes() {
    return 0;
  }
}
