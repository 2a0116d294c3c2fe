package io.evenkeel.replication.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.map.Checkpoint;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Group;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.map.Ranges;
import io.evenkeel.map.Seal;
import io.evenkeel.replication.ClientMessage.ScanGroup;
import io.evenkeel.replication.DeleteQuery;
import io.evenkeel.replication.DocumentClient;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.Reservation;
import io.evenkeel.replication.ScanPage;
import io.evenkeel.replication.Wanted;
import io.evenkeel.replication.WriteErrors;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.replication.cache.Excerpts;
import io.evenkeel.replication.cache.ListingCache;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.DetourNetwork;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.MemoryBudget;
import io.evenkeel.runtime.Permit;
import io.evenkeel.store.Excerpt;
import io.evenkeel.store.Stamps;
import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The {@link DocumentClient} that talks to the servers. A node has at most one. */
public final class RemoteDocuments implements DocumentClient {
  private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(3);
  private static final int SCAN_TRIES = 8;
  private static final Duration RETRY = Duration.ofMillis(500);

  private final Loop loop;
  private final Calls calls;
  private final MapSource maps;
  private final MemoryBudget memory;
  private final WriteSender writes;
  private final Turns turns;
  private final Convoys convoys;
  private final Lines lines;
  private final ContestedIds contested;
  private final ReadSender reads;
  private final RefreshSender refreshes;
  private final ListingCache cache = new ListingCache(ListingCache.ROUTER_BYTES);
  private final Excerpts excerpts = new Excerpts();

  /**
   * Where the work is done.
   *
   * @param reads has reads by id to itself, so that writes and the map do not hold them up
   * @param asker makes many reads in one task, as when a frame is answered. The reads' loop is
   *     woken through it, and so finds them all waiting and sends each server one message
   */
  public record Loops(Loop writes, Loop reads, Executor asker) {
    public static Loops of(Loop only) {
      return new Loops(only, only, Runnable::run);
    }
  }

  public RemoteDocuments(
      Loops loops, DetourNetwork network, Calls calls, MapSource maps, MemoryBudget memory) {
    loop = loops.writes;
    this.calls = calls;
    this.maps = maps;
    this.memory = memory;
    maps.subscribe(Runnable::run, cache::follow);
    writes = new WriteSender(loop, network, calls, maps);
    turns = new Turns(loop);
    convoys = new Convoys(writes, turns);
    contested = new ContestedIds(loop);
    lines = new Lines(loop, turns, contested, writes::book);
    reads =
        new ReadSender(loops.reads, loops.asker, network, calls, maps, cache, new ReadRoom(memory));
    refreshes = new RefreshSender(loop, calls, maps);
  }

  @Override
  public CompletableFuture<List<WriteResult>> write(List<WriteOp> ops, Permit permit) {
    ClusterMap map = maps.current();
    if (ops.isEmpty() || !map.laidOut()) {
      return completedFuture(Collections.nCopies(ops.size(), notLaidOut()));
    }
    var done = new CompletableFuture<List<WriteResult>>();
    Map<Integer, List<Integer>> slots = Bulk.split(ops, map.ranges());
    loop.execute(() -> Bulk.send(writes, lines, convoys, ops, map.ranges(), slots, permit, done));
    return done.thenApply(results -> noteLate(ops, results));
  }

  /** The updates that made them late may all come through other routers. */
  private List<WriteResult> noteLate(List<WriteOp> ops, List<WriteResult> results) {
    for (int at = 0; at < results.size(); at++) {
      if (WriteErrors.LATE.equals(results.get(at))) {
        contested.note(ops.get(at).indexId(), ops.get(at).id());
      }
    }
    return results;
  }

  @Override
  public long nowNanos() {
    return loop.nowNanos();
  }

  @Override
  public boolean isContested(long indexId, String id) {
    return contested.contains(indexId, id);
  }

  @Override
  public CompletableFuture<?> reserve(List<Reservation> reservations) {
    return CompletableFuture.supplyAsync(() -> lines.enter(reservations), loop)
        .thenCompose(turn -> turn);
  }

  @Override
  public void release(List<Reservation> reservations) {
    loop.execute(() -> reservations.forEach(lines::leave));
  }

  @Override
  public boolean isTooBusyFor(int count) {
    return count > Bulk.FEW_WRITES && writes.isSwamped();
  }

  @Override
  public CompletableFuture<Map<Integer, Stamps>> settleAll(
      long indexId, WriteOp.Arrival arrival, @Nullable DeleteQuery deleting, Permit permit) {
    return new Settlement(loop, writes, turns, indexId, arrival, deleting, permit).ofAll();
  }

  @Override
  public CompletableFuture<?> confirm(
      Seal seal, WriteOp.Arrival since, Set<Integer> excused, Permit permit) {
    return new SealCheck(writes, seal, since, permit).start(loop, excused);
  }

  @Override
  public CompletableFuture<List<ReadResult>> read(
      long indexId,
      List<String> ids,
      Excerpt excerpt,
      Duration timeout,
      MemoryBudget.@Nullable Claim payer) {
    return fetch(
        indexId, ids.stream().map(Wanted::newest).toList(), excerpt, timeout, timeout, payer);
  }

  @Override
  public CompletableFuture<List<ReadResult>> fetch(
      long indexId,
      List<Wanted> ids,
      Excerpt excerpt,
      Duration patience,
      Duration timeout,
      MemoryBudget.@Nullable Claim payer) {
    ClusterMap map = maps.current();
    if (ids.isEmpty() || !map.laidOut()) {
      return completedFuture(Collections.nCopies(ids.size(), ReadResult.UNCONFIRMED));
    }
    Excerpts.Known known = excerpts.of(excerpt);
    if (ids.size() > PendingRead.MOST_URGENT_IDS || !ids.getFirst().namesAVersion()) {
      return submit(indexId, ids, known, patience, timeout, payer);
    }
    // Most pages are cached, and so need not pass through the reads' loop.
    @Nullable ReadResult[] results = cache.findPage(indexId, ids, known.number);
    List<Wanted> lacking = new ArrayList<>();
    for (int i = 0; i < results.length; i++) {
      if (results[i] == null) {
        lacking.add(ids.get(i));
      }
    }
    return lacking.isEmpty()
        ? completedFuture(Arrays.asList(results))
        : submit(indexId, lacking, known, patience, timeout, payer)
            .thenApply(read -> filled(results, read));
  }

  private static List<ReadResult> filled(@Nullable ReadResult[] gapped, List<ReadResult> rest) {
    for (int i = 0, next = 0; i < gapped.length; i++) {
      gapped[i] = gapped[i] == null ? rest.get(next++) : gapped[i];
    }
    return Arrays.asList(gapped);
  }

  private CompletableFuture<List<ReadResult>> submit(
      long indexId,
      List<Wanted> ids,
      Excerpts.Known excerpt,
      Duration patience,
      Duration timeout,
      MemoryBudget.@Nullable Claim payer) {
    var read =
        new PendingRead(
            indexId,
            ids,
            excerpt,
            new ReadDeadline(loop.nowNanos(), patience, timeout),
            payer == null ? memory.new Claim() : payer);
    reads.submit(read);
    return read.done;
  }

  @Override
  public CompletableFuture<ScanPage> scan(long indexId, long fromHash, long lastHash, int limit) {
    ClusterMap map = maps.current();
    if (!map.laidOut()) {
      return CompletableFuture.failedFuture(notLaidOut().toException());
    }

    var page = new CompletableFuture<ScanPage>();
    scan(indexId, fromHash, lastHash, limit, 0, page);
    return page;
  }

  private void scan(
      long indexId,
      long fromHash,
      long lastHash,
      int limit,
      int tries,
      CompletableFuture<ScanPage> page) {
    ClusterMap map = maps.current();
    int group = map.ranges().groupOf(fromHash);
    long groupsLast = map.ranges().lastHash(group);
    boolean goesOn = Long.compareUnsigned(groupsLast, lastHash) < 0;
    var request = new ScanGroup(group, indexId, fromHash, goesOn ? groupsLast : lastHash, limit);
    List<Integer> servers = map.group(request.group()).inSyncServers();
    Address address = map.server(servers.get(tries % servers.size())).address();
    calls
        .call(address, request, SCAN_TIMEOUT)
        .whenCompleteAsync(
            (found, failure) -> {
              if (failure == null) {
                page.complete(
                    goesOn && found.next() == null
                        ? new ScanPage(found.listings(), groupsLast + 1)
                        : found);
              } else if (tries + 1 < SCAN_TRIES) {
                loop.schedule(
                    tries == 0 ? Duration.ZERO : RETRY,
                    () -> scan(indexId, fromHash, lastHash, limit, tries + 1, page));
              } else {
                page.completeExceptionally(WriteErrors.unreadable(request.group()));
              }
            },
            loop);
  }

  @Override
  public CompletableFuture<List<String>> refreshAll(List<String> indexes) {
    ClusterMap map = maps.current();
    return refreshes.await(map.ranges(), map.groups().stream().map(Group::id).toList(), indexes);
  }

  @Override
  public CompletableFuture<Checkpoint> checkpoint(IndexInfo index) {
    return maps.current().laidOut()
        ? refreshes.checkpoint(index)
        : CompletableFuture.failedFuture(notLaidOut().toException());
  }

  @Override
  public CompletableFuture<List<String>> refreshAfter(List<String> indexes, List<String> ids) {
    Ranges ranges = maps.current().ranges();
    return refreshes.await(
        ranges, ids.stream().map(id -> ranges.groupOf(Hashes.of(id))).distinct().toList(), indexes);
  }

  private static WriteResult.Failed notLaidOut() {
    return WriteErrors.unavailable("the cluster's first servers have not all started yet");
  }
}
