package io.evenkeel.store;

/**
 * Which server serves a listing.
 *
 * @param server the owner from {@code generation} on
 * @param previous the owner before it; the same server if the listing has never moved
 * @param generation the placement generation of the last move, or 0
 */
public record Owner(int server, int previous, long generation) {
  /** Stands for the server of a tombstone so old that no search can find its listing. */
  public static final int NOBODY = Integer.MAX_VALUE;

  /** The owner of a tombstone whose listing no search of that generation or a later one finds. */
  public static Owner nobodySince(long generation) {
    return new Owner(NOBODY, NOBODY, generation);
  }

  /** The owner of a listing that has never moved. */
  public static Owner of(int server) {
    return new Owner(server, server, 0);
  }

  /** The owner that a search at that placement generation sees. */
  public int at(long searchedGeneration) {
    return searchedGeneration >= generation ? server : previous;
  }

  /** The owner after a move that takes effect at that generation. */
  public Owner movedTo(int target, long moveGeneration) {
    return new Owner(target, server, moveGeneration);
  }
}
