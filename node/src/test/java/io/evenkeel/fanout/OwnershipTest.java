package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.Group;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class OwnershipTest {
  @Test
  void followsTheMapThroughVersionsInAnyOrder() {
    var random = new SplittableRandom(1);
    var ownership = new Ownership();
    for (int step = 0; step < 200; step++) {
      ClusterMap map = version(random.nextInt(8));
      assertThat(ownership.in(map)).as("step " + step).isEqualTo(expected(map));
    }
  }

  private static ClusterMap version(int version) {
    if (version == 0) {
      return ClusterMap.EMPTY;
    }
    ClusterMap map = FirstAssignment.example(6 + version % 3, 24, 3, version / 2);
    return new ClusterMap(version, map.servers(), map.groups(), List.of(), List.of());
  }

  private static Map<Integer, List<Integer>> expected(ClusterMap map) {
    Map<Integer, List<Integer>> owners = new TreeMap<>();
    for (int server = 0; server < map.servers().size(); server++) {
      int owner = server;
      owners.put(
          owner,
          map.groups().stream()
              .filter(group -> group.owners().contains(owner))
              .map(Group::id)
              .toList());
    }
    return owners;
  }
}
