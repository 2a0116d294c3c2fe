package io.evenkeel.rest;

import io.evenkeel.replication.DocumentClient;
import io.evenkeel.search.SearchService;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Makes acknowledged writes searchable, and brings the scoring statistics up to date with them. */
public record Refresher(
    DocumentClient documents, SearchService searches, Coordination coordination) {
  /** Every write, now. */
  public CompletableFuture<Shards> all() {
    return finish(documents.refreshAll());
  }

  /** The writes to these ids. */
  public CompletableFuture<Shards> ids(Collection<String> ids) {
    return finish(documents.awaitSearchable(ids));
  }

  private CompletableFuture<Shards> finish(CompletableFuture<List<String>> missing) {
    return missing.thenCompose(
        names ->
            searches
                .refreshStatistics()
                .thenApply(_ -> Shards.refreshed(names, coordination.map())));
  }
}
