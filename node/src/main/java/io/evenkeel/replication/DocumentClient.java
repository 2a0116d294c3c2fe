package io.evenkeel.replication;

import io.evenkeel.map.Checkpoint;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.Seal;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.Permit;
import io.evenkeel.store.Excerpt;
import io.evenkeel.store.Stamps;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A router's way to the listings. It finds the servers, batches, and retries through changes of
 * leader. Any thread may call it. Futures complete on its loop, so hand long work to another
 * thread.
 */
public interface DocumentClient {
  /**
   * Writes, and gives one result per write, in order. Writes to one id apply in order, within a
   * call and from one call to the next. Nothing is sent, or sent again, unless the permit holds.
   */
  CompletableFuture<List<WriteResult>> write(List<WriteOp> ops, Permit permit);

  default CompletableFuture<List<WriteResult>> write(List<WriteOp> ops) {
    return write(ops, Permit.ALWAYS);
  }

  /**
   * Puts a request in line for the ids that it is about to read and then write, or changes its
   * families there. It completes when the request's turn has come in this router, or it has waited
   * too long. Later writes of those ids wait until it calls {@link #release}. A {@linkplain
   * Reservation#PLAIN plain} write reads nothing, so it waits only when it is written.
   */
  default CompletableFuture<?> reserve(List<Reservation> reservations) {
    return CompletableFuture.completedFuture(true);
  }

  default void release(List<Reservation> reservations) {}

  /** The clock that dates its router's requests. */
  default long nowNanos() {
    return 0;
  }

  /** Whether updates and other writes are likely to race for that id. Any thread may ask. */
  default boolean isContested(long indexId, String id) {
    return false;
  }

  /**
   * Whether a new request with so many writes should be refused whole, before any work is spent on
   * it, since most groups would soon refuse their parts of it.
   */
  default boolean isTooBusyFor(int writes) {
    return false;
  }

  /**
   * Settles every write whose outcome is unknown to its client, in every index: reads that follow
   * see it, or it is never applied. It logs nothing. By group, or for one that is split off later
   * by the group that it came from, it gives when the request came and the last entry was logged.
   * Any listing's stamps can be compared with those for as long as the request runs, whoever leads.
   * It fails with the error of a group that did not.
   *
   * @param deleting the query of a delete, which no earlier write to that index is then to undo
   */
  CompletableFuture<Map<Integer, Stamps>> settleAll(
      long indexId, WriteOp.Arrival arrival, @Nullable DeleteQuery deleting, Permit permit);

  /**
   * Has each group's leader confirm that it holds back writes under a seal of this router's map,
   * and has logged none to those indexes since that time. It fails with the first group that does
   * not: with {@link WriteErrors#LATE} if that may have.
   *
   * @param excused the groups that need not be asked
   */
  CompletableFuture<?> confirm(
      Seal seal, WriteOp.Arrival since, Set<Integer> excused, Permit permit);

  /**
   * Reads, and gives one result per id, in order, by the timeout at the latest. It fails with a 413
   * if the listings could never fit the router's memory, and with a 429 if they do not fit now.
   *
   * @param payer the request that holds the listings' memory meanwhile, and that a refusal ends, or
   *     null if the read stands alone
   */
  CompletableFuture<List<ReadResult>> read(
      long indexId,
      List<String> ids,
      Excerpt excerpt,
      Duration timeout,
      MemoryBudget.@Nullable Claim payer);

  default CompletableFuture<List<ReadResult>> read(
      long indexId, List<String> ids, Duration timeout) {
    return read(indexId, ids, Excerpt.WHOLE, timeout, null);
  }

  /**
   * As {@link #read}, but of versions that a search has found, which may come from this router's
   * cache. For one that is no longer kept, it reads the newest.
   *
   * @param patience it ends sooner than the timeout once it has got nothing for this long, unless
   *     it only waits for its turn at a server that is answering others
   */
  CompletableFuture<List<ReadResult>> fetch(
      long indexId,
      List<Wanted> versions,
      Excerpt excerpt,
      Duration patience,
      Duration timeout,
      MemoryBudget.@Nullable Claim payer);

  /**
   * Reads about {@code limit} listings in order of unsigned hash, from a range. A page ends where
   * its group does. It fails with a 503 if no member of the group answers.
   */
  CompletableFuture<ScanPage> scan(long indexId, long fromHash, long lastHash, int limit);

  /**
   * Waits until every acknowledged write is searchable at every in-sync member.
   *
   * @param indexes the names of those that matter, or none for all. Any other is passed over while
   *     it is being rebuilt
   * @return the names of the servers that did not confirm in time; usually none
   */
  CompletableFuture<List<String>> refreshAll(List<String> indexes);

  /**
   * A point after every acknowledged write to the index, up to which all are searchable. It needs
   * {@link Checkpoint#LEVEL}, but no leader, and fails with a 503 if a group cannot be read.
   */
  CompletableFuture<Checkpoint> checkpoint(IndexInfo index);

  /**
   * As {@link #refreshAll}, after writes to these ids. A server that holds none of them is named
   * without a wait if it is down or cut off.
   */
  CompletableFuture<List<String>> refreshAfter(List<String> indexes, List<String> ids);
}
