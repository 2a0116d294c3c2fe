package io.evenkeel.map;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.Health.Status;
import io.evenkeel.runtime.FeatureLevel;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HealthTest {
  @Test
  void silentServersMakeItYellowAndThenRed() {
    ClusterMap map = layOut(3, List.of(0, 1, 2));
    Health health = Health.of(map, 3);

    assertThat(health.withSilent(map, List.of()).status()).isEqualTo(Status.GREEN);
    assertThat(health.withSilent(map, map.servers().subList(0, 1)).status())
        .isEqualTo(Status.YELLOW);
    assertThat(health.withSilent(map, map.servers().subList(0, 2)).status()).isEqualTo(Status.RED);
  }

  @Test
  void aGroupOfTwoIsYellowOnlyWhereThereWereMachinesForThree() {
    ClusterMap shrunk = layOut(3, List.of(0, 1));
    Health health = Health.of(shrunk, 3).withShrunkGroups(shrunk, 3);
    assertThat(health.status()).isEqualTo(Status.YELLOW);
    assertThat(health.problems()).singleElement().asString().contains("fewer than 3 copies");

    ClusterMap small = layOut(2, List.of(0, 1));
    assertThat(Health.of(small, 2).withShrunkGroups(small, 3).status()).isEqualTo(Status.GREEN);
  }

  @Test
  void aMachineThatJoinedLaterAndWasLostCountsToo() {
    var state = new MapState(3, MapState.Snapshot.of(layOut(2, List.of(0, 1))));
    state.apply(List.of(FirstAssignment.exampleServer(2)));
    state.apply(List.of(new Command.DeclareLost(2)));
    ClusterMap map = state.map();

    assertThat(Health.of(map, 2).withShrunkGroups(map, 3).status()).isEqualTo(Status.YELLOW);
  }

  @Test
  void aGroupThatLacksAZoneWithARunningServerIsYellow() {
    ClusterMap narrow = layOut(4, List.of(0, 1, 3));
    assertThat(Health.of(narrow, 4).withZones(narrow).status()).isEqualTo(Status.YELLOW);

    ClusterMap wide = layOut(4, List.of(1, 2, 3));
    assertThat(Health.of(wide, 4).withZones(wide).status()).isEqualTo(Status.GREEN);
  }

  @Test
  void aZoneThatIsDownStillCountsUntilItIsDeclaredLost() {
    var state = new MapState(3, MapState.Snapshot.of(layOut(4, List.of(0, 1, 3))));
    state.apply(List.of(new Command.MarkServer(state.map().server(2).replica(), false)));
    ClusterMap down = state.map();
    assertThat(Health.of(down, 4).withZones(down).status()).isEqualTo(Status.YELLOW);

    state.apply(List.of(new Command.DeclareLost(2)));
    ClusterMap lost = state.map();
    assertThat(Health.of(lost, 4).withZones(lost).status()).isEqualTo(Status.GREEN);
  }

  @Test
  void aHandoverStaysGreenForAsLongAsTheFormerMemberKeepsItsCopy() {
    MapState state = handingOver(List.of(0, 1, 2), List.of(1, 2, 3));
    Health copying = Health.of(state.map(), 4);
    assertThat(copying.status()).isEqualTo(Status.GREEN);
    assertThat(copying.problems()).anyMatch(each -> each.contains("up to date on server-3"));

    state.apply(List.of(new Command.MarkServer(state.map().server(0).replica(), false)));
    assertThat(Health.of(state.map(), 4).status()).isEqualTo(Status.YELLOW);
  }

  @Test
  void aHandoverThatGivesAGroupAnotherZoneOrCopyIsYellowUntilItIsMade() {
    ClusterMap widening = handingOver(List.of(0, 1, 3), List.of(0, 1, 2)).map();
    assertThat(Health.of(widening, 4).withZones(widening).status()).isEqualTo(Status.YELLOW);

    ClusterMap growing = handingOver(List.of(0, 1), List.of(1, 2, 3)).map();
    assertThat(Health.of(growing, 4).status()).isEqualTo(Status.YELLOW);
  }

  @Test
  void aDeadServerIsRetiredOnceNoGroupNeedsItAndHealthSaysWhatItHoldsUp() {
    var state = new MapState(3, MapState.Snapshot.of(layOut(4, List.of(0, 1, 2))));
    state.apply(List.of(new Command.MarkServer(state.map().server(3).replica(), false)));
    state.apply(List.of(state.map().raising(FeatureLevel.NEWEST)));
    ClusterMap whole = state.map();
    Health health = Health.of(whole, 4).withDownServers(whole).withFilling(whole).withZones(whole);
    assertThat(health.status()).isEqualTo(Status.YELLOW);
    assertThat(health.problems())
        .singleElement()
        .asString()
        .contains("Retired: server-3", "feature level");

    state.apply(List.of(new Command.MarkServer(state.map().server(2).replica(), false)));
    assertThat(Health.retired(state.map())).containsExactly(3);
    assertThat(Health.of(state.map(), 4).problems())
        .anyMatch(it -> it.startsWith("Down: server-2."));
  }

  private static MapState handingOver(List<Integer> from, List<Integer> to) {
    var state = new MapState(3, MapState.Snapshot.of(layOut(4, from)));
    state.apply(List.of(new Command.SetMembers(0, from, to)));
    return state;
  }

  @Test
  void inAnUpgradeItIsNamedButLeavesHealthGreen() {
    var state = new MapState(3, MapState.Snapshot.of(layOut(4, List.of(0, 1, 2))));
    state.apply(List.of(new Command.MarkServer(state.map().server(3).replica(), false)));
    state.apply(List.of(state.map().raising(FeatureLevel.OLDEST)));

    Health health = Health.of(state.map(), 4).withDownServers(state.map());

    assertThat(health.status()).isEqualTo(Status.GREEN);
    assertThat(health.problems()).singleElement().asString().contains("Retired: server-3");
  }

  private static ClusterMap layOut(int servers, List<Integer> members) {
    var state = new MapState(3);
    IntStream.range(0, servers)
        .forEach(id -> state.apply(List.of(FirstAssignment.exampleServer(id))));
    state.apply(List.of(new Command.LayOut(List.of(members))));
    return state.map();
  }
}
