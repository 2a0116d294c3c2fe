package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.replication.Condition.NoIndex;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader says whether a request is late (429) or not (409) for an index that is not there. */
class AbsentIndexesTest {
  private final Rig rig = new Rig();

  @BeforeEach
  void letTheLeaderAge() {
    rig.run(3);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.05, 1, 60})
  void aRequestGivesWayToALaterDeletionOfItsIndexUnlessItsAliasHasMoved(double secondsLater) {
    long index = rig.indexId();
    WriteOp.Arrival request = now(rig.router);
    rig.run(secondsLater);
    rig.coordinator.apply(new Command.DeleteIndex(index));
    rig.run(0.1);

    assertThat(ask(index, "a", Condition.NEVER, request)).isEqualTo(429);
    assertThat(ask(index, "a", Condition.MOVED, request)).isEqualTo(409);
  }

  @Test
  void butNotToOneThatItsLeaderAlreadyKnewOf() {
    long index = rig.indexId();
    rig.put("a", "for a reading of the clock, which then grows old");
    rig.run(20);
    rig.coordinator.apply(new Command.DeleteIndex(index));
    rig.until(() -> rig.maps(rig.leader()).current().index(index) == null);
    WriteOp.Arrival request = now(rig.router);

    assertThat(ask(index, "a", Condition.NEVER, request)).isEqualTo(409);
  }

  @Test
  void aDeleteThatFoundNoIndexRefusesOnlyEarlierWritesOfItsNameAndId() {
    WriteOp.Arrival earlier = now(rig.router);
    rig.run(0.05);
    deleteInNoIndex(now(rig.otherRouter));

    assertThat(askNoIndex("jobs", "a", now(rig.router))).isEqualTo(409);
    assertThat(askNoIndex("jobs", "a", earlier)).isEqualTo(429);
    assertThat(askNoIndex("jobs", "b", earlier)).isEqualTo(409);
    assertThat(askNoIndex("logs", "a", earlier)).isEqualTo(409);
  }

  @Test
  void aSlowerDeleteDoesNotHideIt() {
    WriteOp.Arrival slower = now(rig.otherRouter);
    rig.run(0.5);
    WriteOp.Arrival write = now(rig.router);
    rig.run(0.5);
    deleteInNoIndex(now(rig.otherRouter));
    deleteInNoIndex(slower);

    assertThat(askNoIndex("jobs", "a", write)).isEqualTo(429);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNewLeaderRefusesOnlyIfThereWasSuchADelete(boolean deleted) {
    WriteOp.Arrival request = now(rig.router);
    rig.run(0.5);
    if (deleted) {
      deleteInNoIndex(now(rig.otherRouter));
    }
    rig.kill(rig.leader());

    assertThat(askNoIndex("jobs", "a", request)).isEqualTo(deleted ? 429 : 409);
  }

  private void deleteInNoIndex(WriteOp.Arrival request) {
    WriteOp op = WriteOp.delete(NoIndex.INDEX_ID, 0, "a", new NoIndex("jobs", true));
    List<WriteResult> results = rig.await(rig.otherRouter.write(List.of(op.arrived(request))));
    assertThat(results).extracting(Rig::status).containsExactly(409);
  }

  private int askNoIndex(String name, String id, WriteOp.Arrival request) {
    return ask(NoIndex.INDEX_ID, id, new NoIndex(name, false), request);
  }

  private int ask(long index, String id, Condition condition, WriteOp.Arrival request) {
    return Rig.status(rig.write(WriteOp.delete(index, 0, id, condition).arrived(request)));
  }

  private WriteOp.Arrival now(DocumentClient router) {
    return new WriteOp.Arrival(rig.nowNanos(router), true);
  }
}
