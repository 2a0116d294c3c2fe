package io.evenkeel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.Group;
import io.evenkeel.map.MapState;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StartOrderTest {
  private final ClusterMap map = FirstAssignment.example(3, 12, 3, 1);

  @Test
  void serversThatStartTogetherReachEveryGroupInAThirdOfTheirWork() {
    Stream<Group> firstThirds =
        IntStream.range(0, 3).boxed().flatMap(server -> inOrder(server, map).limit(4));

    assertThat(firstThirds).containsExactlyInAnyOrderElementsOf(map.groups());
  }

  @Test
  void aGroupWithFewerCopiesComesFirst() {
    Group last = inOrder(0, map).toList().getLast();
    var state = new MapState(3, MapState.Snapshot.of(map));
    var alone = last.inSync().stream().filter(run -> run.server() == last.leader()).toList();
    state.apply(
        List.of(new Command.ChangeGroup(last.id(), last.epoch(), last.leader(), alone, false)));

    assertThat(inOrder(0, state.map()).map(Group::id)).first().isEqualTo(last.id());
  }

  private static Stream<Group> inOrder(int server, ClusterMap map) {
    return map.groupsOf(server).stream().sorted(StoreFollower.byNeed(server, map));
  }
}
