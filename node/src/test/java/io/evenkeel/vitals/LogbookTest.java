package io.evenkeel.vitals;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LogbookTest {
  private static final Duration PERIOD = Duration.ofSeconds(2);

  private final SimWorld world = new SimWorld(1);
  private final SimNode keeper = world.boot(new Address("keeper", 1));
  private final SimNode router = world.boot(new Address("router", 1));

  @BeforeEach
  void start() {
    Logbook.start(keeper, keeper.network(), keeper.calls());
  }

  @Test
  void percentilesAndRatesAreOverAllRoutersAndTenMinutes() {
    router.every(PERIOD, () -> report("busy", tally(1960, 8), List.of()));
    router.every(PERIOD, () -> report("slow", tally(40, 200), List.of()));
    world.runFor(Duration.ofMinutes(11));

    assertThat(read().history())
        .hasSizeBetween(120, 121)
        .allSatisfy(
            sample -> {
              assertThat(sample.routers()).isEqualTo(2);
              assertThat(sample.searches().perSecond()).isCloseTo(1000, within(0.01));
              assertThat(sample.searches().p50Millis()).isCloseTo(8, within(0.1));
              assertThat(sample.searches().p99Millis()).isCloseTo(200, within(2.0));
            });
  }

  @Test
  void aCostlySearchIsNotCrowdedOutByThoseThatItDelayed() {
    var log = new SlowLog(Duration.ofMillis(100));
    log.add(150, true, () -> slow(150, true));
    for (long millis = 200; millis < 1200; millis++) {
      SlowSearch victim = slow(millis, false);
      log.add(millis, false, () -> victim);
    }
    report("only", tally(0, 0), log.closePeriod());
    world.runFor(Duration.ofMinutes(1));

    assertThat(read().slow())
        .map(SlowSearch::tookMillis)
        .containsExactly(1199L, 1198L, 1197L, 150L);
    assertThat(log.closePeriod()).isEmpty();
    world.runFor(Duration.ofMinutes(10));
    assertThat(read().slow()).isEmpty();
  }

  private static SlowSearch slow(long millis, boolean costly) {
    return new SlowSearch(0, "only", millis, costly, "ok", "", "{\n}");
  }

  private static Tally tally(int count, int millis) {
    var micros = new Histogram(2);
    micros.recordValueWithCount(millis * 1000L, count);
    return Tally.of(count, 0, micros);
  }

  private void report(String name, Tally searches, List<SlowSearch> slow) {
    router.send(
        keeper.self(),
        new Logbook.Report(name, PERIOD.toNanos(), searches, tally(0, 0), Map.of(), slow));
  }

  private Logbook.Contents read() {
    var contents = router.calls().call(keeper.self(), new Logbook.Read(), PERIOD);
    world.runUntil(contents::isDone, PERIOD);
    return contents.join();
  }
}
