package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@link CountedEditsTest} holds of frozen members and of pairs, where edits are timed. */
class TimedCountedEditsTest {
  private static final List<Integer> SERVERS = List.of(0, 1, 2);

  private final Rig rig = new Rig();
  private final int leader = rig.leader();
  private final int slow = rig.follower(0);
  private final String id = rig.putAt(slow, "one");

  private String search(int server) {
    return rig.await(rig.search(server, id));
  }

  private void trailADelete() {
    rig.server(slow).index().stall(false);
    rig.loseStepsTo(slow);
    rig.send(WriteOp.delete(rig.indexId(), 1, id, Condition.NONE));
    rig.run(0.03);
  }

  private void getUntilItIsAbsent() {
    for (int tries = 0; tries < 1_000 && !rig.get(id).equals("absent"); tries++) {
      rig.run(0.001);
    }
    assertThat(rig.get(id)).isEqualTo("absent");
  }

  @Test
  void aMemberThatWakesAfterAReadHasShownADeleteCountsTheListingNoMore() {
    rig.lengthenNotice();
    trailADelete();
    assertThat(rig.search(slow, id)).as("nobody has seen the delete").isCompletedWithValue("one");
    rig.server(slow).node().pause();

    getUntilItIsAbsent();
    rig.server(slow).node().resume();
    assertThat(search(slow)).isEqualTo("refused");
  }

  @Test
  void norDoesTheOtherOfASetOfTwoThatIsCutOff() {
    rig.kill(rig.follower(1));
    rig.run(15);
    trailADelete();
    rig.cutBothWays(slow, leader);
    rig.cutFromCoordinators(slow);

    getUntilItIsAbsent();
    assertThat(search(slow)).isEqualTo("refused");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void whileOneMemberIsFrozenUnderEditsTheOthersTakeEverySearch(int frozen) {
    rig.run(1);
    rig.send(rig.op(id, "two"));
    rig.run(0.001);
    rig.server(frozen).node().pause();

    for (int edit = 0; edit < 100; edit++) {
      rig.send(rig.op(id, "v" + edit));
      rig.run(0.05);
      assertThat(SERVERS)
          .filteredOn(each -> each != frozen && rig.canAnswer(each, 0))
          .isNotEmpty()
          .noneMatch(each -> search(each).equals("refused"));
    }
  }

  @Test
  void readsOfEditsThatAnIndexIsAMomentLateForMakeNoMemberRefuse() {
    for (int edit = 1; edit <= 100; edit++) {
      rig.server(slow).index().stall(false);
      var write = rig.send(rig.op(id, "v" + edit));
      rig.run(0.02);
      var read = rig.otherRouter.read(rig.indexId(), List.of(id), Duration.ofSeconds(4));
      rig.run(0.02);
      rig.server(slow).index().resume();

      String found = Rig.text(rig.await(read).getFirst());
      assertThat(SERVERS).map(this::search).isSubsetOf(found, "v" + edit);
      Rig.written(rig.await(write));
      assertThat(SERVERS).map(this::search).containsOnly("v" + edit);
    }
  }
}
