package io.evenkeel.search;

import io.evenkeel.query.ScoreMarks;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.result.Hit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Pins the scores across pages, by the {@linkplain ScoreMarks mark} in a score's sort value. So a
 * client that sends a hit's sort values back as {@code search_after} gets the next page on the same
 * weights, without knowing of it.
 */
public final class Cursors {
  /**
   * What a page's hits carry as cursors.
   *
   * @param check the value of {@link SortKey.Keyword#WEIGHTS}, or null if the sort has no such key
   */
  public record Mark(int inScore, @Nullable String check) {
    public static final Mark NONE = new Mark(0, null);
  }

  private Cursors() {}

  /** The mark that the plan's cursor carries, or 0. */
  static int markIn(Plan plan, boolean timed) {
    int key = scoreKey(plan);
    return key < 0 || plan.after().isEmpty()
        ? 0
        : ScoreMarks.in(plan.after().get(key).asDouble(), timed);
  }

  static boolean hasCheck(Plan plan) {
    return plan.sort().contains(SortKey.Keyword.WEIGHTS);
  }

  /** The check that the plan's cursor carries, if any. */
  static @Nullable String checkIn(Plan plan) {
    int key = plan.after().isEmpty() ? -1 : plan.sort().indexOf(SortKey.Keyword.WEIGHTS);
    return key < 0 ? null : plan.after().get(key).text();
  }

  /** The plan with a plain score in its cursor, and no check. */
  static Plan unmarked(Plan plan) {
    if (scoreKey(plan) < 0 || plan.after().isEmpty()) {
      return plan;
    }
    return plan.withAfter(marked(plan, plan.after(), Mark.NONE));
  }

  static Hit marked(Plan plan, Hit hit, Mark mark) {
    return scoreKey(plan) < 0
        ? hit
        : new Hit(
            hit.id(),
            hit.hash(),
            hit.seqNo(),
            hit.term(),
            hit.server(),
            hit.score(),
            marked(plan, hit.sort(), mark));
  }

  private static List<SortValue> marked(Plan plan, List<SortValue> values, Mark mark) {
    List<SortValue> marked = new ArrayList<>(values);
    for (int key = 0; key < marked.size(); key++) {
      if (plan.sort().get(key) instanceof SortKey.Score) {
        marked.set(
            key, SortValue.ofDouble(ScoreMarks.marked(values.get(key).asDouble(), mark.inScore)));
      } else if (plan.sort().get(key).equals(SortKey.Keyword.WEIGHTS)) {
        marked.set(
            key, mark.check == null ? SortKey.Keyword.WEIGHTS.missing() : SortValue.of(mark.check));
      }
    }
    return marked;
  }

  static boolean hasScores(Plan plan) {
    return scoreKey(plan) >= 0;
  }

  private static int scoreKey(Plan plan) {
    for (int key = 0; key < plan.sort().size(); key++) {
      if (plan.sort().get(key) instanceof SortKey.Score) {
        return key;
      }
    }
    return -1;
  }
}
