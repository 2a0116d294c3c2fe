package io.evenkeel.search;

import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.result.Hit;
import io.evenkeel.statistics.Statistics;
import java.util.ArrayList;
import java.util.List;

/**
 * Pins the statistics across pages. A score is a float but travels to the client as a double, and a
 * {@linkplain CursorWeights mark} rides in the bits to spare. So a client that sends a hit's sort
 * values back as {@code search_after} gets the next page on the same weights, without knowing of
 * it.
 */
final class Cursors {
  private static final int SPARE_BITS = 29;

  private Cursors() {}

  /** The mark that the plan's cursor carries, or 0. */
  static int markIn(Plan plan) {
    int key = scoreKey(plan);
    if (key < 0 || plan.after().isEmpty()) {
      return 0;
    }
    double score = plan.after().get(key).asDouble();
    long spare = Double.doubleToRawLongBits(score) & ((1L << SPARE_BITS) - 1);
    // The few digits of a hit's own score are no mark, whatever bits they come to as a double.
    boolean plain = score == Double.parseDouble(Float.toString((float) score));
    return plain || spare >> Statistics.VERSION_BITS != 0 ? 0 : (int) spare;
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
        float score = (float) values.get(key).asDouble();
        // Zero is zero on any weights, and marked it would read as 1e-318.
        boolean markable = Float.isFinite(score) && score != 0;
        long bits = Double.doubleToRawLongBits(score) | (markable ? mark : 0);
        marked.set(key, SortValue.ofDouble(Double.longBitsToDouble(bits)));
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
