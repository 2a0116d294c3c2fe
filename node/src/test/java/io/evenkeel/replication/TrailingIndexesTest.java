package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When members' indexes are behind, writes wait and searches go on. */
class TrailingIndexesTest {
  private static final List<Integer> SERVERS = List.of(0, 1, 2);

  private final Rig rig = new Rig();

  @Test
  void anEditWaitsNoLongerForOneStarvedIndexThanForAFailedServer() {
    rig.put("a", "one");
    rig.server(rig.follower(0)).index().crawl();
    var edit = rig.send(rig.op("a", "two"));
    rig.run(8);

    assertThat(edit).as("the edit, after 8 s").isDone();
    Rig.written(edit.join());
  }

  @Test
  void norForTwoAsWhenNewServersStarveTheFounders() {
    rig.put("a", "one");
    rig.run(0.1);
    List.of(0, 1).forEach(server -> rig.server(server).index().crawl());
    var edit = rig.send(rig.op("a", "two"));
    rig.run(20);

    assertThat(edit).as("the edit, after 20 s").isDone();
    Rig.written(edit.join());
    assertThat(SERVERS)
        .map(server -> rig.await(rig.search(server, "a")))
        .containsExactly("refused", "refused", "two");
    assertThat(rig.time(() -> rig.put("a", "three"))).isLessThan(Duration.ofMillis(400));
  }

  @Test
  void aNewListingWaitsForAStarvedIndexOnlyOnce() {
    rig.server(0).index().crawl();

    assertThat(rig.time(() -> rig.put("a", "one"))).isLessThan(Duration.ofSeconds(11));
    assertThat(rig.time(() -> rig.put("b", "one"))).isLessThan(Duration.ofMillis(400));
    assertThat(SERVERS).allMatch(server -> rig.canAnswer(server, 0) == (server != 0));
  }

  @Test
  @KnownBug(value = "k20-growth-stalls-writes", failsAt = "the first write's wait")
  void theFirstWriteWaitsForStarvedIndexesNoLongerThanForAFailedServer() {
    rig.server(0).index().crawl();

    assertThat(rig.time(() -> rig.put("a", "one")))
        .as("the first write's wait")
        .isLessThan(Duration.ofSeconds(3));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aStarvedIndexIsCoveredUntilItHasCaughtUpAndHoldsUpOnlyTheFirstEdit(int slow) {
    rig.put("a", "one");
    rig.run(0.1);
    rig.server(slow).index().crawl();
    rig.put("a", "two");

    assertThat(rig.time(() -> rig.put("a", "three"))).isLessThan(Duration.ofMillis(400));
    for (int server : SERVERS) {
      assertThat(rig.await(rig.search(server, "a")))
          .isEqualTo(server == slow ? "refused" : "three");
    }
    catchUp();
    rig.run(0.1);
    assertThat(rig.await(rig.search(slow, "a"))).isEqualTo("three");
    assertThat(rig.group().epoch()).isOne();
  }

  @Test
  void anIndexThatHasStoppedTakesItsServerOutThoughEditsNoLongerWaitForIt() {
    rig.put("a", "one");
    rig.run(0.1);
    int stopped = rig.follower(0);
    rig.server(stopped).index().stall(true);
    rig.put("a", "two");
    rig.run(35);

    assertThat(rig.group().inSyncServers()).doesNotContain(stopped);
  }

  @Test
  void twoStarvedIndexesAreWaitedForSoThatTwoMembersCanAlwaysAnswer() {
    rig.put("a", "one");
    rig.run(0.1);
    List.of(0, 1).forEach(server -> rig.server(server).index().crawl());
    var edit = rig.send(rig.op("a", "two"));
    rig.run(8);

    assertThat(edit).isNotDone();
    assertThat(SERVERS).allMatch(server -> rig.canAnswer(server, 0));
  }

  @Test
  void aSplitOwesSearchesNoWriteThatIsUnacknowledged() {
    rig.put("a", "one");
    slowDown();
    var write = rig.send(rig.op("b", "one"));
    split();
    rig.run(3);

    assertThat(SERVERS).allMatch(server -> rig.canAnswer(server, 0) && rig.canAnswer(server, 1));
    assertThat(write).isNotDone();
    catchUp();
    Rig.written(rig.await(write));
  }

  @Test
  void anEditFromBeforeASplitIsAcknowledgedOnlyOnceItIsSearchable() {
    rig.put("a", "one");
    rig.run(0.1);
    SERVERS.forEach(server -> rig.server(server).index().stall(false));
    var edit = rig.send(rig.op("a", "two"));
    split();
    rig.run(3);

    assertThat(edit).isNotDone();
    catchUp();
    Rig.written(rig.await(edit));
  }

  @Test
  void aRefreshWaitsForBothHalvesOfASplit() {
    SERVERS.forEach(server -> rig.server(server).index().stall(false));
    rig.put("a", "one");
    var refresh = rig.router.refreshAll(List.of());
    split();
    rig.run(1);

    assertThat(refresh).isNotDone();
    catchUp();
    assertThat(rig.await(refresh)).isEmpty();
  }

  @Test
  void aMemberWhoseIndexHasNoRoomAppliesNoMoreAndIsNotEvicted() {
    int slow = rig.follower(0);
    rig.server(slow).index().fillUp();
    var first = rig.send(rig.op("a", "one"));
    rig.run(0.5);
    var second = rig.send(rig.op("b", "one"));
    rig.run(15);

    assertThat(rig.stored(slow, "b")).isNull();
    assertThat(SERVERS).allMatch(server -> rig.canAnswer(server, 0));
    assertThat(rig.group().epoch()).isOne();
    catchUp();
    Rig.written(rig.await(first));
    Rig.written(rig.await(second));
  }

  @Test
  void anIndexThatMissesItsTimeOnlyLagsButOneThatHasFailedDoesNot() {
    SERVERS.forEach(server -> rig.server(server).index().stall(false));
    rig.put("a", "one");
    rig.run(3);
    assertThat(SERVERS).noneMatch(server -> rig.canAnswer(server, 0)).allMatch(this::needsOnlyTime);

    SERVERS.forEach(server -> rig.server(server).index().fail());
    assertThat(SERVERS).noneMatch(this::needsOnlyTime);
  }

  private boolean needsOnlyTime(int server) {
    return rig.server(server).replication().needsOnlyTime(0, rig.indexId(), rig.map());
  }

  @Test
  void anExportOutwaitsIndexesThatHaveNoRoom() {
    SERVERS.forEach(server -> rig.server(server).index().fillUp());
    for (String id : List.of("a", "b")) {
      var _ = rig.send(rig.op(id, "one"));
      rig.run(0.5);
    }
    var page = rig.router.scan(rig.indexId(), 0, -1, 10);
    rig.run(10);
    catchUp();

    assertThat(rig.await(page).listings()).hasSize(2);
  }

  private void split() {
    rig.run(0.1);
    rig.coordinator.apply(new Command.WantGroups(2));
    rig.until(() -> rig.map().groups().size() == 2);
  }

  private void slowDown() {
    rig.run(0.1);
    SERVERS.forEach(server -> rig.server(server).index().crawl());
  }

  private void catchUp() {
    SERVERS.forEach(server -> rig.server(server).index().resume());
  }
}
