package io.evenkeel.sim.cluster;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.ReadResult;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.replication.WriteResult;
import io.evenkeel.sim.SimNode;
import io.evenkeel.store.Listing;
import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Writes and reads through the routers, and hands every reply to the ids' histories. */
final class Clients {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(1);

  /** A dead router's write may still be admitted for two seconds, so its id rests for longer. */
  private static final Duration AFTER_A_DEATH = Duration.ofSeconds(3);

  /** No vagueness of their dates reverses requests that came so far apart. */
  private static final Duration WELL_AFTER = Duration.ofNanos(Timing.promise(Timing.WIDEST_WINDOW));

  private static final Duration LONGEST_HOLD = Duration.ofSeconds(5);

  private static final int CHASING_READS = 6;

  private final SimCluster cluster;
  private final RandomGenerator random;
  private final Tally tally;

  Clients(SimCluster cluster, Tally tally) {
    this.cluster = cluster;
    this.tally = tally;
    random = cluster.random();
  }

  /** Writes a few ids that have no write in flight, through a random router, and returns them. */
  List<IdHistory> writeSome(Ledger ledger) {
    List<IdHistory> ids = some(ledger).filter(id -> !id.busy()).toList();
    write(ledger, ids, ids.stream().map(id -> nextWrite(ledger, id)).toList());
    return ids;
  }

  /** As {@link #writeSome}, and some of the writes are chased by reads. */
  void writeAndChaseSome(Ledger ledger) {
    List<IdHistory> ids = writeSome(ledger);
    if (!ids.isEmpty() && random.nextInt(4) == 0) {
      chase(ledger, ids, CHASING_READS);
    }
  }

  /** Has a request lie in its router, and sends its write if a later one is applied meanwhile. */
  void writeLate(Ledger ledger) {
    IdHistory id = cluster.any(ledger.ids);
    RouterProcess router = cluster.any(cluster.routers);
    if (id.external || id.busy() || !router.node.isAlive()) {
      return;
    }
    WriteOp op =
        op(WriteOp.Kind.INDEX, ledger, id, Condition.NONE, 0)
            .arrived(new WriteOp.Arrival(router.node.nowNanos(), true));
    SimNode run = router.node;
    int firstLater = id.next();
    cluster.world.after(
        WELL_AFTER,
        () -> {
          int surelyLater = id.next();
          cluster.world.after(
              cluster.upTo(LONGEST_HOLD),
              () -> {
                if (id.floor() >= surelyLater
                    && run.isAlive()
                    && ledger.isCurrentIn(router.maps.current())) {
                  then(
                      ledger,
                      router.documents.write(List.of(op)),
                      results -> writtenLate(id, results.getFirst(), firstLater));
                }
              });
        });
  }

  private void writtenLate(IdHistory id, WriteResult result, int firstLater) {
    id.answeredLate(result, firstLater);
    tally.count(result instanceof WriteResult.Written ? Tally.SUPERSEDED : "late writes refused");
  }

  /** Reads the ids again and again while their writes are in flight, when members disagree most. */
  private void chase(Ledger ledger, List<IdHistory> ids, int reads) {
    Runnable next =
        () ->
            read(ledger, ids)
                .thenRun(
                    () -> {
                      if (reads > 1 && ids.stream().anyMatch(IdHistory::busy)) {
                        chase(ledger, ids, reads - 1);
                      }
                    });
    cluster.world.after(cluster.upTo(Duration.ofMillis(2)), next);
  }

  /** Writes a new version of each id, with no condition that could fail. */
  void overwrite(Ledger ledger, List<IdHistory> ids) {
    write(ledger, ids, ids.stream().map(id -> index(ledger, id, unconditional(id))).toList());
  }

  private void write(Ledger ledger, List<IdHistory> ids, List<WriteOp> ops) {
    RouterProcess router = cluster.any(cluster.routers);
    if (ids.isEmpty() || !router.node.isAlive() || !ledger.isCurrentIn(router.maps.current())) {
      return;
    }
    for (int i = 0; i < ids.size(); i++) {
      ids.get(i).sent(ops.get(i));
    }
    var arrival = new WriteOp.Arrival(router.node.nowNanos(), true);
    CompletableFuture<List<WriteResult>> reply =
        router.documents.write(ops.stream().map(op -> op.arrived(arrival)).toList());
    router.onDeath(
        () -> {
          if (!reply.isDone()) {
            cluster.world.after(AFTER_A_DEATH, () -> ids.forEach(IdHistory::abandoned));
          }
        });
    then(ledger, reply, results -> written(ledger, ids, results));
  }

  private void written(Ledger ledger, List<IdHistory> ids, List<WriteResult> results) {
    for (int i = 0; i < ids.size(); i++) {
      ids.get(i).answered(results.get(i), cluster.world.nowNanos());
      if (results.get(i) instanceof WriteResult.Written) {
        checkCopies(ledger, ids.get(i));
      }
      tally.count(
          results.get(i) instanceof WriteResult.Failed failed
              ? "writes failed with " + failed.status()
              : Tally.ACKNOWLEDGED);
    }
  }

  /** Whoever would answer for the id has what was just acknowledged, or a removed lease is live. */
  private void checkCopies(Ledger ledger, IdHistory id) {
    long hash = Hashes.of(id.id);
    for (ServerProcess server : cluster.servers) {
      ClusterMap map = server.maps.current();
      int group = map.ranges().groupOf(hash);
      if (server.answers(ledger, group, map)) {
        // Its store may have yet to split the group off.
        Listing stored =
            map.ranges().lineOf(group).stream()
                .map(each -> server.run().store().get(each, ledger.indexId, hash, id.id))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        id.stored(stored, server);
      }
    }
  }

  private WriteOp nextWrite(Ledger ledger, IdHistory id) {
    int kind = random.nextInt(10);
    WriteResult.Written known = id.known();
    if (kind < 2) {
      return WriteOp.delete(ledger.indexId, 1, id.id, unconditional(id));
    } else if (kind == 2 && id.external && id.floor() > 0) {
      return index(ledger, id, new Condition.External(1 + random.nextInt(id.floor()), false));
    } else if (kind == 2 && !id.external && known != null) {
      return index(ledger, id, new Condition.IfSeqNo(known.seqNo(), known.term()));
    } else if (kind == 3 && !id.external) {
      return op(WriteOp.Kind.CREATE, ledger, id, Condition.NONE);
    }
    return index(ledger, id, unconditional(id));
  }

  private static Condition unconditional(IdHistory id) {
    return id.external ? new Condition.External(id.next(), false) : Condition.NONE;
  }

  private WriteOp index(Ledger ledger, IdHistory id, Condition condition) {
    return op(WriteOp.Kind.INDEX, ledger, id, condition);
  }

  private WriteOp op(WriteOp.Kind kind, Ledger ledger, IdHistory id, Condition condition) {
    return op(kind, ledger, id, condition, id.next());
  }

  private WriteOp op(
      WriteOp.Kind kind, Ledger ledger, IdHistory id, Condition condition, int number) {
    byte[] source = IdHistory.source(number, random.nextInt(400));
    return new WriteOp(
        kind, ledger.indexId, 1, id.id, source, new long[0], new byte[0], condition, false, null);
  }

  void readSome(Ledger ledger) {
    var _ = read(ledger, some(ledger).toList());
  }

  /** Reads the ids through a random router. The future is of the raw results. */
  CompletableFuture<List<ReadResult>> read(Ledger ledger, List<IdHistory> ids) {
    return read(ledger, ids, READ_TIMEOUT);
  }

  CompletableFuture<List<ReadResult>> read(Ledger ledger, List<IdHistory> ids, Duration timeout) {
    RouterProcess router = cluster.any(cluster.routers);
    if (!router.node.isAlive() || !ledger.isCurrentIn(router.maps.current())) {
      return CompletableFuture.completedFuture(List.of(ReadResult.UNCONFIRMED));
    }
    List<Integer> floors = ids.stream().map(IdHistory::floor).toList();
    var reply =
        router.documents.read(ledger.indexId, ids.stream().map(id -> id.id).toList(), timeout);
    then(ledger, reply, results -> wasRead(ids, floors, results));
    return reply;
  }

  private void wasRead(List<IdHistory> ids, List<Integer> floors, List<ReadResult> results) {
    for (int i = 0; i < ids.size(); i++) {
      switch (results.get(i)) {
        case ReadResult.Found found -> ids.get(i).read(found.listing(), floors.get(i));
        case ReadResult.Absent _ -> ids.get(i).read(null, floors.get(i));
        case ReadResult.Unconfirmed _ -> {}
      }
      tally.count(
          results.get(i) instanceof ReadResult.Unconfirmed ? "reads unconfirmed" : Tally.READ);
    }
  }

  private Stream<IdHistory> some(Ledger ledger) {
    return Stream.generate(() -> cluster.any(ledger.ids)).limit(1 + random.nextInt(4)).distinct();
  }

  /** Checks in an event of its own, because a future would swallow the violation. */
  private <T> void then(Ledger ledger, CompletableFuture<T> reply, Consumer<T> check) {
    var _ =
        reply.whenComplete(
            (_, _) ->
                cluster.world.after(
                    Duration.ZERO,
                    () -> {
                      if (!ledger.closed) {
                        check.accept(reply.join());
                      }
                    }));
  }
}
