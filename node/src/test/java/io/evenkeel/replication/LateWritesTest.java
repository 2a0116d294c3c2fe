package io.evenkeel.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.Build;
import io.evenkeel.map.Command;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.redefine.Redefiner;
import io.evenkeel.replication.ClientMessage.WriteAttempt;
import io.evenkeel.replication.PeerMessage.Progress;
import io.evenkeel.replication.server.Replication;
import io.evenkeel.schema.Editions;
import io.evenkeel.schema.Redefinition;
import io.evenkeel.schema.Redefinition.Outcome;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.sim.SimNode;
import io.evenkeel.tasks.TaskBoard;
import io.evenkeel.tree.Tree;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Writes that are logged before a redefinition begins, and show long after. The new edition is a
 * stand-in, which is built at once and cannot read the listing "unfit".
 */
class LateWritesTest {
  private static final List<Integer> SERVERS = List.of(0, 1, 2);

  /** Far longer than a switch takes, and too short for anybody to be evicted. */
  private static final double HOLD_SECONDS = 4;

  private final Rig rig = new Rig();

  LateWritesTest() {
    define(Schema.define("{}".getBytes(UTF_8)));
    rig.run(0.1);
    SERVERS.forEach(this::startRedefiner);
  }

  @ParameterizedTest
  @CsvSource({"unfit, FAILED", "fit, SWITCHED"})
  void theSwitchWaitsForAWriteThatIsSlowToCommit(String id, Outcome outcome) {
    rig.disk(rig.follower(0)).stallSyncs(true);
    var write = rig.send(op(id));
    rig.run(0.1);
    begin();

    rig.run(HOLD_SECONDS);
    assertThat(outcome()).isNull();
    rig.disk(rig.follower(0)).stallSyncs(false);

    Rig.written(rig.await(write));
    assertEnds(outcome);
  }

  @Test
  void theSwitchWaitsForAWriteThatIsSlowToBeIndexed() {
    SERVERS.forEach(server -> rig.server(server).index().stall(false));
    Rig.written(rig.write(op("unfit")));
    begin();

    rig.run(HOLD_SECONDS);
    assertThat(outcome()).isNull();
    SERVERS.forEach(server -> rig.server(server).index().resume());

    assertEnds(Outcome.FAILED);
  }

  @Test
  void theSwitchWaitsForAWriteThatANewLeaderInherits() {
    int first = rig.leader();
    rig.drop(Progress.class, first);
    var _ = rig.send(op("unfit"));
    rig.run(0.1);
    rig.world.filter(
        (_, _, message) -> message instanceof Progress || message instanceof WriteAttempt);
    begin();
    rig.run(0.1);
    rig.coordinator.apply(
        new Command.ChangeGroup(
            0, rig.group().epoch(), rig.follower(0), rig.group().inSync(), false));

    rig.run(HOLD_SECONDS);
    assertThat(rig.leader()).isNotEqualTo(first);
    assertThat(outcome()).isNull();
    rig.heal();

    assertEnds(Outcome.FAILED);
  }

  @Test
  void aLeaderThatHasNotHeardOfItGivesNoCutoff() {
    Replication leader = rig.server(rig.leader()).replication();
    int version = index().mappingVersion();
    rig.freezeMap(rig.leader());
    begin();
    rig.run(1);

    assertThat(rig.await(leader.cutoffs(rig.indexId(), version))).containsOnlyKeys(0);
    assertThat(rig.await(leader.cutoffs(rig.indexId(), version + 1))).isEmpty();
  }

  private void startRedefiner(int id) {
    SimServer server = rig.server(id);
    SimNode node = server.node();
    SimMaps maps = rig.maps(id);
    var tree = new Tree(node.self(), maps, node.calls());
    Redefiner.start(
        new Redefiner.Parts(
            node,
            tree,
            maps,
            maps,
            TaskBoard.serve(node.calls(), node, maps, tree),
            _ -> completedFuture(true),
            null,
            InstantSource.fixed(Instant.EPOCH)),
        new Redefiner.Local(
            _ -> new Build(0, 0, 0, hasUnfit(server) ? "unfit" : null),
            (_, group) ->
                hasUnfit(server) ? SimIndex.NOT_READY : server.index().searchablePosition(group),
            edition -> server.replication().cutoffs(edition.indexId(), edition.number())));
  }

  private static boolean hasUnfit(SimServer server) {
    return server.index().searchable(0).stream().anyMatch(listing -> listing.id().equals("unfit"));
  }

  private WriteOp op(String id) {
    return rig.op(id, "text", Condition.NONE, index().mappingVersion());
  }

  private IndexInfo index() {
    return rig.map().indexes().getFirst();
  }

  private void define(String definition) {
    rig.coordinator.apply(
        new Command.UpdateIndex(rig.indexId(), index().mappingVersion(), definition));
  }

  private void begin() {
    Schema schema = Schema.parse(index().definition());
    define(Editions.begin(schema, StrictJson.newObject(), index().mappingVersion() + 1, 0, 17));
  }

  private @Nullable Outcome outcome() {
    Redefinition.End end = requireNonNull(Schema.parse(index().definition()).redefinition()).end();
    return end == null ? null : end.outcome();
  }

  private void assertEnds(Outcome expected) {
    rig.until(() -> outcome() != null);
    assertThat(outcome()).isEqualTo(expected);
  }
}
