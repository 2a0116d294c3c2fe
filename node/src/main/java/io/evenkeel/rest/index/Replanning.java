package io.evenkeel.rest.index;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a get or a search again if it was planned on a stale catalog.
 *
 * <p>The servers' first replies show every change that was acknowledged before the request came. So
 * one more try is enough: any later change overlaps the request, which need not give way to it.
 * That keeps a stream of new fields from starving requests. Only an index that is gone, or a try
 * that finds itself {@link Outdated}, earns another.
 *
 * @param select finds the request's indexes in the newest catalog here
 * @param stillMeant whether that catalog would lead to the same plan as these indexes did
 */
public record Replanning(
    Indexes indexes,
    Supplier<CompletableFuture<List<OpenIndex>>> select,
    Predicate<List<OpenIndex>> stillMeant) {
  private static final int MOST_TRIES = 10;

  /** A try has met listings that its plan may have misjudged. The client sees the last one. */
  public static final class Outdated extends ApiException {
    private static final long serialVersionUID = 1;

    public Outdated(String index) {
      super(
          503,
          "search_phase_execution_exception",
          "in each try, ["
              + index
              + "] was given a field that changes what the search means. Try again");
    }
  }

  /** An attempt must not end before this router has the changes that its replies named. */
  public <T> CompletableFuture<T> run(Function<List<OpenIndex>, CompletableFuture<T>> attempt) {
    return run(attempt, 1);
  }

  private <T> CompletableFuture<T> run(
      Function<List<OpenIndex>, CompletableFuture<T>> attempt, int tries) {
    return select
        .get()
        .thenCompose(
            used -> {
              CompletableFuture<T> result = Futures.attempt(() -> attempt.apply(used));
              return result
                  .handle(
                      (_, failure) ->
                          confirm(failure, tries)
                              .thenCompose(
                                  _ ->
                                      stands(used, failure, tries)
                                          ? result
                                          : run(attempt, tries + 1)))
                  .thenCompose(Function.identity());
            });
  }

  /** A request that is refused may have reached no server, which would have shown a stale map. */
  private CompletableFuture<?> confirm(@Nullable Throwable failure, int tries) {
    return tries == 1
            && failure != null
            && Futures.cause(failure) instanceof ApiException refusal
            && refusal.status() == 400
        ? indexes.latest()
        : CompletableFuture.completedFuture(null);
  }

  private boolean stands(List<OpenIndex> used, @Nullable Throwable failure, int tries) {
    if (failure != null && Futures.cause(failure) instanceof Outdated && tries < MOST_TRIES) {
      return false;
    }
    return tries == 1 ? stillMeant.test(used) : used.stream().noneMatch(indexes::isGone);
  }
}
