package io.evenkeel.rest;

import io.evenkeel.replication.DeleteQuery;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.rest.index.OpenIndex;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.Permit;
import io.evenkeel.search.SearchService;
import io.evenkeel.store.Stamps;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Makes acknowledged writes searchable, and brings the scoring statistics up to date with them. */
public record Refresher(
    DocumentClient documents, SearchService searches, Coordination coordination) {
  /** What a request is to delete from one index. */
  public record Delete(long indexId, DeleteQuery query) {}

  /** Every write, now. It waits for an index that is being rebuilt if that is named, or none is. */
  public CompletableFuture<Shards> all(List<String> indexes) {
    return finish(documents.refreshAll(indexes));
  }

  /** The same for a request that wrote these ids, which waits for no failure in other groups. */
  public CompletableFuture<Shards> after(List<String> indexes, List<String> ids) {
    return finish(documents.refreshAfter(indexes, ids));
  }

  /**
   * Makes every earlier write committed, or sure never to be applied. Blocks, and throws if it
   * cannot. Returns the request's {@linkplain DocumentClient#settleAll start} in each group.
   *
   * @param deletes none unless the request is a delete by query
   */
  public Map<Integer, Stamps> settleEarlierWrites(
      List<OpenIndex> indexes, List<Delete> deletes, WriteOp.Arrival arrival, Permit permit) {
    return deletes.isEmpty()
        ? documents.settleAll(indexes.getFirst().id(), arrival, null, permit).join()
        : deletes.stream()
            .map(each -> documents.settleAll(each.indexId, arrival, each.query, permit).join())
            .toList()
            .getFirst();
  }

  /** Makes those searchable. Blocks, and throws if it cannot. */
  public void showEarlierWrites(List<OpenIndex> indexes) {
    List<String> missing =
        documents.refreshAll(indexes.stream().map(OpenIndex::name).toList()).join();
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
