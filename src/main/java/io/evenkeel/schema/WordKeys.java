package io.evenkeel.schema;

/**
 * Turns a word's hash into the key that placement knows it by. The top bits are the <i>word
 * space</i> of its index, so the same word in two indexes has two keys, and one index's keys sort
 * together. Placement thus levels every index with one set of counts.
 */
public final class WordKeys {
  /** Twice the most indexes, so that a new index seldom takes the space of one just deleted. */
  public static final int SPACES = 128;

  private static final int HASH_BITS = 56;

  private WordKeys() {}

  public static long of(int space, long hash) {
    return (long) space << HASH_BITS | hash >>> (Long.SIZE - HASH_BITS);
  }

  /** No key is negative. Those that placement makes up for itself count as being in space 0. */
  public static int spaceOf(long key) {
    return (int) (key >>> HASH_BITS) % SPACES;
  }
}
