package io.evenkeel.search;

import io.evenkeel.map.ServerInfo;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.schema.Schema;
import io.evenkeel.search.SearchResult.Shown;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;

/**
 * One answer out of the same search's answers in several indexes. Each index scores by its own
 * statistics, as each of OpenSearch's does.
 *
 * @param origins for each hit of the page, the place of the result that it came from
 */
public record Union(SearchResult result, List<Integer> origins) {
  private record Placed(int origin, Shown shown, Hit comparable) {}

  /**
   * Throws a 400 if they cannot be merged.
   *
   * @param parts each of a search {@linkplain SearchRequest#fromTheTop from the top}, so with every
   *     hit that the page may need
   * @param schemas their indexes', in the same order
   * @param mark what the hits' scores carry as cursors
   */
  public static Union of(
      List<SearchResult> parts, List<Schema> schemas, int from, int size, Cursors.Mark mark) {
    Shapes.check(parts.stream().map(SearchResult::request).toList(), schemas);
    SearchResult first = parts.getFirst();
    Plan plan = first.request().plan();
    var all = new ArrayList<Placed>();
    var missing = new TreeSet<>(Comparator.comparingInt(ServerInfo::id));
    long total = 0;
    float maxScore = Float.NaN;
    List<AggPartial> aggs = List.of();
    for (int origin = 0; origin < parts.size(); origin++) {
      SearchResult part = parts.get(origin);
      for (Shown shown : part.page()) {
        all.add(new Placed(origin, shown, Cursors.marked(plan, shown.hit(), Cursors.Mark.NONE)));
      }
      missing.addAll(part.missing());
      total += part.merged().total();
      maxScore = Hit.better(maxScore, part.maxScore());
      aggs = Sums.plus(aggs, part.merged().aggs());
    }
    List<Placed> page =
        all.stream()
            .sorted(Comparator.comparing(Placed::comparable, Hit.order(plan)))
            .skip(from)
            .limit(size)
            .toList();
    var merged = new Partial(total, List.of(), aggs);
    first.request().previewAggregations(merged, () -> {});
    return new Union(
        new SearchResult(
            first.request(),
            merged,
            page.stream().map(each -> each.shown().marked(plan, mark)).toList(),
            maxScore,
            parts.stream().mapToInt(SearchResult::servers).max().orElse(0),
            List.copyOf(missing),
            parts.stream().anyMatch(SearchResult::timedOut),
            first.slowest(),
            SearchResult.Inner.NONE),
        page.stream().map(Placed::origin).toList());
  }
}
