package io.evenkeel.search;

import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.result.Hit;
import io.evenkeel.statistics.Statistics;
import java.util.ArrayList;
import java.util.List;

/**
 * Pins the statistics across pages. A score is a float but travels to the client as a double, and
 * the version rides in the bits to spare. So a client that sends a hit's sort values back as {@code
 * search_after} gets the next page on the same weights, without knowing of it.
 */
final class Cursors {
  private static final int SPARE_BITS = 29;

  private Cursors() {}

  /** The version that the plan's cursor carries, or 0. */
  static int versionIn(Plan plan) {
    int key = scoreKey(plan);
    if (key < 0 || plan.after().isEmpty()) {
      return 0;
    }
    long spare =
        Double.doubleToRawLongBits(plan.after().get(key).asDouble()) & ((1L << SPARE_BITS) - 1);
    return spare >> Statistics.VERSION_BITS == 0 ? (int) spare : 0;
  }

  /** The plan with a plain score in its cursor. */
  static Plan unmarked(Plan plan) {
    if (scoreKey(plan) < 0 || plan.after().isEmpty()) {
      return plan;
    }
    return plan.withAfter(marked(plan, plan.after(), 0));
  }

  static Hit marked(Plan plan, Hit hit, int version) {
    return scoreKey(plan) < 0
        ? hit
        : new Hit(
            hit.id(),
            hit.hash(),
            hit.seqNo(),
            hit.server(),
            hit.score(),
            marked(plan, hit.sort(), version));
  }

  private static List<SortValue> marked(Plan plan, List<SortValue> values, int version) {
    List<SortValue> marked = new ArrayList<>(values);
    for (int key = 0; key < marked.size(); key++) {
      if (plan.sort().get(key) instanceof SortKey.Score) {
        float score = (float) values.get(key).asDouble();
        // Zero is zero on any weights, and marked it would read as 1e-318.
        boolean markable = Float.isFinite(score) && score != 0;
        long bits = Double.doubleToRawLongBits(score) | (markable ? version : 0);
        marked.set(key, SortValue.ofDouble(Double.longBitsToDouble(bits)));
      }
    }
    return marked;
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
