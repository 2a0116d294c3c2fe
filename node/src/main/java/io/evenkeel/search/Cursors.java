package io.evenkeel.search;

import io.evenkeel.query.ScoreMarks;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.result.Hit;
import java.util.ArrayList;
import java.util.List;

/**
 * Pins the scores across pages, by the {@linkplain ScoreMarks mark} in a score's sort value. So a
 * client that sends a hit's sort values back as {@code search_after} gets the next page on the same
 * weights, without knowing of it.
 */
final class Cursors {

  private Cursors() {}

  /** The mark that the plan's cursor carries, or 0. */
  static int markIn(Plan plan, boolean timed) {
    int key = scoreKey(plan);
    return key < 0 || plan.after().isEmpty()
        ? 0
        : ScoreMarks.in(plan.after().get(key).asDouble(), timed);
  }

  /** The plan with a plain score in its cursor. */
  static Plan unmarked(Plan plan) {
    if (scoreKey(plan) < 0 || plan.after().isEmpty()) {
      return plan;
    }
    return plan.withAfter(marked(plan, plan.after(), 0));
  }

  static Hit marked(Plan plan, Hit hit, int mark) {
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

  private static List<SortValue> marked(Plan plan, List<SortValue> values, int mark) {
    List<SortValue> marked = new ArrayList<>(values);
    for (int key = 0; key < marked.size(); key++) {
      if (plan.sort().get(key) instanceof SortKey.Score) {
        marked.set(key, SortValue.ofDouble(ScoreMarks.marked(values.get(key).asDouble(), mark)));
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
