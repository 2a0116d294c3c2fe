package io.evenkeel.query.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a server needs to answer one search.
 *
 * @param postFilter narrows the hits and the total, but not the aggregations
 * @param sort the hit order. If empty, hits go by descending score and have no sort values
 * @param after if not empty, one value per sort key: only hits strictly after these are returned,
 *     while the total and the aggregations still cover all matches
 * @param topN how many hits to return; 0 for a count
 * @param scored whether hits need scores. If not, a hit's score is NaN
 */
public record Plan(
    Node query,
    @Nullable Node postFilter,
    List<SortKey> sort,
    List<SortValue> after,
    int topN,
    boolean scored,
    List<AggPlan> aggs) {
  public Plan {
    if (topN < 0 || (!after.isEmpty() && after.size() != sort.size())) {
      throw new IllegalArgumentException("topN " + topN + ", sort " + sort + ", after " + after);
    }
  }

  /** The best {@code topN} hits by score, and the total. */
  public static Plan of(Node query, int topN) {
    return new Plan(query, null, List.of(), List.of(), topN, topN > 0, List.of());
  }

  public Plan withTopN(int count) {
    return new Plan(query, postFilter, sort, after, count, scored, aggs);
  }

  public Plan withPostFilter(@Nullable Node filter) {
    return new Plan(query, filter, sort, after, topN, scored, aggs);
  }

  public Plan withQuery(Node other) {
    return new Plan(other, postFilter, sort, after, topN, scored, aggs);
  }

  public Plan withoutAggs() {
    return new Plan(query, postFilter, sort, after, topN, scored, List.of());
  }

  public Plan withAfter(List<SortValue> cursor) {
    return new Plan(query, postFilter, sort, cursor, topN, scored, aggs);
  }

  /**
   * The plan for one answer over several owners' listings, which cuts no more than theirs would.
   */
  public Plan forOwners(int owners) {
    return new Plan(
        query,
        postFilter,
        sort,
        after,
        topN,
        scored,
        aggs.stream().map(agg -> agg.forOwners(owners)).toList());
  }

  /** Whether hits have scores, and the order or the cursor can keep the best from coming first. */
  public boolean mayHideBestScore() {
    return scored
        && !sort.isEmpty()
        && !(after.isEmpty() && sort.getFirst().equals(new SortKey.Score(true)));
  }

  /** The plan whose one hit has the best score of all this plan's matches. */
  public Plan forBestScore() {
    return new Plan(query, postFilter, List.of(), List.of(), 1, true, List.of());
  }

  /** Compares two listings' sort values: negative if {@code a} is shown first. */
  public int compare(List<SortValue> a, List<SortValue> b) {
    for (int i = 0; i < sort.size(); i++) {
      int order = sort.get(i).compare(a.get(i), b.get(i));
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  public Plan within(Node filter) {
    return withQuery(Nodes.filtered(query, filter));
  }
}
