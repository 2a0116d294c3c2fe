package io.evenkeel.placement;

/** A listing, as far as planning a move needs it. */
public interface Movable {
  /** The {@link #owner} of a listing that cannot move now. */
  int STAYS = -1;

  /** The server that serves it, or {@link #STAYS}. Cheap. */
  int owner();

  long idHash();

  /** Its word hashes. This can mean analysing its text, which is most of the cost of planning. */
  long[] words();
}
