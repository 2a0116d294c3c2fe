package io.evenkeel.search;

import io.evenkeel.map.ServerInfo;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.parse.Expansions;
import io.evenkeel.query.parse.Preliminaries;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.store.Listing;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * The answer to a search.
 *
 * @param merged the total, less any hits that could not be fetched, and the aggregations
 * @param page the hits to show
 * @param maxScore the best score of any hit, or NaN if there is none
 * @param servers how many servers were asked
 * @param missing the servers of which some listings may be left out
 * @param timedOut whether the request's own timeout ended it, which leaves every server missing
 * @param slowest the id of the server whose answer came last, or -1
 */
public record SearchResult(
    SearchRequest request,
    Partial merged,
    List<Shown> page,
    float maxScore,
    int servers,
    List<ServerInfo> missing,
    boolean timedOut,
    int slowest,
    Inner inner) {
  /** Whether servers were asked, and none answered for any share. A timeout says so itself. */
  public boolean isUnanswered() {
    return slowest < 0 && !missing.isEmpty() && !timedOut;
  }

  /** What it has found, if it is of a preliminary search. */
  public Preliminaries.Finding finding() {
    return new Preliminaries.Finding(merged, page.stream().map(Shown::listing).toList());
  }

  /** What it has found, if it is of the preliminary search for expansions. */
  public List<Expansions.Known> expansions() {
    return Expansions.foundBy(request.plan(), merged);
  }

  public SearchResult withPage(List<Shown> other) {
    return new SearchResult(
        request, merged, other, maxScore, servers, missing, timedOut, slowest, inner);
  }

  public SearchResult withInner(Inner other) {
    return new SearchResult(
        request, merged, page, maxScore, servers, missing, timedOut, slowest, other);
  }

  /** The same, also naming the servers that were missing from a search that it was planned by. */
  public SearchResult after(SearchResult preliminary) {
    var all = new TreeSet<>(Comparator.comparingInt(ServerInfo::id));
    all.addAll(missing);
    all.addAll(preliminary.missing);
    return new SearchResult(
        request,
        merged,
        page,
        maxScore,
        Math.max(servers, all.size()),
        List.copyOf(all),
        timedOut || preliminary.timedOut,
        slowest,
        inner);
  }

  /**
   * What it takes to show the hits that lie within aggregations and collapsed hits.
   *
   * @param listings theirs, whole and by id
   * @param ofGroups by the id of a collapsed hit, a result for each of its lists of inner hits
   */
  public record Inner(Map<String, Listing> listings, Map<String, List<AggPartial>> ofGroups) {
    public static final Inner NONE = new Inner(Map.of(), Map.of());
  }

  /**
   * A hit with the version of its listing that was searched.
   *
   * @param whole whether the listing has all its source, and not just the part to show. It has if
   *     the request highlights
   */
  public record Shown(Hit hit, Listing listing, boolean whole) {
    Shown marked(Plan plan, Cursors.Mark mark) {
      return new Shown(Cursors.marked(plan, hit, mark), listing, whole);
    }
  }
}
