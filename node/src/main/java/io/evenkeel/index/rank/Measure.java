package io.evenkeel.index.rank;

import io.evenkeel.index.match.Clause;
import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.schema.LuceneLayout;
import org.jspecify.annotations.Nullable;

/** Reads one sort key in one segment. */
abstract class Measure {
  static Measure of(SortKey key, Segment segment, Clause query, Scratch scratch) {
    return switch (key) {
      case SortKey.Score _ -> new ByScore();
      case SortKey.Numeric k -> new ByNumber(k, segment, query, scratch);
      case SortKey.NumberAsText k ->
          new ByNumberAsText(segment.numbers(k.field()), segment.size(), scratch.budget);
      case SortKey.Distance k -> new ByDistance(k, false, segment.numbers(k.field()), scratch);
      case SortKey.Distances k -> new ByDistances(k, false, segment, scratch);
      case SortKey.OnPlane k -> new ByDistances(k.distances(), true, segment, scratch);
      case SortKey.Scripted k -> new ByScript(k, segment, scratch);
      case SortKey.Nested k -> new ByChildren(k, segment, query, scratch);
      case SortKey.Keyword k -> new ByKeyword(k, segment.terms(k.field()), scratch);
      case SortKey.Id k ->
          new ByKeyword(
              new SortKey.Keyword(LuceneLayout.ID, k.descending(), false, false),
              segment.ids(),
              scratch);
    };
  }

  /** The {@link SortValue#number} of a slot with that score. */
  abstract long number(int slot, float score);

  /** The {@link SortValue#text} of a slot. */
  @Nullable String text(int slot) {
    return null;
  }

  /** A number that two slots of the segment share only if their values are equal. */
  long identity(int slot) {
    return number(slot, 0);
  }

  /** Writes {@link #number} for each slot. */
  void numbers(int[] slots, float[] scores, int count, long[] out) {
    for (int i = 0; i < count; i++) {
      out[i] = number(slots[i], scores[i]);
    }
  }

  /** May remove matches that sort after the value, but none that equal it. */
  abstract void keepUpTo(SortValue last, Slots matches);

  /** May remove matches that sort before the value, but none that equal it. */
  void keepFrom(SortValue first, Slots matches) {}

  /**
   * A value that the wanted part of all matches after the cursor is likely to reach, or null. It
   * decides only which matches are looked at first.
   */
  @Nullable SortValue guess(float part, @Nullable SortValue after) {
    return null;
  }

  /**
   * If it can do so quickly, writes for each slot a number that is less if the slot sorts earlier
   * in this segment, and equal if it ties, and says so.
   */
  boolean places(int[] slots, int count, long[] out) {
    return false;
  }
}
