package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import java.time.Duration;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a search of named servers, as by {@code _only_nodes}, does to a router's credit. */
class NamedServersTest {
  private static final int SERVERS = 12;
  private static final int SLOW = 5;

  /** With no other routers it asks servers, with 6 it asks relays, and with 16 a root. */
  @ParameterizedTest
  @CsvSource({"0, 0", "6, 0", "16, 0", "0, 400", "6, 400", "16, 400"})
  void oneSlowServerDoesNotSetTheCreditForAll(int otherRouters, int quietMillis) {
    FanOutRig rig = withASlowServer(otherRouters);
    for (int search = 0; search < 100; search++) {
      searchAll(rig, search);
    }
    rig.world.runFor(Duration.ofMillis(quietMillis));
    float before = capacity(rig);

    searchTheSlowServer(rig);

    assertThat(capacity(rig)).isGreaterThan(before / 2).isFinite();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6, 16})
  void itDoesWhileNoOtherIsAsked(int otherRouters) {
    FanOutRig rig = withASlowServer(otherRouters);
    searchAll(rig, 0);
    for (int search = 0; search < 40; search++) {
      searchTheSlowServer(rig);
    }
    float ofOne = capacity(rig);

    searchAll(rig, 1);
    float ofAll = capacity(rig);

    assertThat(ofOne).isLessThan(100);
    assertThat(ofAll).isGreaterThan(10 * ofOne);
  }

  private static FanOutRig withASlowServer(int otherRouters) {
    var rig = new FanOutRig(1, SERVERS, otherRouters);
    IntStream.range(0, SERVERS)
        .forEach(id -> rig.searchTimes.put(id, Duration.ofMillis(id == SLOW ? 40 : 1)));
    return rig;
  }

  private static void searchAll(FanOutRig rig, int topN) {
    var _ = rig.begin(topN);
    rig.world.runFor(Duration.ofMillis(60));
  }

  private static void searchTheSlowServer(FanOutRig rig) {
    var answer =
        rig.cheap.search(
            Job.inFull(Plan.of(Node.ALL, 1)),
            rig.indexId,
            rig.map,
            Scope.of(Set.of(SLOW)),
            rig.router.nowNanos() + FanOut.LONGEST_WAIT.toNanos());
    rig.world.runFor(Duration.ofMillis(100));
    assertThat(answer).isCompleted();
  }

  private static float capacity(FanOutRig rig) {
    return rig.cheap.credit().load().capacity();
  }
}
