package io.evenkeel.rest.search;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.map.Checkpoint;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Nodes;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import io.evenkeel.search.SearchResult;
import io.evenkeel.statistics.Statistics;
import io.evenkeel.wire.Hashes;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The searches that a scroll makes. None finds a listing that is known to be newer than its start.
 * Every search blocks.
 *
 * @param start where the writes stood at the first page. It is null below {@link Checkpoint#LEVEL},
 *     and every listing then counts as untouched
 */
record ScrollMatches(MatchPages matches, @Nullable Statistics weights, @Nullable Checkpoint start) {
  /** Whether the hit's listing has not been written since the start. */
  boolean isUntouched(Hit hit) {
    return start == null || start.covers(Hashes.of(hit.id()), hit.seqNo());
  }

  /** The page after those sort values, or the first. */
  SearchResult page(@Nullable JsonNode after) {
    return search(after, before(false), true, plan -> plan);
  }

  /** Those of the ids that match, of which there must be no more than a page has. */
  SearchResult withIds(List<String> ids) {
    return search(null, Nodes.filtered(Nodes.ids(ids), before(false)), true, plan -> plan);
  }

  /** That many of the next hits, without their listings. */
  SearchResult peek(@Nullable JsonNode after, int count) {
    return search(after, before(false), false, plan -> plan.withTopN(count));
  }

  long countUntouched(@Nullable JsonNode after) {
    UnaryOperator<Plan> counting =
        plan ->
            new Plan(
                plan.query(),
                new Node.PastCursor(plan.postFilter() == null ? Node.ALL : plan.postFilter()),
                plan.sort(),
                plan.after(),
                1,
                plan.scored(),
                plan.aggs());
    return search(after, before(true), false, counting).merged().total();
  }

  private Node before(boolean unedited) {
    return start == null ? Node.ALL : new Node.Before(start, unedited);
  }

  private SearchResult search(
      @Nullable JsonNode after, Node filter, boolean fetches, UnaryOperator<Plan> change) {
    return matches.page(
        after,
        weights,
        search -> {
          Plan plan = change.apply(search.plan());
          return new SearchRequest(
              plan.within(filter),
              fetches ? 0 : plan.topN(), // A page after the last hit has no listing to fetch.
              plan.topN(),
              search.source(),
              search.shown(),
              search.sortFields(),
              search.highlighter(),
              search.aggregations(),
              search.timeout(),
              search.extras() == null ? null : search.extras().within(filter),
              search.basis());
        });
  }
}
