package io.evenkeel.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.tree.RollCall;
import io.evenkeel.vitals.OtherJava;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TwoAnalysesTest {
  @Test
  void aRouterNamesTheServersThatAnsweredUnderAnotherJava() {
    var maps = new LocalCoordinator(FirstAssignment.example(3, 8, 3, 1), () -> 0);
    maps.apply(maps.current().raising(OtherJava.LEVEL));
    ClusterMap map = maps.current();
    var mixed = new RollCall(Set.of(0, 1), 0, List.of(new OtherJava(1, 26)));

    assertThat(TwoAnalyses.notices(map, mixed, 25).getFirst())
        .contains("unlike " + map.server(1).name() + ", so");
    assertThat(TwoAnalyses.notices(map, mixed, 26).getFirst())
        .contains("unlike " + map.server(0).name() + ", so");
    assertThat(TwoAnalyses.notices(map, new RollCall(Set.of(0, 1, 2), 0), 25)).isEmpty();
  }
}
