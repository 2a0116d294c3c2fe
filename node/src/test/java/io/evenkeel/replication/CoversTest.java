package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.replication.PeerMessage.Append;
import io.evenkeel.replication.PeerMessage.AskCommit;
import io.evenkeel.replication.PeerMessage.Owe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches never go back on an unacknowledged edit, whichever members answer them. */
class CoversTest {
  Rig rig = newRig();
  final int leader = rig.leader();
  final int first = rig.follower(0);
  final int second = rig.follower(1);
  private final AtomicInteger polls = new AtomicInteger();

  Rig newRig() {
    return Rig.untimed();
  }

  String search(int server, String id) {
    return rig.await(rig.search(server, id));
  }

  void edit(String id) {
    rig.send(rig.op(id, "two"));
    rig.run(0.03);
  }

  /** They go on logging entries. */
  private void hideCommitsFrom(Integer... servers) {
    var deaf = Stream.of(servers).map(rig::address).toList();
    rig.world.filter(
        (_, to, message) -> {
          polls.addAndGet(Rig.carries(message, AskCommit.class) ? 1 : 0);
          return message instanceof Append append
              && append.entries().isEmpty()
              && deaf.contains(to);
        });
  }

  @Test
  void anOwnerWaitsNeitherForItsIndexNorForTheOthers() {
    String id = rig.putAt(first, "one");
    List.of(0, 1, 2).forEach(each -> rig.server(each).index().stall(false));
    edit(id);
    assertThat(rig.search(first, id)).isCompletedWithValue("one");

    rig.server(first).index().resume();
    rig.run(0.01);
    assertThat(rig.search(first, id)).isCompletedWithValue("two");
  }

  @Test
  void aCoverWaitsForItsIndexOnlyInTheShareThatWasEdited() {
    String id = rig.putAt(first, "one");
    String other = rig.putAt(leader, "other");
    rig.server(second).index().stall(false);
    edit(id);
    assertThat(search(first, id)).isEqualTo("two");

    var covered = rig.search(second, id);
    assertThat(rig.search(second, other)).isCompletedWithValue("other");
    rig.run(0.5);
    rig.server(second).index().resume();
    assertThat(rig.await(covered)).isEqualTo("two");
  }

  @Test
  void aCoverThatHasNotHeardThatAnEditIsClearedAsksAtOnce() {
    String id = rig.putAt(first, "one");
    rig.world.filter(
        (_, to, message) ->
            message instanceof Append append
                && append.entries().isEmpty()
                && append.cleared() == append.committed()
                && to.equals(rig.address(second)));
    edit(id);

    assertThat(rig.time(() -> assertThat(search(second, id)).isEqualTo("two")))
        .isPositive()
        .isLessThan(Duration.ofMillis(5));
  }

  @Test
  void aCoverWhoseIndexIsStuckHoldsUpOnlyTheFirstSearches() {
    String id = rig.putAt(first, "one");
    rig.server(second).index().stall(false);
    edit(id);

    assertThat(search(second, id)).isEqualTo("refused");
    assertThat(rig.time(() -> search(second, id))).isLessThan(Duration.ofMillis(5));
  }

  @Test
  void aLeaderShowsNoEditThatOnlyItKnowsToBeCommitted() {
    String id = rig.putAt(leader, "one");
    hideCommitsFrom(first, second);
    edit(id);

    assertThat(search(leader, id)).isEqualTo("one");
    rig.server(leader).node().pause();
    assertThat(search(first, id)).isEqualTo("one");
  }

  @Test
  void coversThatHaveNotHeardOfTheCommitShareAPoll() {
    String id = rig.putAt(first, "one");
    hideCommitsFrom(second);
    edit(id);
    assertThat(search(first, id)).isEqualTo("two");
    rig.server(first).node().pause();

    var searches = new ArrayList<CompletableFuture<String>>();
    for (int i = 0; i < 100; i++) {
      searches.add(rig.search(second, id));
      rig.run(1e-6);
    }
    assertThat(searches).map(rig::await).containsOnly("two");
    assertThat(polls).hasValueBetween(2, 4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theTwoOwnersOfAListingThatIsMovingAgree(boolean newOwnerIsSlow) {
    String id = rig.putAt(first, "one");
    ClusterMap before = rig.map();
    var move = new Move(rig.indexId(), id, second);
    assertThat(rig.await(rig.server(leader).replication().move(0, List.of(move)))).isOne();
    rig.run(0.1);
    int slow = newOwnerIsSlow ? second : first;
    int quick = newOwnerIsSlow ? first : second;
    rig.server(slow).index().stall(false);
    edit(id);

    assertThat(rig.await(rig.search(quick, id, quick == first ? before : rig.map())))
        .isEqualTo("two");
    assertThat(rig.await(rig.search(slow, id, slow == first ? before : rig.map())))
        .isEqualTo("refused");
  }

  @Test
  void anOwnerWaitsForWhatItsOtherEditionMayHaveShown() {
    String id = rig.putAt(first, "one");
    SimIndex index = rig.server(first).index();
    index.addEdition();
    index.stall(false);
    edit(id);

    var search = rig.search(first, id);
    index.resume();
    assertThat(rig.await(search)).isEqualTo("two");
  }

  @Test
  void onceAScanHasShownAnEditNoSearchShowsTheOlderVersion() {
    String id = rig.putAt(first, "one");
    rig.server(first).index().stall(false);
    edit(id);

    assertThat(rig.await(rig.otherRouter.scan(rig.indexId(), 0, -1, 100)).listings())
        .map(listing -> Rig.text(new ReadResult.Found(listing)))
        .contains("two");
    assertThat(search(first, id)).isEqualTo("refused");
  }

  @Test
  void oneOfAPairCoversForTheOtherWithoutOutwaitingItsLease() {
    String id = rig.putAt(first, "one");
    rig.kill(second);
    rig.run(15);
    rig.server(first).index().stall(false);
    edit(id);
    rig.cutBothWays(first, leader);
    rig.cutFromCoordinators(first);

    assertThat(rig.time(() -> assertThat(search(leader, id)).isEqualTo("two")))
        .isLessThan(Duration.ofMillis(100));
    assertThat(search(first, id)).isEqualTo("refused");
  }

  @Test
  void oneOfAPairNeedsNobodysWordOnWhatIsCommitted() {
    String id = rig.putAt(leader, "one");
    rig.kill(second);
    rig.run(15);
    hideCommitsFrom(first);
    edit(id);
    assertThat(search(leader, id)).isEqualTo("one");
    rig.server(leader).node().pause();

    assertThat(rig.search(first, id)).isCompletedWithValue("one");
  }

  @Test
  void anOwnerDoesNotGoBackThoughThoseWhoPassedOverItHaveRestarted() {
    String id = rig.putAt(first, "one");
    rig.server(first).index().stall(false);
    edit(id);
    rig.world.filter(
        (_, to, message) -> to.equals(rig.address(first)) && Rig.carries(message, Owe.class));
    assertThat(rig.get(id)).isEqualTo("two");
    for (int server : List.of(second, leader)) {
      rig.kill(server);
      rig.start(server);
      rig.until(() -> rig.group().inSync().contains(rig.server(server).self()));
      rig.run(1);
    }

    assertThat(rig.group().inSyncServers()).contains(first);
    assertThat(search(first, id)).isEqualTo("refused");
  }

  @Test
  void aLastMemberRefusesOnlyTheShareThatTheOthersMayHaveShownAnEditOf() {
    String id = rig.putAt(first, "one");
    String other = rig.putAt(second, "other");
    hideCommitsFrom(first);
    edit(id);
    rig.server(first).node().pause();
    rig.cutBothWays(first, leader);
    rig.cutBothWays(first, second);
    assertThat(rig.get(id)).isEqualTo("two");
    rig.kill(leader);
    rig.kill(second);
    rig.server(first).node().resume();
    rig.run(30);

    assertThat(rig.group().inSyncServers()).containsExactly(first);
    assertThat(search(first, id)).isEqualTo("refused");
    assertThat(rig.search(first, id)).as("at once, from then on").isCompletedWithValue("refused");
    assertThat(rig.search(first, other)).isCompletedWithValue("other");
    rig.heal();
    rig.start(second);
    rig.run(15);
    assertThat(search(first, id)).isEqualTo("two");
  }

  /** A leader knows what it has committed, and so does either of a pair. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLastMemberThatCanKnowAnswersForEveryShareWhateverWasUnderWay(boolean led) {
    for (int micros = 0; micros < 8000; micros += 250) {
      rig = newRig();
      List<String> ids = Stream.of(0, 1, 2).map(owner -> rig.putAt(owner, "one")).toList();
      if (!led) {
        rig.server(second).node().pause();
        rig.run(5);
      }
      rig.router.write(ids.stream().map(id -> rig.op(id, "two")).toList());
      rig.run(micros / 1e6);
      (led ? List.of(first, second) : List.of(leader))
          .forEach(each -> rig.server(each).node().pause());
      rig.run(15);

      assertThat(ids)
          .as("%d microseconds into the edits", micros)
          .map(id -> search(led ? leader : first, id))
          .isSubsetOf("one", "two");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aLastFollowerAnswersForEveryOtherShareWhateverWasUnderWay(int follower) {
    for (int micros = 0; micros < 8000; micros += 250) {
      rig = newRig();
      int left = rig.follower(follower);
      int other = rig.follower(1 - follower);
      List<String> ids = Stream.of(0, 1, 2).map(owner -> rig.putAt(owner, "one")).toList();
      rig.send(rig.op(ids.getFirst(), "two"));
      rig.run(micros / 1e6);
      List.of(leader, other).forEach(each -> rig.server(each).node().pause());
      rig.run(15);

      assertThat(ids.subList(1, 3))
          .as("%d microseconds into the edit", micros)
          .map(id -> search(left, id))
          .containsOnly("one");
      rig.server(other).node().resume();
      rig.run(15);
      assertThat(search(left, ids.getFirst())).isEqualTo(rig.get(ids.getFirst()));
    }
  }

  @Test
  void aCoverThatHearsNobodyRefusesSoonAndAnswersOnceTheirLeasesAreOver() {
    String id = rig.putAt(first, "one");
    rig.server(first).index().stall(false);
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
