package io.evenkeel.index.segment;

import java.util.stream.Stream;

/**
 * The slots of a segment that come first when scores tie: the first sixteenth of all tie-breaks, a
 * sixteenth of those, and a sixteenth again. A search that only filters finds its hits among them.
 */
public final class TieLeaders {
  public static final TieLeaders NONE = new TieLeaders(new Slots[0]);

  private static final int LEVELS = 3;
  private static final int BITS_PER_LEVEL = 4;

  private final Slots[] levels;

  private TieLeaders(Slots[] levels) {
    this.levels = levels;
  }

  public static TieLeaders of(Segment segment) {
    var levels =
        Stream.generate(() -> new Slots(segment.size())).limit(LEVELS).toArray(Slots[]::new);
    for (int slot = 0; slot < segment.size(); slot++) {
      int depth =
          Long.numberOfLeadingZeros(segment.tieBreak(slot) - Long.MIN_VALUE) / BITS_PER_LEVEL;
      for (int level = 0; level < Math.min(LEVELS, depth); level++) {
        levels[level].add(slot >>> 6, 1L << slot);
      }
    }
    return new TieLeaders(levels);
  }

  /** May remove matches, which are that many, but none of the first {@code wanted} by tie-break. */
  public void keepFirst(int wanted, Slots matches, int count, Slots spare) {
    for (int level = levels.length - 1; level >= 0; level--) {
      if (count >>> (BITS_PER_LEVEL * (level + 1)) >= wanted) {
        spare.setAnd(matches, levels[level]);
        if (spare.count() >= wanted) {
          matches.set(spare);
          return;
        }
      }
    }
  }
}
