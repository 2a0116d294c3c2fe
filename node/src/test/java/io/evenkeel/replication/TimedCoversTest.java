package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The same where edits are timed, and an owner is no different from a cover. */
class TimedCoversTest extends CoversTest {
  @Override
  Rig newRig() {
    return new Rig();
  }

  /** It needs a promise for that, and shows the edit once a second index has it. */
  @Test
  @Override
  void anOwnerWaitsNeitherForItsIndexNorForTheOthers() {
    String id = rig.putAt(first, "one");
    rig.lengthenNotice();
    List.of(0, 1, 2).forEach(each -> rig.server(each).index().stall(false));
    edit(id);
    assertThat(rig.search(first, id)).isCompletedWithValue("one");

    List.of(first, leader).forEach(each -> rig.server(each).index().resume());
    rig.run(0.02);
    assertThat(rig.search(first, id)).isCompletedWithValue("one");
    rig.run(0.3);
    assertThat(rig.search(first, id)).isCompletedWithValue("two");
  }

  @Test
  @Override
  void aCoverWaitsForItsIndexOnlyInTheShareThatWasEdited() {
    String id = rig.putAt(first, "one");
    String other = rig.putAt(leader, "other");
    rig.server(second).index().stall(false);
    edit(id);
    assertThat(search(first, id)).isEqualTo("two");

    var covered = rig.search(second, id);
    assertThat(rig.search(second, other)).isCompletedWithValue("other");
    assertThat(covered).isNotDone();
    rig.server(second).index().resume();
    assertThat(rig.await(covered)).isEqualTo("two");
  }

  @Test
  @Override
  void aCoverThatHasNotHeardThatAnEditIsClearedAsksAtOnce() {
    String id = rig.putAt(first, "one");
    rig.loseStepsTo(second);
    edit(id);

    assertThat(rig.time(() -> assertThat(search(second, id)).isEqualTo("two")))
        .isPositive()
        .isLessThan(Duration.ofMillis(5));
  }

  /** At first neither has shown the edit, which needs both indexes. */
  private Duration longestSearchByOneOfAPair() {
    String id = rig.putAt(first, "one");
    rig.kill(second);
    rig.run(15);
    rig.server(first).index().stall(false);
    edit(id);
    rig.cutBothWays(first, leader);
    rig.cutFromCoordinators(first);
    assertThat(rig.search(leader, id)).isCompletedWithValue("one");

    rig.run(0.5);
    Duration took = rig.time(() -> assertThat(search(leader, id)).isEqualTo("two"));
    assertThat(search(first, id)).isEqualTo("refused");
    return took;
  }

  @Test
  @Override
  void oneOfAPairCoversForTheOtherWithoutOutwaitingItsLease() {
    assertThat(longestSearchByOneOfAPair()).isLessThan(Duration.ofMillis(100));
  }

  @Test
  @KnownBug(value = "last-of-a-pair-holds-a-search", failsAt = "the search's wait")
  void soDoesItsFollower() {
    String id = rig.putAt(first, "one");
    rig.kill(second);
    rig.run(15);
    rig.server(leader).index().stall(false);
    edit(id);
    rig.server(leader).node().pause();

    assertThat(rig.time(() -> assertThat(search(first, id)).isEqualTo("two")))
        .as("the search's wait")
        .isLessThan(Duration.ofMillis(100));
  }

  @Test
  void aPairsLeaderThatIsOnlySlowHoldsASearchNoLongerThanItself() {
    String id = rig.putAt(first, "one");
    rig.kill(second);
    rig.run(15);
    rig.server(leader).index().stall(false);
    edit(id);
    rig.server(leader).node().pause();
    var insisting = rig.search(first, id);
    rig.run(0.07);

    var next = rig.search(first, id);
    rig.run(0.01);
    rig.server(leader).node().resume();
    rig.run(0.05);

    assertThat(insisting).isCompletedWithValue("two");
    assertThat(next).isCompletedWithValue("two");
  }

  @Test
  @KnownBug(value = "last-of-a-pair-holds-a-search", failsAt = "into the edit")
  void soDoesItsLeaderWheneverTheFollowerFallsSilent() {
    for (int micros = 0; micros < 8000; micros += 250) {
      rig = newRig();
      int leads = rig.leader();
      int follows = rig.follower(0);
      String id = rig.putAt(follows, "one");
      rig.kill(rig.follower(1));
      rig.run(15);
      rig.send(rig.op(id, "two"));
      rig.run(micros / 1e6);
      rig.server(follows).node().pause();
      rig.run(1);

      var search = rig.search(leads, id);
      rig.run(1);
      assertThat(search.getNow("still waiting"))
          .as("%d microseconds into the edit", micros)
          .isIn("one", "two");
    }
  }

  @Test
  @Override
  void aCoverThatHearsNobodyRefusesSoonAndAnswersOnceTheirLeasesAreOver() {
    String id = rig.putAt(first, "one");
    rig.server(first).index().stall(false);
    rig.loseStepsTo(first, second);
    edit(id);
    rig.server(first).node().pause();
    rig.server(second).node().pause();

    assertThat(rig.time(() -> assertThat(search(leader, id)).isEqualTo("refused")))
        .isLessThan(Duration.ofMillis(1500));
    assertThat(rig.time(() -> search(leader, id))).isLessThan(Duration.ofMillis(5));
    rig.run(15);
    assertThat(search(leader, id)).isEqualTo("two");
  }
}
