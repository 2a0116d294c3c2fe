package io.evenkeel.placement.steward;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.Group;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One word on seven servers in three zones. */
class RegroupingTest {
  private static final long WORD = 1;
  private static final int SERVERS = 7;

  private final SimWorld world = new SimWorld(1);
  private final SimNode node = world.boot(new Address("a", 1));
  private final ClusterMap first = FirstAssignment.example(SERVERS, 28, 3, 1);
  private final LocalCoordinator maps = new LocalCoordinator(first, node);
  private final TreeMap<Integer, Integer> byGroup = new TreeMap<>();
  private boolean ampleDisks = true;
  private final Regrouping regrouping =
      new Regrouping(node, asked -> completedFuture(ampleDisks ? asked : Set.of()), maps::apply);

  @Test
  void membersChangeUntilTheWordCanBeLevelAndKeepTheirZonesAndLoads() {
    put(RegroupingTest::ofTwoServers, 200);
    assertThat(bestRatio()).isGreaterThan(1.7);

    see(60);

    assertThat(bestRatio()).isLessThanOrEqualTo(1.29);
    assertThat(maps.current().groups())
        .allMatch(group -> group.members().stream().map(id -> id % 3).distinct().count() == 3);
    assertThat(seats(maps.current())).isEqualTo(seats(first));
  }

  @Test
  void nothingChangesForAWordThatNoMembersCanLevel() {
    put(group -> group.id() == 0, 800);

    see(10);

    assertThat(regrouping.hasGivenUp(WORD)).isTrue();
    assertThat(maps.current().groups()).containsExactlyElementsOf(first.groups());
  }

  @Test
  void nothingChangesWhileABulkIsStillChangingTheWord() {
    for (int listings = 100; listings < 400; listings += 20) {
      put(RegroupingTest::ofTwoServers, listings);
      see(1);
    }

    assertThat(maps.current().groups()).containsExactlyElementsOf(first.groups());
  }

  @Test
  void noServerThatIsLowOnDiskGetsAGroup() {
    ampleDisks = false;
    put(RegroupingTest::ofTwoServers, 200);

    see(30);

    assertThat(maps.current().groups()).containsExactlyElementsOf(first.groups());
  }

  private static boolean ofTwoServers(Group group) {
    return group.members().containsAll(List.of(3, 4));
  }

  private void put(Predicate<Group> which, int listings) {
    first.groups().stream().filter(which).forEach(group -> byGroup.put(group.id(), listings));
  }

  private void see(int seconds) {
    for (int second = 0; second < seconds && bestRatio() > 1.29; second++) {
      var word = new SwapSearch.Word(new TreeMap<>(byGroup), (int) (1.29 * mean()), List.of());
      regrouping.see(Map.of(WORD, word), maps.current());
      world.runFor(Duration.ofSeconds(1));
    }
  }

  private double mean() {
    return byGroup.values().stream().mapToDouble(each -> each).sum() / SERVERS;
  }

  /** Each set of servers must serve all of the groups that have no other member. */
  private double bestRatio() {
    return IntStream.range(1, 1 << SERVERS)
        .mapToDouble(set -> confinedTo(set) / Integer.bitCount(set) / mean())
        .max()
        .orElseThrow();
  }

  private double confinedTo(int set) {
    return maps.current().groups().stream()
        .filter(group -> group.members().stream().allMatch(id -> ((set >> id) & 1) == 1))
        .mapToDouble(group -> byGroup.getOrDefault(group.id(), 0))
        .sum();
  }

  private static List<Integer> seats(ClusterMap map) {
    return map.groups().stream().flatMap(group -> group.members().stream()).sorted().toList();
  }
}
