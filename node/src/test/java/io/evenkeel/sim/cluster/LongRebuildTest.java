package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.coordinator.Tuning;
import io.evenkeel.map.Group;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.PeerMessage.CopyPiece;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.runtime.Permit;
import io.evenkeel.store.MemoryDisk;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A server comes back with an empty disk, and its copies take longer than the leader's patience.
 */
class LongRebuildTest {
  private static final Duration GRACE = Duration.ofSeconds(2);
  private static final Duration PATIENCE = GRACE.multipliedBy(5);
  private static final Duration LONG = Duration.ofMinutes(5);

  private final Outages run =
      new Outages(1, new SimCluster.Shape(3, 4, 1, 4, 3, 2), new Tuning(GRACE, 100)).settle();
  private final SimCluster cluster = run.cluster;
  private final ServerProcess emptied = cluster.servers.getLast();
  private final int id = emptied.entryIn(cluster.map()).id();
  private final List<Integer> seats = seats();

  @BeforeEach
  void load() {
    for (int i = 0; i < 120; i++) {
      var op =
          new WriteOp(
              WriteOp.Kind.INDEX,
              run.ledger.indexId,
              1,
              "job-" + i,
              new byte[64 << 10],
              new long[0],
              new byte[0],
              Condition.NONE,
              false,
              null);
      var written = cluster.routers.getFirst().documents.write(List.of(op), Permit.ALWAYS);
      cluster.await(written::isDone, LONG, () -> "no reply");
    }
  }

  @Test
  void itKeepsItsGroupsWhileItsCopiesAdvance() {
    Map<Integer, Long> lastPieceNanos = new HashMap<>();
    run.world.filter(
        (_, to, message) -> {
          if (!(message instanceof CopyPiece piece) || !to.equals(emptied.address)) {
            return false;
          }
          long now = run.world.nowNanos();
          boolean early = now - lastPieceNanos.getOrDefault(piece.group(), 0L) < 900_000_000;
          if (!early) {
            lastPieceNanos.put(piece.group(), now);
          }
          return early;
        });
    restartEmpty();
    run.world.invariant(() -> assertThat(seats()).as("its groups").isEqualTo(seats));

    run.world.runFor(PATIENCE.plusSeconds(5));
    assertThat(cluster.map().groups()).noneMatch(group -> cluster.map().serves(id, group));
    cluster.awaitRest(LONG);
  }

  @Test
  void itLosesThemIfItsCopiesStandStill() {
    run.world.filter(
        (_, to, message) ->
            message instanceof CopyPiece piece && piece.number() > 2 && to.equals(emptied.address));
    restartEmpty();

    run.world.runFor(PATIENCE.multipliedBy(3));

    assertThat(seats()).isEmpty();
  }

  private void restartEmpty() {
    emptied.kill();
    emptied.disk = new MemoryDisk();
    emptied.start();
  }

  private List<Integer> seats() {
    return cluster.map().groups().stream()
        .filter(group -> group.members().contains(id))
        .map(Group::id)
        .toList();
  }
}
