package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Group;
import io.evenkeel.map.ServerInfo;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReentryTest {
  private static final int BACK = 2;

  private final Rig rig = new Rig(3, 3, 1);

  @Test
  void fromTheLevelOfReturnsAServerWaitsNeitherForItsOtherGroupsNorForTheWords() {
    rig.coordinator.apply(rig.map().raising(ServerInfo.RETURNS_LEVEL));
    restart();
    rig.server(BACK).placer().readmission = new CompletableFuture<>();
    rig.server(BACK).index().keepOpening(1);

    rig.run(3);

    assertThat(joined()).containsExactly(0, 2);
    assertThat(rig.map().server(BACK).isReturning()).isTrue();
  }

  @Test
  void aServerJoinsNoGroupWhileItsIndexOpensForAnother() {
    restart();
    rig.server(BACK).index().keepOpening(1);
    rig.run(10);
    assertThat(joined()).isEmpty();

    rig.server(BACK).index().resume();
    rig.run(3);
    assertThat(joined()).containsExactly(0, 1, 2);
  }

  @Test
  void anIndexThatTakesLongKeepsNoOtherGroupWithoutACopy() {
    restart();
    rig.server(BACK).index().keepOpening(1);

    rig.run(25);

    assertThat(joined()).containsExactly(0, 2);
  }

  @Test
  void itJoinsOnceThePlacerHasReadmittedItAndWritesGoOnMeanwhile() {
    CompletableFuture<Void> levelled = restartUnlevel();
    rig.put("a", "one");
    assertThat(joined()).isEmpty();

    levelled.complete(null);
    rig.run(3);
    assertThat(joined()).containsExactly(0, 1, 2);
  }

  @Test
  void itWaitsNoLongerOnceAGroupIsDownToOneCopy() {
    var _ = restartUnlevel();

    rig.kill(0);
    rig.run(8);

    assertThat(joined()).containsExactly(0, 1, 2);
  }

  @Test
  void nobodyWaitsAfterEveryServerHasRestarted() {
    rig.load("listing", 20);
    List<Integer> all = List.of(0, 1, 2);
    all.forEach(rig::kill);
    for (int server : all) {
      rig.start(server);
      rig.server(server).placer().readmission = new CompletableFuture<>();
    }

    rig.settle();

    assertThat(joined()).containsExactly(0, 1, 2);
  }

  private CompletableFuture<Void> restartUnlevel() {
    var levelled = new CompletableFuture<Void>();
    restart();
    rig.server(BACK).placer().readmission = levelled;
    rig.run(10);
    return levelled;
  }

  private void restart() {
    rig.kill(BACK);
    rig.load("listing", 20);
    rig.start(BACK);
  }

  private List<Integer> joined() {
    return rig.map().groups().stream()
        .filter(group -> rig.map().serves(BACK, group))
        .map(Group::id)
        .toList();
  }
}
