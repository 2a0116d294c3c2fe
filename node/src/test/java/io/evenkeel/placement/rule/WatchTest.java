package io.evenkeel.placement.rule;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.BalanceRoles;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.Group;
import io.evenkeel.map.LocalCoordinator;
import java.util.List;
import org.junit.jupiter.api.Test;

class WatchTest {
  private static final List<Integer> SERVERS = List.of(0, 1, 2, 3, 4, 5);

  @Test
  void inASmallClusterNoLeaderWaitsWhileAServerThatIsUpIsOutOfAGroup() {
    var maps = new LocalCoordinator(FirstAssignment.example(SERVERS.size(), 24, 3, 1), () -> 0);
    assertThat(SERVERS).allMatch(server -> isHealthy(maps.current(), server));

    Group group = maps.current().group(0);
    var kept = group.inSync().subList(0, 2);
    maps.apply(new Command.ChangeGroup(0, group.epoch(), kept.getFirst().server(), kept, false));

    assertThat(SERVERS).noneMatch(server -> isHealthy(maps.current(), server));
  }

  @Test
  void inALargeClusterAServerClaimsRoomInAGroupFromItsFirstWriteAsLeader() {
    ClusterMap map = FirstAssignment.example(40, 160, 3, 1);
    Watch watch = Watch.of(map, new BalanceRoles(map), 0, map.groupsOf(0));
    var loads = new Loads(0);

    loads.watch(watch.watched(), watch.roles(), watch.sharing(), true);

    assertThat(map.groupsOf(0).stream().flatMap(group -> group.members().stream()))
        .anyMatch(server -> !watch.watched().contains(server))
        .allMatch(loads::binds);
  }

  private static boolean isHealthy(ClusterMap map, int server) {
    return Watch.of(map, new BalanceRoles(map), server, map.groupsOf(server)).healthy();
  }
}
