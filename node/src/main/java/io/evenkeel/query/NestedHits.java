package io.evenkeel.query;

import io.evenkeel.query.plan.Node;
import java.util.List;
import java.util.Map;

/**
 * The {@code inner_hits} of a nested query. They are found on the router, in each hit's own source.
 *
 * @param levels the nested objects on the way from the listing to those that it shows
 * @param list which of those to show, and how
 * @param named the queries within it that have a {@code _name}
 * @param within the lists to show inside each of its hits
 */
public record NestedHits(
    String name,
    List<String> levels,
    SearchRequest list,
    Map<String, Node> named,
    List<NestedHits> within) {
  /** The most hits that these lists can show for one listing. */
  static long most(List<NestedHits> lists) {
    double hits = 0;
    for (NestedHits each : lists) {
      hits += each.list().size() * (1.0 + most(each.within()));
    }
    return (long) Math.min(hits, Integer.MAX_VALUE);
  }
}
