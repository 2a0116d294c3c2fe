package io.evenkeel.map;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Address;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FirstAssignmentTest {
  @ParameterizedTest
  @CsvSource({"2,24,3", "3,24,3", "12,48,3", "30,120,3", "12,48,4", "1998,7992,3"})
  void everyServerHoldsAsManyGroupsAndEveryGroupSpansTheZones(int servers, int groups, int size) {
    ClusterMap map = FirstAssignment.example(servers, groups, size, 7);

    assertThat(map.groups()).hasSize(groups);
    for (Group group : map.groups()) {
      assertThat(map.machinesOf(group.members())).isEqualTo(Math.min(size, servers));
      assertThat(zonesOf(map, group)).isEqualTo(Math.min(3, servers));
    }
    var held = perServer(map, server -> map.groupsOf(server).size());
    assertThat(held.getMax() - held.getMin()).isLessThanOrEqualTo(1);
    var led = perServer(map, s -> (int) map.groups().stream().filter(g -> g.leader() == s).count());
    assertThat(led.getMax()).isLessThanOrEqualTo(groups / servers + 2);
  }

  @Nested
  @WithTrios
  class InTrios {
    @ParameterizedTest
    @CsvSource({"27,6", "300,6", "47,7", "100,7", "2000,6.1"})
    void aLargeClustersServersAreEvenlyLoadedAndInAboutThreeTrios(int servers, double most) {
      ClusterMap map = FirstAssignment.example(servers, 4 * servers, 3, 7);

      var neighbours = perServer(map, server -> neighboursOf(map, server));
      assertThat(neighbours.getAverage()).isBetween(5.9, most);
      assertThat(neighbours.getMin()).isGreaterThanOrEqualTo(5);
      var held = perServer(map, server -> map.groupsOf(server).size());
      assertThat(held.getMin()).isGreaterThanOrEqualTo(11);
      assertThat(held.getMax()).isLessThanOrEqualTo(13);
    }
  }

  @Test
  void aServersGroupsHaveDifferentPartners() {
    ClusterMap map = FirstAssignment.example(300, 1_200, 3, 7);

    assertThat(perServer(map, server -> neighboursOf(map, server)).getAverage()).isGreaterThan(21);
  }

  @Test
  void aSmallClustersServersReachMostOthers() {
    ClusterMap map = layOut(24, i -> "machine-" + i, _ -> "one-zone");

    assertThat(perServer(map, server -> neighboursOf(map, server)).getAverage()).isGreaterThan(14);
  }

  @Test
  void aSmallClustersServersShareAsManyGroupsWithEachPartner() {
    for (int seed = 0; seed < 50; seed++) {
      ClusterMap map = FirstAssignment.example(6, 24, 3, seed);
      var drawn = new Command.LayOut(map.groups().stream().map(Group::members).toList());

      List<List<Integer>> even = EvenLayout.of(map, drawn).members();

      for (int one = 0; one < 6; one++) {
        for (int other = 0; other < one; other++) {
          List<Integer> pair = List.of(one, other);
          assertThat(even.stream().filter(members -> members.containsAll(pair)))
              .as("the groups of %s with seed %d", pair, seed)
              .hasSize(one % 3 == other % 3 ? 0 : 6);
        }
      }
    }
  }

  @Test
  void serversOnOneMachineNeverShareAGroup() {
    ClusterMap map = layOut(16, i -> "machine-" + i / 4, _ -> "one-zone");

    assertThat(map.groups()).allMatch(group -> map.machinesOf(group.members()) == 3);
    assertThat(perServer(map, server -> map.groupsOf(server).size()).getMax()).isLessThan(14);
  }

  @Test
  void aSmallZoneStillHoldsEveryGroup() {
    ClusterMap map = layOut(7, i -> "machine-" + i, i -> i == 0 ? "small" : "zone-" + i % 2);

    assertThat(map.groups()).allMatch(group -> zonesOf(map, group) == 3);
  }

  @Test
  void theGroupsRangesCoverEveryHashOnce() {
    for (int count : List.of(1, 2, 3, 24, 48, 1_000, 8_000)) {
      assertThat(Ranges.equal(count).firstHash(0)).isZero();
      assertThat(Ranges.equal(count).lastHash(count - 1)).isEqualTo(-1L);
      for (int group = 0; group < count; group++) {
        assertThat(Ranges.equal(count).groupOf(Ranges.equal(count).firstHash(group)))
            .isEqualTo(group);
        assertThat(Ranges.equal(count).groupOf(Ranges.equal(count).lastHash(group)))
            .isEqualTo(group);
      }
    }
  }

  private static ClusterMap layOut(
      int servers, IntFunction<String> machine, IntFunction<String> zone) {
    var state = new MapState(3);
    for (int i = 0; i < servers; i++) {
      var address = new Address("host", i);
      state.apply(
          List.of(
              new Command.RegisterServer("s" + i, address, machine.apply(i), zone.apply(i), 1)));
    }
    state.apply(
        List.of(FirstAssignment.initial(state.map(), 4 * servers, 3, new SplittableRandom(1))));
    assertThat(state.map().groups()).hasSize(4 * servers);
    return state.map();
  }

  private static int neighboursOf(ClusterMap map, int server) {
    var partners = new HashSet<Integer>();
    map.groupsOf(server).forEach(group -> partners.addAll(group.members()));
    return partners.size() - 1;
  }

  private static long zonesOf(ClusterMap map, Group group) {
    return group.members().stream().map(id -> map.server(id).zone()).distinct().count();
  }

  private static IntSummaryStatistics perServer(ClusterMap map, ToIntFunction<Integer> figure) {
    return IntStream.range(0, map.servers().size()).map(figure::applyAsInt).summaryStatistics();
  }
}
