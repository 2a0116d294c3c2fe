package io.evenkeel.coordinator;

/** The end of a log, in the order in which Raft ranks candidates. */
record Position(int term, long index) implements Comparable<Position> {
  static final Position START = new Position(0, 0);

  @Override
  public int compareTo(Position other) {
    return term != other.term
        ? Integer.compare(term, other.term)
        : Long.compare(index, other.index);
  }

  boolean isBelow(Position other) {
    return compareTo(other) < 0;
  }
}
