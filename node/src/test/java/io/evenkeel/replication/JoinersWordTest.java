package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.replication.PeerMessage.Append;
import io.evenkeel.replication.PeerMessage.AskCommit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader polls a pair with a pledged joiner, and only the joiner answers. */
class JoinersWordTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeaderShowsNoEditThatOnlyAJoinerKnowsToBeCommitted(boolean timed) {
    Rig rig = timed ? new Rig() : Rig.untimed();
    int follower = rig.follower(0);
    int joiner = rig.follower(1);
    String id = rig.putAt(rig.leader(), "one");
    keepPledged(rig, joiner);
    long logged = rig.entries();
    loseToFollower(rig, follower, append -> append.committed() > logged);

    assertThat(shownWhileEdited(rig, id)).doesNotContain("two");

    // The last of a pair takes itself to know of all that has been shown.
    rig.kill(rig.leader());
    rig.kill(joiner);
    rig.until(() -> rig.group().inSync().size() == 1);
    rig.run(0.1);
    assertThat(rig.await(rig.search(follower, id))).isEqualTo("one");
  }

  @Test
  void norOneWhoseStepOnlyAJoinerKnows() {
    var rig = new Rig();
    int follower = rig.follower(0);
    String id = rig.putAt(rig.leader(), "one");
    keepPledged(rig, rig.follower(1));
    long logged = rig.entries();
    loseToFollower(
        rig,
        follower,
        append -> append.announcement().due() > logged || !append.announcement().steps().isEmpty());

    assertThat(shownWhileEdited(rig, id)).doesNotContain("two");
  }

  private static void loseToFollower(Rig rig, int follower, Predicate<Append> lost) {
    rig.world.filter(
        (_, to, message) ->
            to.equals(rig.address(follower))
                && (Rig.carries(message, AskCommit.class)
                    || (message instanceof Append append && lost.test(append))));
  }

  private static List<String> shownWhileEdited(Rig rig, String id) {
    var shown = new ArrayList<String>();
    var _ = rig.send(rig.op(id, "two"));
    for (int round = 0; round < 15; round++) {
      var _ = rig.search(rig.leader(), id).thenAccept(shown::add);
      rig.run(0.2);
    }
    assertThat(shown).startsWith("one");
    return shown;
  }

  private static void keepPledged(Rig rig, int joiner) {
    rig.kill(joiner);
    rig.run(4);
    rig.cutFromCoordinators(rig.leader());
    var pledged = new AtomicBoolean();
    rig.world.filter(
        (_, _, message) -> {
          pledged.compareAndSet(false, message instanceof Append append && append.pledge() != null);
          return false;
        });
    rig.start(joiner);
    rig.until(pledged::get);
    rig.run(0.1);
  }
}
