package io.evenkeel.index.rank;

import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import java.util.List;

/**
 * The first of a set of a segment's slots in some order. Those of them that are in any part of the
 * set are the first of that part.
 *
 * @param depth how many were sought. There are fewer only if the set has no more
 */
@SuppressWarnings("ArrayRecordComponent") // Never changed, and never compared.
public record KnownOrder(
    List<SortKey> sort, boolean scored, int depth, int[] slots, float[] scores) {
  public boolean isThatOf(Plan plan) {
    return scored == plan.scored() && sort.equals(plan.sort());
  }
}
