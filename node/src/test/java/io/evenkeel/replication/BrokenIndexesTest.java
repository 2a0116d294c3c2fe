package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Command;
import io.evenkeel.store.IndexProgress;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only searches wait for a search index that is closed or broken. */
class BrokenIndexesTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);

  private Rig rig = new Rig();

  private void startBroken(int server) {
    rig.start(server);
    rig.server(server).index().fail();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void theBestLogLeadsThoughItsIndexIsBroken(int last) {
    List<Integer> others = ALL.stream().filter(server -> server != last).toList();
    rig.kill(others.getFirst());
    rig.put("a", "one");
    rig.kill(others.getLast());
    rig.run(15);
    rig.kill(last);

    others.forEach(rig::start);
    startBroken(last);
    rig.run(20);

    assertThat(rig.put("a", "two").copies()).isEqualTo(3);
    assertThat(ALL).filteredOn(server -> rig.canAnswer(server, 0)).isEqualTo(others);
  }

  @Test
  void withEveryIndexBrokenAllButSearchesGoOnAndThoseLaterShowEveryWrite() {
    rig.put("a", "one");
    rig.put("b", "one");
    ALL.forEach(rig::kill);
    ALL.forEach(this::startBroken);
    rig.run(20);

    assertThat(rig.put("a", "two").copies()).isEqualTo(3);
    rig.delete("b", Condition.NONE);
    assertThat(List.of("a", "b")).map(rig::get).containsExactly("two", "absent");
    assertThat(ALL).noneMatch(server -> rig.canAnswer(server, 0));

    ALL.forEach(server -> rig.server(server).index().resume());
    rig.run(1);
    assertThat(ALL).map(server -> rig.await(rig.search(server, "a"))).containsOnly("two");
  }

  @Test
  void aMemberWhoseIndexBreaksStaysInSyncAndHoldsUpNoMove() {
    int broken = rig.follower(0);
    rig.server(broken).index().fail();
    rig.run(60);
    assertThat(rig.put("a", "one").copies()).isEqualTo(3);
    assertThat(rig.canAnswer(broken, 0)).isFalse();

    int owner = Objects.requireNonNull(rig.stored(rig.leader(), "a")).owner().server();
    var move = new Move(rig.indexId(), "a", (owner + 1) % 3);
    assertThat(rig.await(rig.server(rig.leader()).replication().move(0, List.of(move)))).isOne();

    rig.server(broken).index().resume();
    rig.run(1);
    assertThat(rig.canAnswer(broken, 0)).isTrue();
  }

  @Test
  void aRefreshPassesOverABrokenIndexWhichThenAnswersOnlyWithTheWrite() {
    rig.put("a", "one");
    SimIndex index = rig.server(rig.follower(0)).index();
    index.fail();
    index.stall(false);
    rig.put("b", "one");

    assertThat(rig.await(rig.router.refreshAll(List.of()))).isEmpty();
    index.mend();

    assertThat(index.readyPosition(0)).isNotEqualTo(IndexProgress.NOT_READY);
    assertThat(rig.canAnswer(rig.follower(0), 0)).isFalse();
  }

  @Test
  void aServerWhoseIndexIsBrokenTakesNoSoundMembersPlace() {
    rig = new Rig(4, 1, 1);
    rig.put("a", "one");
    List<Integer> members = rig.group().members();
    int spare = 6 - members.stream().mapToInt(server -> server).sum();
    rig.server(spare).index().fail();

    rig.coordinator.apply(
        new Command.SetMembers(0, members, List.of(members.get(0), members.get(1), spare)));
    rig.run(40);
    assertThat(rig.group().inSyncServers()).containsExactlyInAnyOrderElementsOf(members);

    rig.server(spare).index().resume();
    rig.run(40);
    assertThat(rig.group().inSyncServers()).contains(spare);
  }
}
