package io.evenkeel.index.segment;

import java.util.stream.Stream;

/**
 * The slots of a segment that come first when scores tie: the first quarter of all tie-breaks, a
 * quarter of those, and so on. Of many matches with one score, the hits are among them.
 */
public final class TieLeaders {
  public static final TieLeaders NONE = new TieLeaders(new Slots[0], 0);

  private static final int LEVELS = 6;
  private static final int BITS_PER_LEVEL = 2;

  private final Slots[] levels;
  private final int size;

  private TieLeaders(Slots[] levels, int size) {
    this.size = size;
    this.levels = levels;
  }

  public static TieLeaders of(Segment segment) {
    return NONE.grownTo(segment);
  }

  /** Those of a later view of the same delta. */
  public TieLeaders grownTo(Segment segment) {
    var grown =
        Stream.generate(() -> new Slots(segment.size())).limit(LEVELS).toArray(Slots[]::new);
    for (int level = 0; level < levels.length; level++) {
      grown[level].set(levels[level]);
    }
    for (int slot = size; slot < segment.size(); slot++) {
      int depth =
          Long.numberOfLeadingZeros(segment.tieBreak(slot) - Long.MIN_VALUE) / BITS_PER_LEVEL;
      for (int level = 0; level < Math.min(LEVELS, depth); level++) {
        grown[level].add(slot >>> 6, 1L << slot);
      }
    }
    return new TieLeaders(grown, segment.size());
  }

  /**
   * Some of the matches, which are that many, with the first {@code wanted} by tie-break among
   * them. It returns {@code spare}, or the matches themselves.
   */
  public Slots first(int wanted, Slots matches, int count, Slots spare) {
    int halvings = 31 - Integer.numberOfLeadingZeros(count / (wanted + 2));
    for (int level = Math.min(levels.length, halvings / BITS_PER_LEVEL) - 1; level >= 0; level--) {
      spare.setAnd(matches, levels[level]);
      if (spare.count() >= wanted) {
        return spare;
      }
    }
    return matches;
  }
}
