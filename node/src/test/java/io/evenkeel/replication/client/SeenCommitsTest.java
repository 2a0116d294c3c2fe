package io.evenkeel.replication.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.LogPosition;
import io.evenkeel.map.MapHistory;
import io.evenkeel.map.MapState;
import io.evenkeel.map.Probe;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SeenCommitsTest {
  private static final Duration MOMENT = Duration.ofSeconds(1);
  private static final LogPosition COMMIT = new LogPosition(0, 3, 3, 7, 1);

  private final SimWorld world = new SimWorld(1);
  private final SimNode router = world.boot(new Address("router", 1));
  private final SimNode coordinator = world.boot(new Address("coordinator", 1));
  private final Maps maps = new Maps();
  private final Reminders reminders = new Reminders(router, router.calls(), maps);
  private final SeenCommits seen =
      new SeenCommits(router, router.calls(), maps, reminders::forgetAll);

  private final class Maps extends MapHistory {
    Maps() {
      super(router);
    }

    void take(ClusterMap map) {
      advance(map.withVersion(current().version() + 100));
      world.runFor(MOMENT);
    }

    @Override
    public void heard(Address from, long version) {}
  }

  @Test
  void aCommitOutlastsAMapThatWasPutBackButNotTheOtherSideOfAFork() {
    ClusterMap example = FirstAssignment.example(3, 2, 3, 1);
    ClusterMap base = after(example, example.raising(17));
    maps.take(after(base, new Command.SetEntry("near", null, "1")));
    router.execute(() -> seen.note(COMMIT, 0));
    router.execute(() -> reminders.note(COMMIT));
    Address member = example.server(example.group(0).leader()).address();

    maps.take(base);
    maps.take(after(base, new Command.SetEntry("restored", null, "1")));
    assertThat(told()).containsExactly(COMMIT);
    assertThat(reminders.hasAnyFor(member)).isTrue();

    maps.take(after(base, new Command.SetEntry("far", null, "1")));
    assertThat(told()).isEmpty();
    assertThat(reminders.hasAnyFor(member)).isFalse();
  }

  private List<LogPosition> told() {
    var ask = new Probe.AskCommits(0, maps.current().ranges(), List.of(0));
    var reply = coordinator.calls().call(router.self(), ask, MOMENT);
    world.runFor(MOMENT);
    return reply.join().commits();
  }

  private static ClusterMap after(ClusterMap map, Command command) {
    var state = new MapState(3, MapState.Snapshot.of(map));
    var _ = state.apply(List.of(command));
    return state.map();
  }
}
