package io.evenkeel.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.sim.SimNode;
import java.time.Duration;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers on busy machines, which all wait for a core now and then. */
class StutteringTest {
  private static final Duration STUTTER = Duration.ofMillis(120);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void workIsNotPassedFromRelayToRelayForEver(long seed) {
    var rig = new FanOutRig(seed, 100, 16);
    IntStream.range(0, 100).forEach(server -> rig.searchTimes.put(server, Duration.ofMillis(300)));
    var random = new Random(seed);
    var answer = rig.begin(rig.shares());

    int rounds = 0;
    for (; rounds < 200 && !answer.isDone(); rounds++) {
      stutter(rig, random);
    }

    assertThat(STUTTER.multipliedBy(rounds)).isLessThan(Duration.ofSeconds(2));
    rig.assertComplete(answer.join());
  }

  @Test
  void falseAlarmsSoonStopCausingCoversOnIdleMachinesToo() {
    var rig = new FanOutRig(1, 12, 0);
    var random = new Random(1);
    assertThat(coversInStutters(rig, random, 10)).isPositive();
    assertThat(coversInStutters(rig, random, 50)).as("about 750 if nothing adapts").isLessThan(200);

    rig.world.runFor(Duration.ofSeconds(10));
    rig.servers.get(3).pause();
    rig.assertComplete(rig.search(Duration.ofMillis(150)));
  }

  @Test
  void falseAlarmsSoonStopCausingCoversAndCalmRestoresQuickOnes() {
    var rig = new FanOutRig(1, 12, 0);
    rig.idle = 0;
    var random = new Random(1);
    assertThat(coversInStutters(rig, random, 10)).isPositive();
    assertThat(coversInStutters(rig, random, 50)).as("about 750 if nothing adapts").isLessThan(200);

    rig.world.runFor(Duration.ofSeconds(10));
    rig.servers.get(3).pause();
    rig.assertComplete(rig.search(Duration.ofMillis(150)));
  }

  private static int coversInStutters(FanOutRig rig, Random random, int rounds) {
    rig.covers = 0;
    for (int i = 0; i < rounds; i++) {
      var answer = rig.begin(rig.shares());
      stutter(rig, random);
      rig.world.runUntil(answer::isDone, STUTTER);
      rig.assertComplete(answer.join());
      rig.world.runFor(Duration.ofMillis(30));
    }
    return rig.covers;
  }

  /** Stops a third of the servers and relays for a moment. */
  private static void stutter(FanOutRig rig, Random random) {
    var stalled =
        Stream.concat(rig.servers.stream(), rig.relays.stream())
            .filter(_ -> random.nextInt(3) == 0)
            .toList();
    stalled.forEach(SimNode::pause);
    rig.world.runFor(STUTTER);
    stalled.forEach(SimNode::resume);
    rig.world.runFor(Duration.ofMillis(1));
  }
}
