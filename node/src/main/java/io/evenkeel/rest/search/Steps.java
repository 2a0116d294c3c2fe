package io.evenkeel.rest.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.query.SearchParser;
import io.evenkeel.query.SearchRequest;
import io.evenkeel.query.parse.Preliminaries;
import io.evenkeel.runtime.Futures;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.Platform;
import io.evenkeel.search.HeldView;
import io.evenkeel.search.SearchResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a search of one index through its preliminary searches to its last. If that finds the
 * others out of date, it starts again on a {@link HeldView}. It passes from thread to thread, and
 * is on one at a time.
 */
final class Steps {
  /** Runs the next search that a request needs. */
  interface Runner {
    CompletableFuture<SearchResult> run(
        Function<SearchParser, SearchRequest> parse,
        @Nullable HeldView view,
        MemoryBudget.@Nullable Claim payer);
  }

  private final Runner runner;
  private final Function<SearchParser, SearchRequest> request;
  private final MemoryBudget.@Nullable Claim payer;

  /** What each step of this try holds, but for a last one that has succeeded. */
  private final List<MemoryBudget.Claim> charges = new ArrayList<>(1);

  private @Nullable HeldView view;
  private int tries;

  Steps(
      Runner runner,
      Function<SearchParser, SearchRequest> request,
      MemoryBudget.@Nullable Claim payer) {
    this.runner = runner;
    this.request = request;
    this.payer = payer;
  }

  CompletableFuture<SearchResult> run() {
    return step(request)
        .whenComplete(
            (_, _) -> {
              charges.forEach(MemoryBudget.Claim::release);
              charges.clear();
            })
        .exceptionallyCompose(this::startAgain);
  }

  private CompletableFuture<SearchResult> startAgain(Throwable failure) {
    if (!(Futures.cause(failure) instanceof HeldView.Needed needed)) {
      return CompletableFuture.failedFuture(failure);
    } else if (++tries == HeldView.MOST_TRIES) {
      throw HeldView.neverSteady();
    }
    view = needed.next();
    return onAThreadOfItsOwn(this::run);
  }

  private CompletableFuture<SearchResult> step(Function<SearchParser, SearchRequest> parse) {
    MemoryBudget.Claim charge = payer == null ? null : payer.part();
    if (charge != null) {
      charge.requireWanted();
      charges.add(charge);
    }
    return Futures.attempt(() -> runner.run(parse, view, charge))
        .thenCompose(
            result -> {
              if (!result.request().awaitsPreliminary()) {
                charges.remove(charge);
                return completedFuture(result);
              }
              if (charge != null) {
                charge.add(
                    (long) SearchEndpoints.BYTES_PER_SKIPPED_HIT * result.merged().hits().size());
              }
              return onAThreadOfItsOwn(() -> step(knowing(result, parse)))
                  .thenApply(last -> last.after(result));
            });
  }

  /** Parsing with findings may take too long for a network thread. */
  static <T> CompletableFuture<T> onAThreadOfItsOwn(Supplier<CompletableFuture<T>> work) {
    return CompletableFuture.supplyAsync(work, Platform.threads(Thread::startVirtualThread))
        .thenCompose(Function.identity());
  }

  /** The same parsing with one more finding. The latest is given to the parser first. */
  private static Function<SearchParser, SearchRequest> knowing(
      SearchResult preliminary, Function<SearchParser, SearchRequest> parse) {
    if (preliminary.request().awaitsExpansions()) {
      var found = preliminary.expansions();
      return parser -> parse.apply(parser.withExpansions(found));
    }
    Preliminaries.Finding finding = preliminary.finding();
    return parser -> parse.apply(parser.under(parser.circumstances().withEarlier(finding)));
  }
}
