package io.evenkeel.replication;

/**
 * Chooses the server that will serve a new listing. Called by a leader, on the replication loop.
 */
@FunctionalInterface
public interface Placer {
  /** Picks by the id's hash alone. */
  Placer BY_HASH =
      (group, idHash, candidates, words) -> candidates[Math.floorMod(idHash, candidates.length)];

  /**
   * Returns one of the candidates.
   *
   * @param candidates one or more servers, in rising order. The array must not be changed
   * @param words the hashes of the listing's placement words
   */
  int place(int group, long idHash, int[] candidates, long[] words);
}
