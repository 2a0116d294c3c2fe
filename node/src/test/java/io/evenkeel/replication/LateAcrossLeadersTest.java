package io.evenkeel.replication;

import static io.evenkeel.replication.Rig.superseded;
import static io.evenkeel.replication.Rig.written;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.replication.WriteOp.Arrival;
import io.evenkeel.sim.SimNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A write waits while a later one is logged, and then its group's leader changes. */
class LateAcrossLeadersTest {
  private final Rig rig = new Rig();

  @BeforeEach
  void store() {
    written(other(rig.op("a", "first").arrived(now(rig.otherRouter))));
    rig.put("b", "for a reading of the leader's clock");
    rig.run(0.1);
  }

  @Test
  void itIsSupersededAfterAHandover() {
    Arrival slow = now(rig.router);
    rig.run(0.03);
    written(other(rig.op("a", "later").arrived(now(rig.otherRouter))));
    handOver();

    superseded(rig.write(rig.op("a", "slow").arrived(slow)));
    assertThat(rig.get("a")).isEqualTo("later");
  }

  @Test
  void andAfterAFailover() {
    Arrival slow = now(rig.router);
    rig.run(0.1);
    written(other(rig.op("a", "later").arrived(now(rig.otherRouter))));
    rig.losePower(rig.leader());

    superseded(rig.write(rig.op("a", "slow").arrived(slow)));
    assertThat(rig.get("a")).isEqualTo("later");
  }

  @Test
  void anUpdateOfOtherFieldsIsApplied() {
    Arrival slow = now(rig.router);
    rig.run(0.1);
    written(other(rig.update("a", "paid", "{'pay': 1}", now(rig.otherRouter))));
    handOver();

    written(rig.write(rig.update("a", "paid and titled", "{'title': 'nurse'}", slow)));
  }

  @Test
  void aLaterWriteWithAConditionSupersedesNothing() {
    WriteResult.Written stored = rig.put("a", "second");
    Arrival slow = now(rig.router);
    rig.run(0.1);
    var condition = new Condition.IfSeqNo(stored.seqNo(), stored.term());
    written(other(rig.op("a", "later", condition).arrived(now(rig.otherRouter))));
    handOver();

    assertThat(rig.write(rig.op("a", "slow").arrived(slow))).isEqualTo(WriteErrors.LATE);
  }

  /** The followers take the entry late, so under the next leader it looks like the later one. */
  @Test
  void aWriteThatWasGivenUpDoesNotSupersedeItsClientsNext() {
    int leader = rig.leader();
    List<SimNode> followers =
        List.of(rig.server(rig.follower(0)).node(), rig.server(rig.follower(1)).node());
    followers.forEach(SimNode::pause);
    var _ = rig.otherRouter.write(List.of(rig.op("a", "given up").arrived(now(rig.otherRouter))));
    rig.run(0.3);
    rig.node(rig.otherRouter).crash(true);
    WriteOp next = rig.op("a", "next").arrived(now(rig.router));
    rig.losePower(leader);
    rig.run(0.6);
    followers.forEach(SimNode::resume);

    WriteResult result = rig.write(next);

    assertThat(rig.get("a")).isEqualTo(Rig.status(result) == 200 ? "next" : "given up");
  }

  private void handOver() {
    Group group = rig.group();
    rig.coordinator.apply(
        new Command.ChangeGroup(0, group.epoch(), rig.follower(0), group.inSync(), false));
    rig.run(0.05);
  }

  private WriteResult other(WriteOp op) {
    return rig.await(rig.otherRouter.write(List.of(op))).getFirst();
  }

  private Arrival now(DocumentClient router) {
    return new Arrival(rig.nowNanos(router), true);
  }
}
