package io.evenkeel.coordinator;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Command;
import io.evenkeel.map.Health;
import io.evenkeel.map.MapState;
import io.evenkeel.map.Retirement;
import io.evenkeel.map.ServerInfo;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A fourth server has died, and no group needs it. */
class RetirementTest extends RestorableCluster {
  private static final int DEAD = 3;

  /** The longest wait, which includes the rig's grace period. */
  private static final Duration WAIT = Duration.ofSeconds(10).plus(Retirement.LENGTH);

  @BeforeEach
  void retireAServer() {
    Rig.Follower fourth = rig.server(DEAD);
    rig.await("its registration", () -> rig.leadersMap().servers().size() > DEAD);
    fourth.node().crash(false);
    rig.await("its retirement", () -> Health.retired(rig.leadersMap()).contains(DEAD));
  }

  @Test
  void itIsDeclaredLostAfterTheStatedTime() {
    rig.world.runFor(Retirement.LENGTH.minusSeconds(2));
    assertThat(state()).isEqualTo(ServerInfo.State.DOWN);

    rig.world.runFor(WAIT.minus(Retirement.LENGTH).plusSeconds(4));
    assertThat(state()).isEqualTo(ServerInfo.State.GONE);
  }

  @Test
  void coordinatorsThatRestartBeforeThatDoNotWaitForItForEver() {
    restartCoordinators();
    rig.world.runFor(WAIT.plus(LONG));

    create("next");
  }

  @Test
  void theyKeepItWhileAnotherServerMayKnowOfItsReturn() {
    rig.world.isolate(servers.getLast().node().self());
    restartCoordinators();
    rig.world.runFor(WAIT.plus(LONG));

    assertThat(state()).isEqualTo(ServerInfo.State.DOWN);
  }

  @Test
  void itIsKeptWhileAGroupLacksACopy() {
    ClusterMap map = rig.leadersMap();
    var group = map.group(0);
    apply(
        new Command.ChangeGroup(
            0,
            group.epoch(),
            group.leader(),
            group.inSync().stream().filter(each -> each.server() == group.leader()).toList(),
            false));
    rig.world.runFor(WAIT.plus(LONG));

    assertThat(state()).isEqualTo(ServerInfo.State.DOWN);
  }

  @Test
  void oneThatIsRetiredAtOnceGetsTheGracePeriodAndThatTime() {
    var retirement = new Retirement(Duration.ofSeconds(60));
    ClusterMap whole = rig.leadersMap();

    assertThat(retirement.ended(whole, List.of(), 0)).isEmpty();
    assertThat(retirement.ended(whole, List.of(), SECONDS.toNanos(90) - 1)).isEmpty();
    assertThat(retirement.ended(whole, List.of(), SECONDS.toNanos(90))).containsExactly(DEAD);
  }

  @Test
  void oneThatHasLongBeenDownGetsThatTimeFromWhenEveryGroupIsWhole() {
    var retirement = new Retirement(Duration.ofSeconds(60));
    ClusterMap whole = rig.leadersMap();
    var state = new MapState(3, MapState.Snapshot.of(whole));
    var _ = state.apply(List.of(new Command.MarkServer(whole.server(0).replica(), false)));

    assertThat(retirement.ended(state.map(), List.of(), 0)).isEmpty();
    assertThat(retirement.ended(whole, List.of(), SECONDS.toNanos(200))).isEmpty();
    assertThat(retirement.ended(whole, List.of(), SECONDS.toNanos(230) - 1)).isEmpty();
    assertThat(retirement.ended(whole, List.of(), SECONDS.toNanos(230))).containsExactly(DEAD);
  }

  private void restartCoordinators() {
    List<byte[]> stores = stores();
    THREE.forEach(i -> restart(i, stores.get(i)));
  }

  private ServerInfo.State state() {
    return rig.leadersMap().server(DEAD).state();
  }
}
