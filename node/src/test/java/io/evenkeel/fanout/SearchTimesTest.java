package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SearchTimesTest {
  private final SimWorld world = new SimWorld(1);
  private final List<String> log = new ArrayList<>();
  private final SearchTimes times =
      new SearchTimes(world.boot(new Address("router", 1)), id -> "server-" + id, log::add);

  @Test
  void oneLineSplitsTheTypicalSearchAndTheSlowest() {
    search(396, 1, 3);
    search(1, 100, 5);
    search(3, 60, 7);
    world.runFor(Duration.ofMinutes(1));

    assertThat(log)
        .containsExactly(
            "Searches: 400. Typical ms: total 21.0, batching 8.0, before-spare 0.0, before-cover"
                + " 0.0, travel 6.0, queue 1.0, searching 2.0, core 0.0, server 0.0, fetching 3.0,"
                + " rest 1.0. Slowest 1% ms: total 90.0, batching 8.0, before-spare 0.0,"
                + " before-cover 0.0, travel 6.0, queue 70.0, searching 2.0, core 0.0, server 0.0,"
                + " fetching 3.0, rest 1.0. Last in those: server-7 75%, server-5 25%");
  }

  @Test
  void earlyAndLateSearchesOfABusyPeriodCountAlike() {
    search(400, 100, 5);
    search(99_000, 1, 3);
    search(600, 100, 7);
    world.runFor(Duration.ofMinutes(1));

    assertThat(log)
        .singleElement()
        .asString()
        .startsWith("Searches: 100000.")
        .endsWith("server-7 59%, server-5 40%");
  }

  @Test
  void aQuickPeriodIsNotLoggedAndLeavesNothingBehind() {
    search(500, 1, 3);
    world.runFor(Duration.ofMinutes(1));
    search(100, 50, 7);
    world.runFor(Duration.ofMinutes(1));

    assertThat(log).singleElement().asString().startsWith("Searches: 100. Typical ms: total 70.0");
  }

  private void search(int count, long queueMillis, int lastServer) {
    var path = new CriticalPath(8_000, 0, 0, 6_000, queueMillis * 1000, 2_000, 0, 0);
    for (int i = 0; i < count; i++) {
      times.ended(new SearchTimes.Search(path.total() + 4_000, path, 3_000, lastServer));
    }
  }
}
