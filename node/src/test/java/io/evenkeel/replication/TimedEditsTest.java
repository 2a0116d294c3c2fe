package io.evenkeel.replication;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.replication.PeerMessage.AskCommit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Edits take effect at a moment that the leader announces, whichever member is asked. */
class TimedEditsTest {
  private static final List<Integer> SERVERS = List.of(0, 1, 2);

  private Rig rig = new Rig();
  private final int leader = rig.leader();
  private final int first = rig.follower(0);
  private final int second = rig.follower(1);

  private String search(int server, String id) {
    return rig.await(rig.search(server, id));
  }

  private String scanned(String id) {
    return rig.await(rig.otherRouter.scan(rig.indexId(), 0, -1, 100)).listings().stream()
        .filter(listing -> listing.id().equals(id))
        .map(listing -> Rig.text(new ReadResult.Found(listing)))
        .findAny()
        .orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anEditWaitsForNoSlowIndexWhichThenRefusesOnlyThatShare(int slow) {
    String id = rig.putAt(first, "one");
    String other = rig.putAt(second, "other");
    rig.server(slow).index().stall(false);

    assertThat(rig.time(() -> rig.put(id, "two"))).isLessThan(Duration.ofMillis(100));
    assertThat(rig.get(id)).isEqualTo("two");
    for (int server : SERVERS) {
      assertThat(search(server, id)).isEqualTo(server == slow ? "refused" : "two");
      assertThat(search(server, other)).isEqualTo("other");
    }
    assertThat(rig.search(slow, id)).as("at once, by now").isCompletedWithValue("refused");
    rig.run(2);
    assertThat(rig.canAnswer(slow, 0)).as("2 s after the release").isFalse();
    rig.server(slow).index().resume();
    rig.run(0.1);
    assertThat(search(slow, id)).isEqualTo("two");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void itWaitsForASecondIndexAndMeanwhileEveryReplyHasTheOlderVersion(int quick) {
    String id = rig.putAt(first, "one");
    SERVERS.stream().filter(it -> it != quick).forEach(it -> rig.server(it).index().stall(false));
    var delete = rig.send(WriteOp.delete(rig.indexId(), 1, id, Condition.NONE));
    rig.run(1);

    assertThat(delete).isNotDone();
    assertThat(SERVERS).map(server -> search(server, id)).containsOnly("one");
    assertThat(rig.get(id)).isEqualTo("one");
    rig.server((quick + 1) % 3).index().resume();
    Rig.written(rig.await(delete));
    assertThat(SERVERS).map(server -> search(server, id)).containsOnly("absent", "refused");
  }

  /** Or whoever reads a busy listing and writes it back would always be a version behind. */
  @Test
  void aGetWaitsForACommittedEditThatIsSoonDue() {
    rig.put("a", "one");
    rig.lengthenNotice();
    var edit = rig.send(rig.op("a", "two"));
    rig.until(() -> requireNonNull(rig.stored(leader, "a")).version() == 2);
    assertThat(edit).isNotDone();

    assertThat(rig.get(rig.otherRouter, "a")).isEqualTo("two");
  }

  @Test
  void soItDoesUnderANewLeader() {
    String id = rig.putAt(first, "one");
    rig.server(first).index().stall(false);
    rig.server(leader).index().stall(false);
    var delete = rig.send(WriteOp.delete(rig.indexId(), 1, id, Condition.NONE));
    rig.run(0.5);
    rig.kill(leader);
    rig.run(5);
    assertThat(delete).isNotDone();

    rig.server(first).index().resume();
    Rig.written(rig.await(delete));
    assertThat(List.of(first, second)).map(server -> search(server, id)).containsOnly("absent");
  }

  @Test
  void aListingThatComesBackStaysDeletedUntilThatIsDue() {
    String id = rig.putAt(first, "one");
    rig.delete(id, Condition.NONE);
    List.of(first, second).forEach(each -> rig.server(each).index().stall(false));
    var write = rig.send(rig.op(id, "two"));
    rig.run(0.5);

    assertThat(write).isNotDone();
    assertThat(rig.get(id)).isEqualTo("absent");
    assertThat(SERVERS).map(server -> search(server, id)).containsOnly("absent");
  }

  @Test
  void underAStreamOfEditsAndSlowIndexesFewSearchesWaitOrPoll() {
    List<String> ids = rig.load("job-", 300);
    SERVERS.forEach(each -> rig.server(each).index().lagBy(Duration.ofMillis(60)));
    var polls = new AtomicInteger();
    rig.world.filter(
        (_, _, message) -> {
          polls.addAndGet(Rig.carries(message, AskCommit.class) ? 1 : 0);
          return false;
        });
    var slow = new AtomicInteger();
    for (String id : ids) {
      rig.send(rig.op(id, "new"));
      for (int server : SERVERS) {
        long began = rig.world.nowNanos();
        rig.search(server, id)
            .thenAccept(
                found -> {
                  boolean waited = rig.world.nowNanos() - began > 15 * Timing.MILLI;
                  slow.addAndGet(waited || found.equals("refused") ? 1 : 0);
                });
      }
      rig.run(0.01);
    }
    rig.run(5);

    assertThat(slow).as("of 900 searches").hasValueLessThan(45);
    assertThat(polls).hasValueLessThan(90);
  }

  @Test
  void theNoticeFadesOnceNoSearchNeedsIt() {
    rig.put("a", "one");
    rig.lengthenNotice();
    assertThat(rig.time(() -> rig.put("a", "two"))).isGreaterThan(Duration.ofMillis(100));

    for (int i = 0; i < 80; i++) {
      SERVERS.forEach(server -> search(server, "a"));
      rig.run(0.5);
    }
    assertThat(rig.time(() -> rig.put("a", "three"))).isLessThan(Duration.ofMillis(30));
  }

  @Test
  void andEndsWithTheSearches() {
    rig.lengthenNotice();
    rig.run(1);
    rig.put("a", "one");

    assertThat(rig.time(() -> rig.put("a", "two"))).isLessThan(Duration.ofMillis(300));
    assertThat(rig.time(() -> rig.put("a", "three"))).isLessThan(Duration.ofMillis(30));
  }

  @Test
  void renewalsDoNotKeepALeaderFromAskingForALostReport() {
    rig.put("a", "one");
    rig.lengthenNotice();
    List.of(first, second).forEach(each -> rig.server(each).index().stall(false));
    var edit = rig.send(rig.op("a", "two"));
    rig.run(0.06);
    rig.drop(PeerMessage.Progress.class, leader);
    List.of(first, second).forEach(each -> rig.server(each).index().resume());
    rig.run(0.03);
    rig.heal();
    rig.run(1);

    assertThat(edit).isDone();
  }

  @Test
  void aLeaderNeitherShowsNorAcknowledgesAStepThatNoFollowerHasHeard() {
    String id = rig.putAt(leader, "one");
    rig.loseStepsTo(first, second);
    var edit = rig.send(rig.op(id, "two"));
    rig.run(0.05);
    var search = rig.search(leader, id);
    rig.run(0.05);
    assertThat(List.of(edit, search)).noneMatch(CompletableFuture::isDone);

    rig.server(leader).node().pause();
    assertThat(search(first, id)).isEqualTo("one");
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 1, 1.6, 2, 2.4, 3})
  void aMemberThatMissedTheStepAndIsCutOffShowsTheOlderVersionNoMore(double laterSeconds) {
    for (List<Integer> unreachable : List.of(List.of(leader), List.of(leader, second))) {
      rig = new Rig();
      String id = rig.putAt(first, "one");
      rig.lengthenNotice();
      rig.server(first).index().stall(false);
      rig.loseStepsTo(first);
      rig.send(WriteOp.delete(rig.indexId(), 1, id, Condition.NONE));
      rig.run(0.03);
      assertThat(rig.search(first, id)).isCompletedWithValue("one");
      unreachable.forEach(server -> rig.cutBothWays(first, server));
      rig.cutFromCoordinators(first);

      while (!rig.get(id).equals("absent")) {
        rig.run(0.001);
      }
      rig.run(laterSeconds);
      assertThat(search(first, id)).isEqualTo("refused");
    }
  }

  @Test
  void aScanNeedsNoLeaderWhichThenGoesBackOnNothingThatItShowed() {
    String id = rig.putAt(leader, "one");
    List.of(leader, second).forEach(each -> rig.server(each).index().stall(false));
    rig.send(rig.op(id, "two"));
    rig.run(0.05);
    List.of(first, second).forEach(each -> rig.cutBothWays(leader, each));
    List.of(leader, first, second).forEach(rig::cutFromCoordinators);
    rig.server(leader).node().pause();
    rig.server(second).index().resume();

    assertThat(scanned(id)).isEqualTo("two");
    rig.server(leader).node().resume();
    assertThat(search(leader, id)).isEqualTo("refused");
    assertThat(List.of(first, second)).map(server -> search(server, id)).containsOnly("two");
  }

  @Test
  void anIndexThatCannotLeaveAnEditOutHoldsItsAnswerUntilTheOthersShowIt() {
    String id = rig.putAt(first, "one");
    List.of(leader, second).forEach(each -> rig.server(each).index().stall(false));
    rig.send(rig.op(id, "two"));
    rig.run(0.05);
    rig.server(first).index().forgetReplaced();

    assertThat(search(first, id)).isEqualTo("two");
    assertThat(List.of(leader, second)).map(server -> search(server, id)).containsOnly("refused");
  }

  @Test
  void anEditFromBeforeTheLevelRoseKeepsItsOwnRule() {
    rig = Rig.untimed();
    String before = rig.putAt(first, "one");
    String after = rig.putAt(second, "one");
    List.of(leader, second).forEach(each -> rig.server(each).index().stall(false));
    rig.send(rig.op(before, "two"));
    rig.run(0.03);
    assertThat(search(first, before)).isEqualTo("two");
    rig.node(rig.router).level().raise(TimedEdits.LEVEL);
    var edit = rig.send(rig.op(after, "two"));
    rig.run(0.03);

    assertThat(search(first, before)).isEqualTo("two");
    assertThat(search(first, after)).isEqualTo("one");
    var covered = rig.search(second, before);
    List.of(leader, second).forEach(each -> rig.server(each).index().resume());
    assertThat(rig.await(covered)).isEqualTo("two");
    Rig.written(rig.await(edit));
    assertThat(SERVERS).map(server -> search(server, after)).containsOnly("two");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void noSearchGoesBackWhileIndexesStallAtRandom(int seed) {
    var random = new Random(seed);
    List<String> ids = rig.load("job-", 300);
    Set<String> shown = new HashSet<>();
    var searches = new ArrayList<CompletableFuture<Void>>();
    for (int edits = 0; edits < ids.size(); rig.run(random.nextDouble() * 0.01)) {
      int server = random.nextInt(3);
      int kind = random.nextInt(100);
      if (kind < 3) {
        rig.server(server).index().stall(false);
      } else if (kind < 12) {
        rig.server(server).index().resume();
      } else if (kind < 20) {
        rig.send(rig.op(ids.get(edits++), "new"));
      } else {
        searches.add(check(server, ids.get(Math.max(0, edits - 1 - random.nextInt(6))), shown));
      }
    }
    SERVERS.forEach(each -> rig.server(each).index().resume());

    searches.forEach(rig::await);
    assertThat(shown).hasSizeGreaterThan(ids.size() / 2);
  }

  private CompletableFuture<Void> check(int server, String id, Set<String> shown) {
    boolean wasShown = shown.contains(id);
    return rig.search(server, id)
        .thenAccept(
            found -> {
              if (found.equals("new")) {
                shown.add(id);
              } else if (wasShown) {
                assertThat(found).as(id).isEqualTo("refused");
              }
            });
  }
}
