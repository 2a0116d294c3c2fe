package io.evenkeel.rest;

import io.evenkeel.map.Group;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Permit;
import io.evenkeel.search.SearchService;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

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

  /**
   * Makes every earlier write searchable, or sure never to be applied. Blocks, and throws if it
   * cannot.
   */
  public void showEarlierWrites(long indexId, WriteOp.Arrival arrival, Permit permit) {
    Map<Integer, List<String>> allIds =
        coordination.map().groups().stream().collect(Collectors.toMap(Group::id, _ -> List.of()));
    // The indexes share each group's log, so one will do for all.
    Map<Integer, WriteResult.Failed> unsettled =
        documents.settle(indexId, allIds, arrival, permit).join();
    if (!unsettled.isEmpty()) {
      throw unsettled.values().iterator().next().toException();
    }
    List<String> missing = documents.refreshAll().join();
    if (!missing.isEmpty()) {
      throw ApiException.unanswered(
          missing + " did not confirm that earlier writes are searchable");
    }
  }

  private CompletableFuture<Shards> finish(CompletableFuture<List<String>> missing) {
    return missing.thenCompose(
        names ->
            searches
                .refreshStatistics()
                .thenApply(_ -> Shards.refreshed(names, coordination.map())));
  }
}
