package io.evenkeel.replication;

import io.evenkeel.store.Listing;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the server that will serve a new listing, and may make a write wait. Called by a leader,
 * on the replication loop.
 */
@FunctionalInterface
public interface Placer {
  /** Picks by the id's hash alone. */
  Placer BY_HASH =
      (group, idHash, candidates, words) -> candidates[Math.floorMod(idHash, candidates.length)];

  /** What {@link #admit} returns for a write that is not to be logged yet. */
  int WAIT = -1;

  /**
   * A write that adds, changes or deletes a listing, and is logged unless it has to wait.
   *
   * @param position where in the group's log it would be
   * @param before the stored listing or tombstone, whose server it keeps
   * @param bulk whether its client sent many writes at once, and can be slowed
   */
  record Write(
      int group,
      long position,
      int[] candidates,
      long idHash,
      @Nullable Listing before,
      WriteOp op,
      boolean bulk) {}

  /**
   * Returns one of the candidates.
   *
   * @param candidates one or more servers, in rising order. The array must not be changed
   * @param words the hashes of the listing's placement words
   */
  int place(int group, long idHash, int[] candidates, long[] words);

  /** Returns the write's server, or {@link #WAIT}. Its router then sends it again. */
  default int admit(Write write) {
    Listing before = write.before();
    return before != null
        ? before.owner().server()
        : place(write.group(), write.idHash(), write.candidates(), write.op().words());
  }
}
