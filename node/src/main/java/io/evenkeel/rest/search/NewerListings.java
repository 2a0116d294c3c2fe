package io.evenkeel.rest.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.PlanCodec;
import io.evenkeel.rest.Coordination;
import io.evenkeel.rest.index.Indexes;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.rest.index.Replanning;
import io.evenkeel.search.SearchResult;
import io.evenkeel.store.Listing;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Keeps a search from showing or counting a listing that it may have misjudged: one that was
 * written under a later mapping than its plan's, and so may have a field that the plan takes for
 * unmapped.
 *
 * @param planned the index as the search's plan knew it
 * @param reading the search's plan under a mapping, with no statistics
 */
record NewerListings(
    Indexes indexes,
    Coordination coordination,
    OpenIndex planned,
    Function<OpenIndex, Plan> reading) {

  /** The same result, or else a 503. */
  CompletableFuture<SearchResult> check(SearchResult result, Executor caller) {
    int heard = indexes.reopen(planned).info().mappingVersion();
    int shown = newestShown(result);
    if (Math.max(heard, shown) <= planned.info().mappingVersion()) {
      return completedFuture(result);
    }
    CompletableFuture<?> known = shown <= heard ? completedFuture(null) : coordination.latest();
    return known.thenApplyAsync(
        _ -> {
          if (!holdsUnder(indexes.reopen(planned))) {
            throw new Replanning.Outdated(planned.name());
          }
          return result;
        },
        caller);
  }

  private static int newestShown(SearchResult result) {
    int version = 0;
    for (SearchResult.Shown shown : result.page()) {
      version = Math.max(version, shown.listing().mappingVersion());
    }
    for (Listing listing : result.inner().listings().values()) {
      version = Math.max(version, listing.mappingVersion());
    }
    return version;
  }

  private boolean holdsUnder(OpenIndex newest) {
    return Arrays.equals(
        PlanCodec.encode(reading.apply(planned)), PlanCodec.encode(reading.apply(newest)));
  }
}
