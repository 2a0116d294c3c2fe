package io.evenkeel.query;

import io.evenkeel.query.parse.Preliminaries;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.suggest.Suggestions;
import io.evenkeel.runtime.Lists;
import io.evenkeel.schema.Schema;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a request that few searches have, and that take more than a page of hits to answer.
 *
 * @param topHits each {@code top_hits} aggregation as a search of its own, by its number
 * @param named the queries that have a {@code _name}
 * @param nestedHits the {@code inner_hits} of its nested queries
 * @param needsPreview whether the aggregations must be walked before they are written, to find
 *     their hits or to count their buckets
 * @param bestScore the number of the hidden aggregation that finds the best score of all matches,
 *     if the page may not have it
 * @param preliminary the search to run before this one is parsed again, if there is one
 * @param premises what it takes from the preliminary searches that have run
 */
public record Extras(
    Schema schema,
    List<SearchRequest> topHits,
    @Nullable Collapse collapse,
    Map<String, Node> named,
    List<NestedHits> nestedHits,
    boolean needsPreview,
    @Nullable Integer bestScore,
    @Nullable Suggestions suggestions,
    Preliminaries.@Nullable Wanted preliminary,
    List<Preliminaries.Premise> premises) {
  /** The same for a search that is narrowed to a filter, which its preliminaries must share. */
  public Extras within(Node filter) {
    return new Extras(
        schema,
        topHits,
        collapse,
        named,
        nestedHits,
        needsPreview,
        bestScore,
        suggestions,
        preliminary == null || preliminary.expands() || preliminary.everywhere()
            ? preliminary
            : new Preliminaries.Wanted(
                preliminary.plan().within(filter), preliminary.fetches(), false, false),
        Lists.map(
            premises, each -> new Preliminaries.Premise(each.plan().within(filter), each.holds())));
  }

  public Extras withPremises(List<Preliminaries.Premise> others) {
    return new Extras(
        schema,
        topHits,
        collapse,
        named,
        nestedHits,
        needsPreview,
        bestScore,
        suggestions,
        preliminary,
        others);
  }
}
