package io.evenkeel.index.match;

import io.evenkeel.index.lucene.Meter;

/**
 * What one clause holds beside the pools. The {@link Scratch} takes it back at a release to a mark
 * from before the clause was made, so the marks that come and go as it matches leave it counted.
 */
final class ClauseMemory implements Meter {
  private final Scratch scratch;
  private long heldBytes;
  private long cachedBytes;
  private int positions;

  ClauseMemory(Scratch scratch) {
    this.scratch = scratch;
  }

  @Override
  public void spend(int steps) {
    scratch.budget.spend(steps);
  }

  @Override
  public void holdPositions(int more) {
    positions += more;
    scratch.holdPositions(more);
  }

  @Override
  public void holdBytes(long more) {
    heldBytes += more;
    scratch.hold(more);
  }

  /** Takes room for something that the clause can do without, and says whether there was any. */
  boolean tryCache(long more) {
    boolean fits = scratch.tryCache(more);
    cachedBytes += fits ? more : 0;
    return fits;
  }

  void giveBack() {
    scratch.hold(-heldBytes);
    scratch.holdPositions(-positions);
    var _ = scratch.tryCache(-cachedBytes);
  }
}
