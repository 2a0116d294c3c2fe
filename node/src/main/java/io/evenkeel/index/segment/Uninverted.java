package io.evenkeel.index.segment;

/** A view of a delta whose texts have no postings yet. It can be folded, but not searched. */
public interface Uninverted {
  /** Writes the postings, and returns a view that has them. That may have more slots. */
  Segment inverted();
}
