package io.evenkeel.index.match;

import io.evenkeel.index.lucene.Meter;

/**
 * What one clause holds beside the pools. The {@link Scratch} takes it back at a release to a mark
 * from before the clause was made, so the marks that come and go as it matches leave it counted.
 */
final class ClauseMemory implements Meter {
  private final Scratch scratch;
  private long heldBytes;
  private long ownBytes;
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

  @Override
  public void takeBytes(long more) {
    ownBytes += more;
    scratch.memory.take(more);
  }

  /** Takes room for something that the clause can do without, and says whether there was any. */
  boolean tryCache(long more) {
    boolean fits = scratch.tryCache(more);
    cachedBytes += fits ? more : 0;
    return fits;
  }

  /** For work that is done again, and takes the place of the last. */
  ClauseMemory anew() {
    scratch.memory.take(-ownBytes);
    ownBytes = 0;
    return this;
  }

  void giveBack() {
    scratch.memory.take(-ownBytes);
    scratch.hold(-heldBytes);
    scratch.holdPositions(-positions);
    var _ = scratch.tryCache(-cachedBytes);
  }
}
