package io.evenkeel.index.segment;

import io.evenkeel.store.Owner;

/**
 * What decides which searches see a listing.
 *
 * @param range its group when it was indexed, and the depth of that group then. A split rewrites no
 *     role, so afterwards only the listing's hash says which half it is in
 */
public record Visibility(int range, Owner owner) {
  private static final int GROUP_BITS = 24;

  /** The range of a group that has never split is its id. */
  public static int range(int group, int depth) {
    return (depth << GROUP_BITS) | group;
  }

  public static int groupIn(int range) {
    return range & ((1 << GROUP_BITS) - 1);
  }

  public static int depthIn(int range) {
    return range >>> GROUP_BITS;
  }

  int group() {
    return groupIn(range);
  }

  int depth() {
    return depthIn(range);
  }
}
