package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.index.Share;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.store.Cut;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeldViewsTest {
  private static final List<Share> SHARES = List.of(new Share(0, 0), new Share(1, 0));
  private static final Hold HOLD = new Hold(7, false);

  private final SimWorld world = new SimWorld(1);
  private final Set<ShareIndex.Snapshot> open = new HashSet<>();
  private final HeldViews views =
      new HeldViews(world.boot(new Address("server", 1)), (_, _, _, _) -> new Counted());

  @Test
  void aHoldHasOneViewUntilItsLastFrame() {
    var first = answer(SHARES, HOLD);
    for (int step = 0; step < 3; step++) {
      world.runFor(HeldViews.LONGEST_IDLE.minusSeconds(1));
      assertThat(answer(SHARES.reversed(), HOLD)).isSameAs(first).isIn(open);
    }

    assertThat(answer(SHARES, new Hold(HOLD.id(), true))).isSameAs(first);
    assertThat(open).isEmpty();
  }

  @Test
  void noOtherSearchOrSharesGetIt() {
    var held = answer(SHARES, HOLD);

    assertThat(
            List.of(
                answer(SHARES, Hold.NONE),
                answer(SHARES, new Hold(8, false)),
                answer(SHARES.subList(0, 1), HOLD)))
        .doesNotContain(held);
  }

  @Test
  void aViewWhoseAnswersDidNotStandIsNotKept() {
    views.open(1, ClusterMap.EMPTY, SHARES, Cut.NONE, HOLD).close();

    assertThat(open).isEmpty();
  }

  @Test
  void abandonedViewsAreBoundedAndExpire() {
    for (int id = 0; id < 2 * HeldViews.MOST; id++) {
      answer(SHARES, new Hold(id, false));
    }
    assertThat(open).hasSize(HeldViews.MOST);

    world.runFor(HeldViews.LONGEST_IDLE.plusSeconds(1));
    assertThat(open).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8})
  void laterFramesOpenNoViewThoughServersAreSlowOrDead(int otherRouters) {
    var rig = new FanOutRig(1, 36, otherRouters);
    rig.searchTimes.put(5, Duration.ofMillis(100));
    rig.servers.get(20).crash(false);
    for (int search = 0; search < 50; search++) {
      rig.search(FanOut.LONGEST_WAIT);
    }
    rig.world.runFor(Duration.ofMillis(200));

    int opened = viewsOpenedAfterAHeldFrame(rig);
    for (int step = 0; step < 20; step++) {
      assertThat(viewsOpenedAfterAHeldFrame(rig)).isEqualTo(opened);
    }
  }

  private static int viewsOpenedAfterAHeldFrame(FanOutRig rig) {
    var answer =
        rig.cheap.search(
            Job.inFull(Plan.of(Node.ALL, rig.shares())),
            rig.indexId,
            rig.map,
            Scope.ALL.with(HOLD),
            rig.router.nowNanos() + FanOut.LONGEST_WAIT.toNanos());
    assertThat(rig.world.runUntil(answer::isDone, FanOut.LONGEST_WAIT)).isTrue();
    rig.assertComplete(answer.join());
    return rig.viewsOpened;
  }

  private ShareIndex.Snapshot answer(List<Share> shares, Hold hold) {
    try (var loan = views.open(1, ClusterMap.EMPTY, shares, Cut.NONE, hold)) {
      loan.answered();
      return loan.view;
    }
  }

  private final class Counted implements ShareIndex.Snapshot {
    Counted() {
      open.add(this);
    }

    @Override
    public List<Integer> refused() {
      return List.of();
    }

    @Override
    public void search(Plan plan, AnswerWriter answer) {}

    @Override
    public void close() {
      assertThat(open.remove(this)).isTrue();
    }
  }
}
