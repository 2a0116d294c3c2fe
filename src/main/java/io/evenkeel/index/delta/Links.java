package io.evenkeel.index.delta;

import io.evenkeel.index.segment.Slots;
import java.util.Arrays;

/**
 * A delta's postings. A term's slots are a <em>chain</em> of <em>links</em>, one for each word that
 * it has a slot in, oldest first. A {@link #copy} shares the arrays, and ignores later links and
 * slots.
 */
final class Links {
  /** Stands for no link. */
  static final int NONE = 0;

  /** By chain. */
  private int[] firsts;

  /** By link: its slots, its chain above its word, and the next link. */
  private long[] slots;

  private int[] places;
  private int[] nexts;
  private int count;

  /** No slot from this one on is shown. */
  private final int end;

  /** With room for that many chains and links. */
  Links(int chains, int links) {
    this(
        new int[chains + 2],
        new long[links + 1],
        new int[links + 1],
        new int[links + 1],
        1,
        Slots.RUN);
  }

  private Links(int[] firsts, long[] slots, int[] places, int[] nexts, int count, int end) {
    this.firsts = firsts;
    this.slots = slots;
    this.places = places;
    this.nexts = nexts;
    this.count = count;
    this.end = end;
  }

  Links copy(int slotCount) {
    return new Links(firsts, slots, places, nexts, count, slotCount);
  }

  int count() {
    return count;
  }

  long heapBytes() {
    return 4L * firsts.length + 16L * slots.length;
  }

  /** Makes room for that many chains in all, and that many more links. */
  void reserve(int chains, int more) {
    if (chains > firsts.length) {
      firsts = Arrays.copyOf(firsts, 2 * chains);
    }
    if (count + more > slots.length) {
      slots = Arrays.copyOf(slots, 2 * (count + more));
      places = Arrays.copyOf(places, slots.length);
      nexts = Arrays.copyOf(nexts, slots.length);
    }
  }

  /**
   * Puts a slot in a chain. The chain's <em>tail</em> is its last link above that link's word, or 0
   * at first, and this returns the new one.
   */
  int add(int chain, int tail, int slot) {
    int word = Slots.wordOf(slot);
    int last = tail >>> 6;
    if (last != NONE && (tail & (Slots.WORDS - 1)) == word) {
      slots[last] |= 1L << slot;
      return tail;
    }
    int link = count++;
    slots[link] = 1L << slot;
    places[link] = chain << 6 | word;
    (last == NONE ? firsts : nexts)[last == NONE ? chain : last] = link;
    return link << 6 | word;
  }

  int first(int chain) {
    return firsts[chain] < count ? firsts[chain] : NONE;
  }

  int next(int link) {
    return nexts[link] < count ? nexts[link] : NONE;
  }

  int chain(int link) {
    return places[link] >>> 6;
  }

  int word(int link) {
    return places[link] & (Slots.WORDS - 1);
  }

  long slots(int link) {
    return slots[link] & (word(link) == end >>> 6 ? ~(-1L << end) : -1);
  }
}
