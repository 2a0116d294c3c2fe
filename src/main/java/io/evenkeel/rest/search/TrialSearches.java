package io.evenkeel.rest.search;

import io.evenkeel.http.Params;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.runtime.Futures;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;

/**
 * A few cheap searches of the real index, whose answers are dropped. They open a starting router's
 * connections, fetch its statistics, and load the code that {@link MockSearches} cannot reach.
 * Thread-safe.
 */
public final class TrialSearches {
  private static final Map<String, String> SEARCH = Map.of("q", "teacher", "_source", "title");

  private final Searcher searcher;
  private final Semaphore left = new Semaphore(500);
  private final Semaphore atOnce = new Semaphore(4);

  public TrialSearches(Searcher searcher) {
    this.searcher = searcher;
  }

  /** Starts one, unless there is no index, enough are running, or enough have run. */
  public void startOne() {
    List<IndexInfo> indexes = searcher.coordination().map().indexes();
    if (!indexes.isEmpty() && atOnce.tryAcquire() && left.tryAcquire()) {
      Futures.attempt(
              () ->
                  searcher.search(
                      new Params(Map.of("index", indexes.getFirst().name())),
                      parser -> parser.search(new byte[0], SEARCH),
                      Runnable::run))
          .whenComplete((_, _) -> atOnce.release());
    }
  }
}
