package io.evenkeel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.FirstAssignment;
import io.evenkeel.map.Group;
import io.evenkeel.runtime.Headroom;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RestsTest {
  private static final long SLICE_NANOS = Duration.ofMillis(25).toNanos();
  private static final int SELF = 0;

  private final Headroom headroom = new Headroom();
  private final Rests rests = new Rests(SELF, 1, headroom, 0);
  private long now;
  private boolean filling;

  @Test
  void aServerThatIsFillingTakesAQuarterOfABusyCore() {
    starve();
    filling = true;

    assertThat(partWorked(60, List.of(1, 2, 3))).isEqualTo(0.25);
  }

  @Test
  void withCoresToSpareThereIsNoRest() {
    assertThat(partWorked(60, List.of(1, 2, 3))).isEqualTo(1);
  }

  @Test
  void aFourthCopyTakesTheLeastPartOfABusyMachineHoweverLongItWaits() {
    starve();

    assertThat(partWorked(600, List.of(1, 2, 3))).isBetween(0.06, 0.07);
  }

  @Test
  void aThirdCopyYieldsAtFirstAndNotAtAllAfterThreeMinutes() {
    starve();

    assertThat(partWorked(60, List.of(1, 2))).isBetween(0.06, 0.07);
    assertThat(partWorked(120, List.of(1, 2))).isBetween(0.35, 0.4);
    assertThat(partWorked(60, List.of(1, 2))).isEqualTo(1);

    now += Duration.ofMinutes(1).toNanos();
    assertThat(partWorked(15, List.of(1, 2))).as("the next repair").isBetween(0.06, 0.07);
  }

  @Test
  void aSecondCopyAndAGroupThatIsSearchedHereNeverWait() {
    starve();

    assertThat(partWorked(10, List.of(1))).isEqualTo(1);
    assertThat(partWorked(10, List.of(SELF, 1, 2))).isEqualTo(1);
  }

  private void starve() {
    IntStream.range(0, 100).forEach(_ -> headroom.timerRan(SLICE_NANOS, now));
  }

  /** The part of that time spent reconciling a group that is in sync on those servers. */
  private double partWorked(int seconds, List<Integer> inSync) {
    ClusterMap example = FirstAssignment.example(4, 1, 3, 1);
    var replicas = inSync.stream().map(id -> example.server(id).replica()).toList();
    var group = new Group(0, 1, 1, List.of(SELF, 1, 2), replicas, inSync, 1, inSync, 0);
    var servers = example.servers().stream().map(each -> each.withFilling(filling)).toList();
    var map = new ClusterMap(1, servers, List.of(group), List.of(), List.of());
    long start = now;
    long worked = 0;
    while (now - start < Duration.ofSeconds(seconds).toNanos()) {
      rests.worked(SLICE_NANOS, now + SLICE_NANOS);
      now += SLICE_NANOS;
      worked += SLICE_NANOS;
      now += Math.max(0, rests.untilDueNanos(List.of(0), map, now));
    }
    return (double) worked / (now - start);
  }
}
