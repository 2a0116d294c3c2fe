package io.evenkeel.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.fanout.FanOutTimes.Stage;
import io.evenkeel.query.Extras;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.render.SourceFilter;
import io.evenkeel.query.result.AggPartial;
import io.evenkeel.query.result.Hit;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.Wanted;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.search.SearchResult.Inner;
import io.evenkeel.search.SearchResult.Shown;
import io.evenkeel.store.Excerpt;
import io.evenkeel.store.Listing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Fetches the very versions that one search found: those of its page, and those within its
 * aggregations and collapsed hits. Used by one thread at a time.
 */
final class VersionFetch {
  private final SearchService.Parts parts;
  private final long indexId;
  private final Duration patience;
  private final long deadlineNanos;

  /** The hits that were fetched. */
  List<Shown> page = List.of();

  Inner inner = Inner.NONE;

  /** How long the page took. */
  long pageNanos;

  /** The owners of the others. */
  final Set<Integer> lacking = new TreeSet<>();

  /**
   * Whether nobody answered for one of those. If not, they were replaced and are no longer kept.
   */
  boolean unanswered;

  VersionFetch(SearchService.Parts parts, long indexId, Duration patience, long deadlineNanos) {
    this.parts = parts;
    this.indexId = indexId;
    this.patience = patience;
    this.deadlineNanos = deadlineNanos;
  }

  /** Aggregations are walked on the worker, because that can take seconds. */
  CompletableFuture<Void> run(SearchRequest request, Found found, Executor worker) {
    boolean whole = request.needsWholeListings() || request.source().equals(SourceFilter.ALL);
    long startNanos = parts.loop().nowNanos();
    CompletableFuture<Void> fetched =
        fetch(found.page(), whole ? Excerpt.WHOLE : request.source())
            .thenAccept(
                shown -> {
                  page = shown;
                  pageNanos = parts.loop().nowNanos() - startNanos;
                  parts.fanOut().times().took(Stage.FETCH, pageNanos);
                });
    Extras extras = request.extras();
    return extras == null || !extras.needsPreview()
        ? fetched
        : fetched.thenComposeAsync(_ -> unanswered ? fetched : fetchInner(request, found), worker);
  }

  private CompletableFuture<Void> fetchInner(SearchRequest request, Found found) {
    Map<String, Hit> hits = new LinkedHashMap<>();
    MemoryBudget.Claim payer = parts.payer();
    request
        .previewAggregations(found.merged(), payer == null ? () -> {} : payer::requireWanted)
        .forEach(hit -> hits.put(hit.id(), hit));
    found.ofGroups().values().stream()
        .flatMap(List::stream)
        .flatMap(list -> ((AggPartial.TopHits) list).hits().stream())
        .forEach(hit -> hits.put(hit.id(), hit));
    return fetch(List.copyOf(hits.values()), Excerpt.WHOLE)
        .thenAccept(
            shown -> {
              Map<String, Listing> listings = new HashMap<>();
              shown.forEach(each -> listings.put(each.hit().id(), each.listing()));
              inner = new Inner(listings, found.ofGroups());
            });
  }

  private CompletableFuture<List<Shown>> fetch(List<Hit> hits, Excerpt excerpt) {
    if (hits.isEmpty()) {
      return completedFuture(List.of());
    }
    List<Wanted> versions = new ArrayList<>(hits.size());
    hits.forEach(hit -> versions.add(new Wanted(hit.id(), hit.term(), hit.seqNo())));
    Duration left = Duration.ofNanos(deadlineNanos - parts.loop().nowNanos());
    var reads = parts.documents().fetch(indexId, versions, excerpt, patience, left, parts.payer());
    // The reads' loop serves both lanes, so a large page is put together on its own lane's.
    Executor next = hits.size() > PlanCost.MAX_CHEAP_HITS ? parts.loop() : Runnable::run;
    return reads.thenApplyAsync(
        results -> pair(hits, results, excerpt.equals(Excerpt.WHOLE)), next);
  }

  private List<Shown> pair(List<Hit> hits, List<ReadResult> results, boolean whole) {
    List<Shown> shown = new ArrayList<>(hits.size());
    for (int i = 0; i < hits.size(); i++) {
      Hit hit = hits.get(i);
      if (results.get(i) instanceof ReadResult.Found(Listing listing)
          && listing.isVersion(hit.term(), hit.seqNo())) {
        shown.add(new Shown(hit, listing, whole));
      } else {
        lacking.add(hit.server());
        unanswered |= results.get(i) instanceof ReadResult.Unconfirmed;
      }
    }
    return shown;
  }
}
