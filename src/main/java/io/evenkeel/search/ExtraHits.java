package io.evenkeel.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.query.Collapse;
import io.evenkeel.query.Extras;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.Hit;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.search.SearchResult.Shown;
import io.evenkeel.store.Excerpt;
import io.evenkeel.store.Listing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Confirms the hits that come as an aggregation's result: those of {@code top_hits}, {@code
 * collapse} and {@code inner_hits}.
 *
 * <p>Such a hit stands for its bucket, and if it has changed only the servers know which listing
 * takes its place. So the whole search is made again, with {@link Amendments}.
 */
final class ExtraHits {
  private static final Duration CONFIRM_TIMEOUT = Duration.ofSeconds(4);

  private final SearchService.Parts parts;
  private final IndexInfo index;
  private final SearchRequest request;
  private final @Nullable Collapse collapse;
  private final Function<SearchRequest, CompletableFuture<SearchResult>> search;
  private final Executor worker;
  private final Amendments amendments;
  private final long startNanos;

  /**
   * One try's findings.
   *
   * @param firsts the page of a collapsed search
   * @param expansion the search for its inner hits, if it has any
   */
  private record Found(SearchResult main, List<Hit> firsts, @Nullable SearchResult expansion) {
    /**
     * For each first hit, a result for each list of inner hits, or none if its group is now empty.
     */
    List<List<AggPartial>> inner() {
      return expansion == null || expansion.merged().aggs().isEmpty()
          ? Collections.nCopies(firsts.size(), List.of())
          : ((AggPartial.Buckets) expansion.merged().aggs().getFirst()).subs();
    }
  }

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
    startNanos = parts.loop().nowNanos();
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
    return search
        .apply(collapse == null ? request : request.withoutHits(request.plan()))
        .thenCompose(this::expand)
        .thenComposeAsync(this::confirm, worker);
  }

  private CompletableFuture<Found> expand(SearchResult main) {
    List<Hit> firsts =
        collapse == null ? List.of() : collapse.found(main.merged()).from(request.from());
    if (collapse == null || firsts.isEmpty() || collapse.innerHits().isEmpty()) {
      return completedFuture(new Found(main, firsts, null));
    }
    return search
        .apply(request.withoutHits(collapse.expansion(request.plan(), firsts)))
        .thenApply(expansion -> new Found(main, firsts, expansion));
  }

  private CompletableFuture<SearchResult> confirm(Found found) {
    List<Hit> hits = new ArrayList<>(found.firsts());
    hits.addAll(request.previewAggregations(found.main().merged()));
    found
        .inner()
        .forEach(lists -> lists.forEach(list -> hits.addAll(((AggPartial.TopHits) list).hits())));
    List<String> ids = hits.stream().map(Hit::id).distinct().toList();
    CompletableFuture<List<ReadResult>> reads =
        ids.isEmpty()
            ? completedFuture(List.of())
            : parts.read(index, ids, Excerpt.WHOLE, CONFIRM_TIMEOUT);
    return reads.thenCompose(
        results -> {
          Map<String, ReadResult> byId = new HashMap<>();
          IntStream.range(0, ids.size())
              .forEach(
                  i ->
                      byId.put(
                          ids.get(i),
                          Objects.requireNonNullElse(amendments.get(ids.get(i)), results.get(i))));
          return settle(found, hits, byId);
        });
  }

  private CompletableFuture<SearchResult> settle(
      Found found, List<Hit> hits, Map<String, ReadResult> reads) {
    Map<String, Listing> listings = new HashMap<>();
    List<Hit> dropped = new ArrayList<>();
    for (Hit hit : hits) {
      if (reads.get(hit.id()) instanceof ReadResult.Found(Listing listing)
          && listing.seqNo() == hit.seqNo()) {
        listings.put(hit.id(), listing);
      } else {
        dropped.add(hit);
      }
    }
    boolean unreachable =
        reads.values().stream().anyMatch(ReadResult.Unconfirmed.class::isInstance);
    if (!dropped.isEmpty() && !unreachable && mayTryAgain()) {
      return amendments
          .add(
              dropped.stream().map(Hit::id).toList(),
              List.copyOf(listings.keySet()),
              CONFIRM_TIMEOUT)
          .thenCompose(_ -> attempt());
    }
    dropped.forEach(hit -> listings.remove(hit.id()));
    return completedFuture(result(found, listings, dropped));
  }

  private boolean mayTryAgain() {
    Duration timeout = request.timeout();
    return amendments.mayGoOn()
        && (timeout == null || parts.loop().nowNanos() - startNanos < timeout.toNanos());
  }

  /** The owners of hits that are still dropped are named as missing. */
  private SearchResult result(Found found, Map<String, Listing> listings, List<Hit> dropped) {
    SearchResult main = found.main();
    SearchResult last = Objects.requireNonNullElse(found.expansion(), main);
    var missing = new TreeSet<>(Comparator.comparingInt(ServerInfo::id));
    missing.addAll(main.missing());
    missing.addAll(last.missing());
    dropped.forEach(hit -> missing.add(parts.maps().current().server(hit.server())));
    List<Shown> page = new ArrayList<>(main.page());
    Map<String, List<AggPartial>> ofGroups = new HashMap<>();
    for (int i = 0; i < found.firsts().size(); i++) {
      Hit first = found.firsts().get(i);
      Listing listing = listings.get(first.id());
      if (listing != null) {
        page.add(new Shown(first, listing, true));
        ofGroups.put(first.id(), found.inner().get(i));
      }
    }
    return new SearchResult(
        request,
        main.merged(),
        page,
        collapse == null ? main.maxScore() : collapse.found(main.merged()).maxScore(),
        Math.max(main.servers(), missing.size()),
        List.copyOf(missing),
        main.timedOut() || last.timedOut(),
        main.slowest(),
        new SearchResult.Inner(listings, ofGroups));
  }
}
