package io.evenkeel.map;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which unsigned hashes each group has, by linear hashing.
 *
 * <p>The first groups have equal ranges, in order. Groups then split in order of id, round after
 * round. Each keeps the lower half of its range, and the upper half becomes the group with the next
 * free id. So the two numbers say everything, and no two maps can give one id to different ranges.
 * A range's <b>depth</b> is the number of times that a first range was halved to make it.
 *
 * @param founded how many groups were laid out
 * @param count how many there are
 */
public record Ranges(int founded, int count) {
  /** Those of so many groups, none of which has split. */
  public static Ranges equal(int count) {
    return new Ranges(count, count);
  }

  /** These ranges as they are when every group has that depth. */
  public Ranges atDepth(int depth) {
    return new Ranges(founded, founded << depth);
  }

  /** How many groups there were when they last all had one depth. */
  public int lastRound() {
    return count == founded ? count : founded * Integer.highestOneBit(count / founded);
  }

  public int groupOf(long hash) {
    int first = (int) Math.unsignedMultiplyHigh(hash, founded);
    if (count == founded) {
      return first;
    }
    // The bits of the hash's place in that first range say, in turn, which half it is in.
    int halves = (int) Long.reverse(hash * founded) & (2 * lastRound() / founded - 1);
    return ancestorOf(first + founded * halves);
  }

  /** The group itself if it exists yet, and otherwise the one that it will come from. */
  public int ancestorOf(int group) {
    if (group < count) {
      return group;
    }
    int inThisRound = group % (2 * lastRound());
    return inThisRound < count ? inThisRound : inThisRound - lastRound();
  }

  /** The group that a later one was split from. */
  public int parentOf(int group) {
    return new Ranges(founded, group).nextToSplit();
  }

  /** The group, and then each that had its hashes before. */
  public List<Integer> lineOf(int group) {
    var line = new ArrayList<>(List.of(group));
    while (line.getLast() >= founded) {
      line.add(parentOf(line.getLast()));
    }
    return line;
  }

  /** The group that takes the upper half, when that one splits at that depth. */
  public int childOf(int group, int depth) {
    return group + (founded << depth);
  }

  public int nextToSplit() {
    return count - lastRound();
  }

  public int depth(int group) {
    if (count == founded) {
      return 0;
    }
    int rounds = Integer.numberOfTrailingZeros(lastRound() / founded);
    return group < nextToSplit() || group >= lastRound() ? rounds + 1 : rounds;
  }

  /** Whether two groups, each at its own depth, share hashes. If so, one has all the other's. */
  public boolean overlap(int group, int depth, int other, int othersDepth) {
    return depth == othersDepth
        ? group == other
        : (group - other) % (founded << Math.min(depth, othersDepth)) == 0;
  }

  /** The groups that have what a group has at some depth. */
  public List<Integer> heirsOf(int group, int depth) {
    return IntStream.iterate(ancestorOf(group), id -> id < count, id -> childOf(id, depth))
        .boxed()
        .toList();
  }

  /** The depth at which a group began. */
  public int firstDepth(int group) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(group / founded);
  }

  /**
   * The copies that together have a group's range, or none if a part is missing. They may be behind
   * these ranges or ahead of them, so that is its own copy, or one that has yet to split it off, or
   * those that it has split into.
   */
  public <T> List<T> cover(int group, IntFunction<@Nullable T> copies, ToIntFunction<T> depthOf) {
    T own = copies.apply(group);
    if (own != null) {
      return withHalves(own, group, depth(group), copies, depthOf);
    }
    for (int id : lineOf(group)) {
      T whole = copies.apply(id);
      if (whole != null && atDepth(depthOf.applyAsInt(whole)).ancestorOf(group) == id) {
        return List.of(whole);
      }
    }
    return List.of();
  }

  private <T> List<T> withHalves(
      T copy, int group, int depth, IntFunction<@Nullable T> copies, ToIntFunction<T> depthOf) {
    if (depthOf.applyAsInt(copy) <= depth) {
      return List.of(copy);
    }
    int child = childOf(group, depth);
    T half = copies.apply(child);
    List<T> lower = withHalves(copy, group, depth + 1, copies, depthOf);
    List<T> upper = half == null ? List.of() : withHalves(half, child, depth + 1, copies, depthOf);
    return lower.isEmpty() || upper.isEmpty()
        ? List.of()
        : Stream.concat(lower.stream(), upper.stream()).toList();
  }

  public long firstHash(int group) {
    return start(place(group), founded << depth(group));
  }

  public long lastHash(int group) {
    return start(place(group) + 1, founded << depth(group)) - 1;
  }

  /** How many ranges of the group's size come before its own. */
  private int place(int group) {
    int depth = depth(group);
    return ((group % founded) << depth)
        | Integer.rotateLeft(Integer.reverse(group / founded), depth);
  }

  /** The lowest hash in one of so many equal ranges. */
  private static long start(int place, int of) {
    long whole = Long.divideUnsigned(-1L, of);
    long rest = Long.remainderUnsigned(-1L, of) + 1;
    return place * whole + Math.ceilDiv(place * rest, of);
  }
}
