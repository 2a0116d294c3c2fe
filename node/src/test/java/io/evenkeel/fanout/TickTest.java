package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.runtime.MessageTypes;
import io.evenkeel.sim.SimNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How many frames servers get from sixteen routers, two of which are roots. */
class TickTest {
  private static final int SERVERS = 36;

  private final FanOutRig rig = new FanOutRig(1, SERVERS, 16);
  private final List<FanOut> askers = rig.askers();
  private int searches;
  private int requests;
  private int answers;
  private long slowestNanos;

  TickTest() {
    rig.clockGain = 0.001;
    rig.world.filter(
        (_, _, message) -> {
          requests += MessageTypes.of(message).endsWith("AskShares") ? 1 : 0;
          return false;
        });
  }

  @Test
  void aRootThatHasSentTwoFramesOnOneTickStillAgreesAboutTheRota() {
    IntStream.range(0, SERVERS).forEach(id -> rig.searchTimes.put(id, Duration.ofMillis(8)));
    rig.queueFrames(3, Duration.ofMillis(16));
    searchForASecond();

    search(askers.getFirst(), rig.indexId + 1);
    searchForASecond();

    assertThat(requests / SERVERS).isBetween(90, 110);
  }

  @Test
  void serversThatAreShortOfTimeGetFewerFramesUntilTheyRecover() {
    IntStream.range(0, SERVERS).forEach(id -> rig.queueFrames(id, Duration.ofMillis(30)));
    searchForASecond();
    searchForASecond();

    assertThat(requests / SERVERS).as("they have time for 33").isBetween(25, 35);
    assertThat(answers).isGreaterThan(900);
    assertThat(Duration.ofNanos(slowestNanos)).isLessThan(Duration.ofMillis(200));

    IntStream.range(0, SERVERS).forEach(id -> rig.queueFrames(id, Duration.ofMillis(1)));
    searchForASecond();
    searchForASecond();

    assertThat(requests / SERVERS).isBetween(90, 110);
    assertThat(Duration.ofNanos(slowestNanos)).isLessThan(Duration.ofMillis(40));
  }

  private void searchForASecond() {
    requests = 0;
    answers = 0;
    slowestNanos = 0;

    for (int search = 0; search < 1000; search++) {
      search(askers.get(searches % askers.size()), rig.indexId);
      rig.world.runFor(Duration.ofMillis(1));
    }
  }

  private void search(FanOut asker, long indexId) {
    SimNode router = rig.relays.get(askers.indexOf(asker));
    long startNanos = router.nowNanos();
    asker.credit().offered(startNanos, 1);
    Job job = Job.inFull(Plan.of(Node.ALL, searches++ % 5));
    var _ =
        asker
            .search(job, indexId, rig.map, Scope.ALL, startNanos + FanOut.LONGEST_WAIT.toNanos())
            .thenAccept(
                answer -> {
                  answers += answer.partial().total() == rig.shares() ? 1 : 0;
                  slowestNanos = Math.max(slowestNanos, router.nowNanos() - startNanos);
                });
  }
}
