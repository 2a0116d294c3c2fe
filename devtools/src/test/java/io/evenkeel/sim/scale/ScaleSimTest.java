package io.evenkeel.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ScaleSimTest {
  private final SimWorld world = new SimWorld(1);
  private final Scheduler scheduler =
      new Scheduler(
          world,
          Map.of(
              Cost.SEARCH, 1e3,
              Cost.WAKE_UP, 0.0,
              Cost.STOLEN, 0.0,
              Cost.STALL, 0.0,
              Cost.SPEED_SPREAD_PERCENT, 0.0));
  private final List<Long> endedAtMillis = new ArrayList<>();

  @Test
  void aThreadUsesOneCoreAtATime() {
    var thread = new Pool(machine(4), 1, Pool.USUAL);
    work(thread, 30);
    work(thread, 30);
    world.runFor(Duration.ofSeconds(1));

    assertThat(endedAtMillis).containsExactly(30L, 60L);
  }

  @Test
  void threadsTakeTurnsAtACore() {
    var threads = new Pool(machine(1), 2, Pool.USUAL);
    work(threads, 30);
    work(threads, 30);
    world.runFor(Duration.ofSeconds(1));

    assertThat(endedAtMillis).containsExactly(57L, 60L);
  }

  @Test
  void aBackgroundThreadGivesWay() {
    Machine machine = machine(1);
    work(new Pool(machine, 1, Pool.BACKGROUND), 300);
    work(new Pool(machine, 1, Pool.USUAL), 300);
    world.runFor(Duration.ofSeconds(1));

    assertThat(endedAtMillis).containsExactly(330L, 600L);
  }

  @Test
  void aLostServerIsRebuiltAndItsSeedRepeatsTheRun() {
    String options =
        "--servers 6 --per-machine 1 --routers 2 --listings 500 --searches 200 --writes 10"
            + " --lost 1 --grace 2 --seconds 20";
    var steps = ScaleSim.run(options);

    assertThat(steps.getLast()).containsEntry("map whole-groups", 24.0);
    assertThat(steps.getLast().get("copies moved/s")).isPositive();
    assertThat(steps.getLast().get("searches good/s")).isGreaterThan(180);
    assertThat(ScaleSim.run(options)).isEqualTo(steps);
  }

  private Machine machine(int cores) {
    return new Machine(scheduler, "machine", "zone", cores, world.random());
  }

  private void work(Pool pool, int millis) {
    pool.execute(
        () -> {
          scheduler.charge(Cost.SEARCH, millis);
          scheduler.afterTask(() -> endedAtMillis.add(world.nowNanos() / 1_000_000));
        });
  }
}
