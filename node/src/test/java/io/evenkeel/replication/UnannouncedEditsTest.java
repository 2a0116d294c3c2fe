package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.map.Group;
import io.evenkeel.map.Replica;
import io.evenkeel.replication.PeerMessage.AskCommit;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A timed edit is shown while some member has not heard its step. Each case needs several faults at
 * once, so the simulator's chases seldom meet it.
 */
class UnannouncedEditsTest {
  private final Rig rig = new Rig();
  private final int leader = rig.leader();
  private final int first = rig.follower(0);
  private final int second = rig.follower(1);
  private final String id = rig.putAt(first, "one");

  private final List<String> wentBack = new ArrayList<>();
  private boolean shown;

  /** Only the first follower's index gets the edit, and cannot leave it out. */
  private void editForOneIndex() {
    rig.server(first).index().beForgetful(true);
    List.of(leader, second).forEach(each -> rig.server(each).index().stall(false));
    rig.send(rig.op(id, "two"));
    rig.run(0.03);
  }

  private void losePollsTo(int server) {
    rig.world.filter(
        (_, to, message) ->
            to.equals(rig.address(server)) && Rig.carries(message, AskCommit.class));
  }

  /** Searches every member again and again. */
  private void chase(double seconds) {
    for (int round = 0; round < seconds * 100; round++) {
      for (int server : List.of(leader, first, second)) {
        boolean late = shown;
        rig.search(server, id)
            .thenAccept(
                found -> {
                  shown |= found.equals("two");
                  if (late && found.equals("one")) {
                    wentBack.add("server " + server);
                  }
                });
      }
      rig.run(0.01);
    }
  }

  private void assertShownForGood() {
    assertThat(shown).isTrue();
    assertThat(wentBack).isEmpty();
  }

  private void changeGroup(int newLeader, List<Integer> servers) {
    Group group = rig.group();
    List<Replica> inSync = servers.stream().map(group::replicaOn).toList();
    rig.coordinator.apply(
        new Command.ChangeGroup(group.id(), group.epoch(), newLeader, inSync, false));
  }

  @Test
  void aLeaderThatIsNotToldLearnsFromTheEchoesWhatAFollowerInsistsOn() {
    rig.lengthenNotice();
    losePollsTo(leader);
    editForOneIndex();
    for (int write = 0; write < 20; write++) {
      rig.send(rig.op("new-" + write, "text")); // Their echoes keep the leader out of doubt.
      chase(0.1);
    }

    assertShownForGood();
  }

  @Test
  void aLeaderThatIsToldPromisesTheOtherFollowerNothingOfIt() {
    rig.lengthenNotice();
    losePollsTo(second);
    editForOneIndex();
    chase(2);

    assertShownForGood();
  }

  @Test
  void aFollowerThatIsToldIsTheWitnessOnceTheTellerIsCutOff() {
    editForOneIndex();
    rig.cutBothWays(first, leader);
    shown = rig.await(rig.search(first, id)).equals("two");
    rig.cutBothWays(first, second);
    chase(1);

    assertShownForGood();
  }

  @Test
  void theLastOfAPairShowsWhatTheOtherMayHaveInsistedOnUnheard() {
    rig.kill(second);
    rig.run(15);
    editForOneIndex();
    rig.cutBothWays(first, leader);
    rig.cutFromCoordinators(first);
    shown = rig.await(rig.search(first, id)).equals("two");
    changeGroup(leader, List.of(leader));
    rig.run(0.05);
    chase(2);

    assertShownForGood();
  }

  @Test
  void aLastMemberInsistsOnlyOnceTheOthersLeasesAreOver() {
    editForOneIndex();
    for (int other : List.of(leader, second)) {
      rig.cutBothWays(first, other);
      rig.cutFromCoordinators(other);
      rig.freezeMap(other);
    }
    changeGroup(first, List.of(first));
    chase(12);

    assertShownForGood();
  }

  @Test
  void oneOfAPairThatHasNotCommittedMustBeHeard() {
    editForOneIndex();
    List.of(leader, second).forEach(rig::freezeMap);
    List.of(leader, second).forEach(rig::cutFromCoordinators);
    rig.world.filter(
        (from, _, message) ->
            from.equals(rig.address(first)) && !(message instanceof PeerMessage.Heartbeat));
    changeGroup(leader, List.of(leader, first));
    chase(2);

    assertThat(wentBack).isEmpty();
    assertThat(shown).isFalse();
  }

  @Test
  void aSearchThatCameBeforeANewLeadersFirstCommitHasWhatTheOldOneShowed() {
    rig.run(1);
    rig.loseStepsTo(second);
    rig.send(rig.op(id, "two"));
    rig.run(0.1);
    assertThat(rig.await(rig.search(first, id))).isEqualTo("two");

    rig.world.filter(
        (from, _, message) ->
            (from.equals(rig.address(second)) && Rig.carries(message, AskCommit.class))
                || (from.equals(rig.address(leader)) && message instanceof PeerMessage.Append));
    var search = rig.search(second, id);
    changeGroup(second, List.of(leader, first, second));

    assertThat(rig.await(search)).isEqualTo("two");
  }

  /** A scroll shows each listing as of its checkpoint, or later. */
  @Test
  void aCheckpointHasNoEditThatASearchStillLeavesOut() {
    long seqNo = rig.put(id, "one").seqNo() + 1;
    List.of(leader, second).forEach(each -> rig.server(each).index().stall(false));
    rig.send(rig.op(id, "two"));
    rig.run(0.03);

    var checkpoint = rig.router.checkpoint(rig.map().indexes().getFirst());
    checkpoint.thenAccept(taken -> shown |= taken.covers(Hashes.of(id), seqNo));
    chase(2);

    assertShownForGood();
  }
}
