package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which version of an edited listing a member's searches may count. */
class CountedEditsTest {
  private final Rig rig = Rig.untimed();
  private String id = "a";

  @Test
  void anEditIsAcknowledgedOnlyOnceNoMembersIndexShowsTheOlderVersion() {
    rig.put(id, "one");
    rig.run(1);
    SimIndex slow = rig.server(rig.follower(0)).index();
    slow.stall(false);
    var edit = rig.send(rig.op(id, "two"));
    rig.run(1);
    assertThat(edit).isNotDone();

    slow.resume();
    Rig.written(rig.await(edit));
  }

  private String patientGet(String id) {
    var read = rig.otherRouter.read(rig.indexId(), List.of(id), Duration.ofSeconds(4));
    return Rig.text(rig.await(read).getFirst());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void onceAReadHasShownAnEditNoMemberCountsTheOlderVersion(int slow) {
    rig.put(id, "one");
    rig.run(1);
    rig.server(slow).index().stall(false);
    rig.send(rig.op(id, "two"));
    rig.run(0.2);
    assertThat(rig.canAnswer(slow, 0)).as("nobody has seen the edit").isTrue();

    assertThat(patientGet(id)).isEqualTo("two");
    assertThat(List.of(0, 1, 2)).allMatch(each -> rig.canAnswer(each, 0) == (each != slow));
    rig.server(slow).index().resume();
    rig.until(() -> rig.canAnswer(slow, 0));
  }

  @Test
  void aMemberThatWasFrozenWhileAnEditWasReadRefusesOnceItHears() {
    rig.put(id, "one");
    rig.run(1);
    int slow = rig.follower(0);
    rig.server(slow).index().stall(false);
    rig.send(rig.op(id, "two"));
    rig.run(0.2);
    rig.server(slow).node().pause();

    assertThat(rig.get(id)).isEqualTo("two");
    rig.server(slow).node().resume();
    rig.run(0.01);
    assertThat(rig.canAnswer(slow, 0)).isFalse();
  }

  /** What a server's side of a search asks. */
  private boolean takesASearch(int server) {
    return !rig.await(rig.search(server, id)).equals("refused");
  }

  /** Returns a follower whose index lacks a committed delete of a listing that it owns. */
  private int trailADelete() {
    int slow = rig.follower(0);
    id = rig.putAt(slow, "one");
    rig.server(slow).index().stall(false);
    rig.send(WriteOp.delete(rig.indexId(), 1, id, Condition.NONE));
    rig.run(0.2);
    assertThat(takesASearch(slow)).as("nobody has seen the delete").isTrue();
    return slow;
  }

  @Test
  void onceAReadHasShownADeleteAMemberThatIsCutOffCountsTheListingNoMore() {
    int slow = trailADelete();
    rig.cutBothWays(slow, rig.leader());
    rig.cutBothWays(slow, rig.follower(1));
    rig.cutFromCoordinators(slow);

    assertThat(patientGet(id)).isEqualTo("absent");
    assertThat(takesASearch(slow)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 1, 1.6, 2, 2.4, 3})
  void norDoesOneThatIsCutOffFromTheReaderAlone(double laterSeconds) {
    int slow = trailADelete();
    rig.cutBothWays(slow, rig.leader());

    assertThat(patientGet(id)).isEqualTo("absent");
    rig.run(laterSeconds);
    assertThat(takesASearch(slow)).isFalse();
  }

  @Test
  void norOneThatWakesWithASearchAheadOfTheReadersMessage() {
    int slow = trailADelete();
    rig.server(slow).node().pause();

    assertThat(rig.get(id)).isEqualTo("absent");
    rig.server(slow).node().resume();
    var search = rig.search(slow, id);
    assertThat(search).isNotDone();
    assertThat(rig.await(search)).isEqualTo("refused");
  }

  @Test
  void norTheOtherOfASetOfTwo() {
    rig.kill(rig.follower(1));
    rig.run(15);
    rig.put(id, "one");
    rig.run(1);
    int leader = rig.leader();
    int slow =
        rig.map().group(0).inSyncServers().stream().filter(id -> id != leader).findAny().get();
    rig.server(slow).index().stall(false);
    rig.send(WriteOp.delete(rig.indexId(), 1, id, Condition.NONE));
    rig.run(0.2);
    rig.cutBothWays(slow, leader);
    rig.cutFromCoordinators(slow);

    String read = patientGet(id);
    for (int tries = 0; tries < 10 && !read.equals("absent"); tries++) {
      assertThat(read).isNotEqualTo("one");
      read = patientGet(id);
    }
    assertThat(read).isEqualTo("absent");
    assertThat(takesASearch(slow)).isFalse();
  }

  @Test
  void norAnOwnerWhosePollOutlastsItsPair() {
    int owner = rig.leader();
    int other = rig.follower(0);
    id = rig.putAt(owner, "one");
    rig.kill(rig.follower(1));
    rig.run(15);
    rig.server(owner).index().stall(false);
    rig.send(rig.op(id, "two"));
    rig.run(0.2);
    rig.cutBothWays(owner, other);
    rig.cutFromCoordinators(other);
    assertThat(rig.await(rig.search(other, id))).isEqualTo("two");

    var searches = new ArrayList<CompletableFuture<String>>();
    rig.run(1.2);
    while (rig.group().inSync().size() > 1) {
      searches.add(rig.search(owner, id));
      rig.run(0.1);
    }
    rig.run(2);
    rig.server(owner).index().resume();

    assertThat(searches).isNotEmpty().map(rig::await).doesNotContain("one");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void whileOneMemberIsFrozenUnderEditsTheOthersTakeEverySearch(int frozen) {
    rig.put(id, "one");
    rig.run(1);
    rig.send(rig.op(id, "two"));
    rig.run(0.001);
    rig.server(frozen).node().pause();

    for (int edit = 0; edit < 100; edit++) {
      rig.send(rig.op(id, "v" + edit));
      rig.run(0.05);
      assertThat(List.of(0, 1, 2))
          .filteredOn(each -> each != frozen && rig.canAnswer(each, 0))
          .isNotEmpty()
          .allMatch(this::takesASearch);
    }
  }

  @Test
  void onceAMemberHasCountedADeleteNoOtherCountsTheListing() {
    int slow = trailADelete();
    assertThat(rig.await(rig.search(rig.leader(), id))).isEqualTo("absent");

    assertThat(takesASearch(slow)).isFalse();
  }

  @Test
  void whileEveryIndexLacksAnEditOnlyItsReadsWait() {
    rig.put(id, "one");
    rig.put("b", "one");
    rig.run(1);
    List.of(0, 1, 2).forEach(each -> rig.server(each).index().stall(false));
    rig.send(rig.op(id, "two"));
    rig.run(0.2);
    var edited = rig.otherRouter.read(rig.indexId(), List.of(id), Duration.ofSeconds(4));
    var other = rig.otherRouter.read(rig.indexId(), List.of("b"), Duration.ofSeconds(4));
    rig.run(0.02);
    assertThat(other).isDone();
    rig.run(1);

    assertThat(edited).isNotDone();
    assertThat(List.of(0, 1, 2)).allMatch(each -> rig.canAnswer(each, 0));
    List.of(0, 1, 2).forEach(each -> rig.server(each).index().resume());
    assertThat(Rig.text(rig.await(edited).getFirst())).isEqualTo("two");
  }

  @Test
  void readsOfEditsThatAnIndexIsAMomentLateForMakeNoMemberRefuse() {
    rig.put(id, "v0");
    for (int edit = 1; edit <= 100; edit++) {
      rig.server(rig.follower(0)).index().stall(false);
      rig.send(rig.op(id, "v" + edit));
      rig.run(0.02);
      var read = rig.otherRouter.read(rig.indexId(), List.of(id), Duration.ofSeconds(4));
      rig.run(0.02);
      rig.server(rig.follower(0)).index().resume();

      assertThat(Rig.text(rig.await(read).getFirst())).isEqualTo("v" + edit);
      assertThat(List.of(0, 1, 2)).allMatch(each -> rig.canAnswer(each, 0));
    }
  }

  @Test
  void aDeleteIsAcknowledgedOnlyOnceNoMembersIndexShowsTheListing() {
    rig.put(id, "one");
    rig.run(1);
    SimIndex slow = rig.server(rig.follower(0)).index();
    slow.stall(false);
    var delete = rig.send(WriteOp.delete(rig.indexId(), 1, id, Condition.NONE));
    rig.run(0.5);
    rig.kill(rig.leader());
    rig.run(5);
    assertThat(delete).as("also under a new leader, which answers the retry").isNotDone();

    slow.resume();
    Rig.written(rig.await(delete));
    assertThat(slow.searchable(0)).isEmpty();
  }
}
