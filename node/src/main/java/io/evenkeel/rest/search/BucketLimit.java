package io.evenkeel.rest.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.query.SearchParser;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.plan.AggPlan;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Futures;
import io.evenkeel.search.HeldView;
import io.evenkeel.search.SearchResult;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a search within the limit on buckets. Servers make more than are shown, to keep counts
 * exact. If those pass the limit, it runs again with fewer, until it has all that it shows.
 */
record BucketLimit<T>(
    Function<SearchParser, SearchRequest> parse,
    Function<Function<SearchParser, SearchRequest>, CompletableFuture<T>> search,
    Function<T, @Nullable SearchResult> resultOf) {

  CompletableFuture<T> run() {
    return search
        .apply(parse)
        .exceptionallyCompose(
            failure ->
                Futures.cause(failure) instanceof ApiException refusal
                        && refusal.type().equals(AggPlan.TOO_MANY_BUCKETS)
                    ? withFewer(Map.of(), 1)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<T> withFewer(Map<Integer, Set<String>> keys, int tries) {
    if (tries == HeldView.MOST_TRIES) {
      throw HeldView.neverSteady();
    }
    Function<SearchParser, SearchRequest> sparing =
        parser -> parse.apply(parser.under(parser.circumstances().withFewerBuckets(keys)));
    return Steps.onAThreadOfItsOwn(() -> search.apply(sparing))
        .thenCompose(
            answer ->
                Optional.ofNullable(resultOf.apply(answer))
                    .flatMap(
                        found -> found.request().aggregations().keysWanted(found.merged().aggs()))
                    .map(wanted -> withFewer(wanted, tries + 1))
                    .orElseGet(() -> completedFuture(answer)));
  }
}
