package io.evenkeel.search;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.query.Collapse;
import io.evenkeel.query.Extras;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.Hit;
import io.evenkeel.query.result.Partial;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.search.SearchResult.Shown;
import io.evenkeel.store.Excerpt;
import io.evenkeel.store.Listing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Confirms the hits that come as an aggregation's result: those of {@code top_hits}, {@code
 * collapse} and {@code inner_hits}.
 *
 * <p>Such a hit stands for its bucket, and if it has changed only the servers know which listing
 * takes its place. So the whole search is made again, with {@link Amendments}.
 */
final class ExtraHits {
  private static final int MOST_SPARE_HITS = 1000;
  private static final int MOST_TRIES = 20;

  private final SearchService.Parts parts;
  private final IndexInfo index;
  private final SearchRequest request;
  private final @Nullable Collapse collapse;
  private final Function<SearchRequest, CompletableFuture<SearchResult>> search;
  private final Executor worker;
  private final Amendments amendments;
  private int shortPages;
  private int spareGroups;

  /** The ids of the last scout's first hits, the furthest from the page first. */
  private List<String> ahead = List.of();

  /**
   * The first hits of some groups, from the page's first on.
   *
   * @param last whether no group came after them
   * @param missing the servers that their search named
   */
  private record Scouted(List<Hit> firsts, boolean last, List<Integer> missing) {}

  /**
   * One try's findings, which are all from one search.
   *
   * @param merged that search's total and aggregations, as the request has them
   * @param firsts the page of a collapsed search
   * @param inner by the id of each first hit, a result for each list of inner hits
   */
  private record Found(
      SearchResult main, Partial merged, List<Hit> firsts, Map<String, List<AggPartial>> inner) {}

  private ExtraHits(
      SearchService.Parts parts,
      IndexInfo index,
      SearchRequest request,
      Extras extras,
      Amendments amendments,
      Function<SearchRequest, CompletableFuture<SearchResult>> search,
      Executor worker) {
    this.parts = parts;
    this.index = index;
    this.request = request;
    this.collapse = extras.collapse();
    this.search = search;
    this.worker = worker;
    this.amendments = amendments;
  }

  /** Answers a request, given a {@code search} that confirms only a plan's own hits. */
  static CompletableFuture<SearchResult> search(
      SearchService.Parts parts,
      IndexInfo index,
      SearchRequest request,
      Amendments amendments,
      Function<SearchRequest, CompletableFuture<SearchResult>> search,
      Executor worker) {
    Extras extras = request.extras();
    return extras == null || !extras.needsPreview()
        ? search.apply(request)
        : new ExtraHits(parts, index, request, extras, amendments, search, worker).attempt();
  }

  private CompletableFuture<SearchResult> attempt() {
    return find().thenComposeAsync(this::confirm, worker);
  }

  private CompletableFuture<Found> find() {
    if (collapse == null || collapse.innerHits().isEmpty()) {
      return search
          .apply(collapse == null ? request : request.withoutHits(request.plan()))
          .thenApply(main -> new Found(main, main.merged(), pageOf(main.merged()), Map.of()));
    }
    return scout(collapse);
  }

  /** Finds the groups of the page, and after the first try some that could fill gaps in it. */
  private CompletableFuture<Found> scout(Collapse collapse) {
    Plan finder = collapse.finder(request.plan()).plan();
    int depth = finder.topN() + spareGroups;
    int hitsPerGroup =
        1 + collapse.innerHits().values().stream().mapToInt(each -> each.plan().topN()).sum();
    spareGroups =
        Math.min(
            2 * spareGroups + request.size() / 4 + 1,
            Math.max(request.size(), MOST_SPARE_HITS / hitsPerGroup));
    return searchWith(List.of(new AggPlan.TopHits(finder.withTopN(depth), true)))
        .thenCompose(
            scout -> {
              List<AggPartial> results = scout.merged().aggs();
              AggPartial.TopHits found =
                  results.isEmpty() ? AggPartial.TopHits.NONE : hitsOf(results.getFirst());
              return expand(
                  collapse,
                  new Scouted(
                      found.from(request.from()), found.hits().size() < depth, missing(scout)));
            });
  }

  private static List<Integer> missing(SearchResult result) {
    return result.missing().stream().map(ServerInfo::id).toList();
  }

  private CompletableFuture<SearchResult> searchWith(List<AggPlan> aggs) {
    Plan plan = request.plan();
    return search.apply(
        request.withoutHits(
            new Plan(
                plan.query(),
                plan.postFilter(),
                plan.sort(),
                plan.after(),
                plan.topN(),
                plan.scored(),
                aggs)));
  }

  private List<Hit> pageOf(Partial merged) {
    return collapse == null ? List.of() : collapse.found(merged).from(request.from());
  }

  private static AggPartial.TopHits hitsOf(AggPartial result) {
    return (AggPartial.TopHits) result;
  }

  /**
   * Makes the whole search, with the inner hits of the groups that an earlier one had on its page.
   * Where writes bring other groups onto the page all the time, it settles for the earlier ones,
   * unless a server that they lack would go unnamed.
   */
  private CompletableFuture<Found> expand(Collapse collapse, Scouted earlier) {
    List<Hit> expected = earlier.firsts();
    ahead = expected.reversed().stream().map(Hit::id).toList();
    Plan plan = request.plan();
    int own = plan.aggs().size();
    List<AggPlan> aggs = new ArrayList<>(plan.aggs());
    if (!expected.isEmpty()) {
      aggs.add(collapse.expansion(plan, expected));
      if (shortPages > 0) {
        aggs.add(collapse.finderAmong(plan, expected));
      }
    }
    List<SortValue> groups = expected.stream().map(ExtraHits::groupOf).toList();
    Predicate<Hit> isExpected = hit -> groups.contains(groupOf(hit));
    Comparator<Hit> order = Hit.order(collapse.finder(plan).plan());
    return searchWith(aggs)
        .thenCompose(
            main -> {
              Partial all = main.merged();
              List<AggPartial> results = all.aggs();
              if (results.isEmpty()) {
                return completedFuture(new Found(main, all, List.of(), Map.of()));
              }
              var merged = new Partial(all.total(), all.hits(), results.subList(0, own));
              List<Hit> page = pageOf(merged);
              boolean settles =
                  results.size() > own + 1
                      && !page.stream().allMatch(isExpected)
                      && missing(main).containsAll(earlier.missing());
              // A group that has fallen behind the earlier page would skip those in between.
              List<Hit> firsts =
                  settles
                      ? hitsOf(results.getLast()).hits().stream()
                          .filter(
                              hit -> earlier.last() || order.compare(hit, expected.getLast()) <= 0)
                          .limit(page.size())
                          .toList()
                      : page.stream().filter(isExpected).toList();
              if (firsts.size() < page.size()) {
                if (++shortPages == MOST_TRIES) {
                  throw Amendments.outrun(shortPages);
                }
                return scout(collapse);
              }
              Map<String, List<AggPartial>> inner = new HashMap<>();
              for (Hit first : firsts) {
                var buckets = (AggPartial.Buckets) results.get(own);
                inner.put(first.id(), buckets.subs().get(groups.indexOf(groupOf(first))));
              }
              return completedFuture(new Found(main, merged, firsts, inner));
            });
  }

  private static SortValue groupOf(Hit first) {
    return first.sort().getLast();
  }

  private CompletableFuture<SearchResult> confirm(Found found) {
    List<Hit> hits = new ArrayList<>(found.firsts());
    hits.addAll(request.previewAggregations(found.merged()));
    found.inner().values().forEach(lists -> lists.forEach(it -> hits.addAll(hitsOf(it).hits())));
    Map<String, Listing> listings = new HashMap<>();
    List<Hit> unread = new ArrayList<>();
    for (Hit hit : hits) {
      Shown known = amendments.recall(hit);
      if (known != null && known.whole()) {
        listings.put(hit.id(), known.listing());
      } else {
        unread.add(hit);
      }
    }
    List<String> ids = unread.stream().map(Hit::id).distinct().toList();
    return parts
        .read(index, ids, Excerpt.WHOLE, amendments.readTimeout())
        .thenCompose(
            results -> {
              Map<String, ReadResult> byId = new HashMap<>();
              IntStream.range(0, ids.size()).forEach(i -> byId.put(ids.get(i), results.get(i)));
              return settle(found, listings, unread, byId);
            });
  }

  /** Adds the hits that were just read to the confirmed listings, or tries again. */
  private CompletableFuture<SearchResult> settle(
      Found found, Map<String, Listing> listings, List<Hit> hits, Map<String, ReadResult> reads) {
    List<Shown> current = new ArrayList<>();
    List<String> outdated = new ArrayList<>();
    for (Hit hit : hits) {
      switch (requireNonNull(reads.get(hit.id()))) {
        case ReadResult.Found(Listing listing) when listing.seqNo() == hit.seqNo() -> {
          listings.put(hit.id(), listing);
          current.add(new Shown(hit, listing, true));
        }
        case ReadResult.Found _, ReadResult.Absent _ -> outdated.add(hit.id());
        case ReadResult.Unconfirmed _ -> amendments.leaveOut(hit);
      }
    }
    if (current.size() == hits.size()) {
      return completedFuture(result(found, listings));
    }
    amendments.keep(found.main().page());
    amendments.keep(current);
    return amendments
        .add(
            outdated,
            Stream.concat(ahead.stream(), listings.keySet().stream()).toList(),
            amendments.readTimeout())
        .thenCompose(_ -> attempt());
  }

  private SearchResult result(Found found, Map<String, Listing> listings) {
    SearchResult main = found.main();
    List<Shown> page = new ArrayList<>(main.page());
    for (Hit first : found.firsts()) {
      page.add(new Shown(first, requireNonNull(listings.get(first.id())), true));
    }
    return new SearchResult(
        request,
        found.merged(),
        page,
        collapse == null ? main.maxScore() : collapse.found(found.merged()).maxScore(),
        main.servers(),
        main.missing(),
        main.timedOut(),
        main.slowest(),
        new SearchResult.Inner(listings, found.inner()));
  }
}
