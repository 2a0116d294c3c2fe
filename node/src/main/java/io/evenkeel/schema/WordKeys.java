package io.evenkeel.schema;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Turns a word's hash into the key that placement knows it by. The top bits are the <i>word
 * space</i> of its index, so the same word in two indexes has two keys, and one index's keys sort
 * together. Placement thus levels every index with one set of counts.
 */
public final class WordKeys {
  /** Twice the most indexes, since each has two at the end of a redefinition. */
  public static final int SPACES = 128;

  private static final int HASH_BITS = 56;

  private WordKeys() {}

  public static long of(int space, long hash) {
    return (long) space << HASH_BITS | hash >>> (Long.SIZE - HASH_BITS);
  }

  /**
   * One that these indexes do not use. It is random, so that placement has most likely forgotten
   * its last user.
   */
  public static int freeSpace(Stream<Schema> indexes, RandomGenerator random) {
    List<Integer> used =
        indexes.flatMap(each -> each.counted().stream()).map(Schema::wordSpace).toList();
    int[] free = IntStream.range(0, SPACES).filter(space -> !used.contains(space)).toArray();
    return free[random.nextInt(free.length)];
  }

  /** No key is negative. Those that placement makes up for itself count as being in space 0. */
  public static int spaceOf(long key) {
    return (int) (key >>> HASH_BITS) % SPACES;
  }
}
