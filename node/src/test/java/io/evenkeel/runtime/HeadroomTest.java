package io.evenkeel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Headroom.Need;
import io.evenkeel.runtime.Headroom.Work;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeadroomTest {
  private static final int TICKS_A_SECOND = 20;
  private static final long LATE = Duration.ofMillis(5).toNanos();

  private double idle = Double.NaN;
  private long now;
  private final Headroom headroom = new Headroom(() -> idle);

  @Test
  void twelveGroupsTakeNoMoreThanOneAndAJobThatEndsGivesItsShareBack() {
    IntStream.range(0, 12).forEach(this::moving);
    assertThat(moving(0)).isEqualTo(1 / 12f);

    tick(4 * TICKS_A_SECOND, 0);
    assertThat(moving(0)).isEqualTo(1);
  }

  @Test
  void whatSomeGroupsHaveNoUseForGoesToTheOthers() {
    IntStream.range(2, 12).forEach(group -> headroom.uses(Work.MOVING, group, 1 / 64f, now));
    moving(1);
    assertThat(moving(0)).isEqualTo((1 - 10 / 32f) / 2);

    IntStream.range(2, 12).forEach(group -> headroom.uses(Work.MOVING, group, 1 / 12f, now));
    assertThat(moving(0)).isEqualTo(1 / 12f);
  }

  @Test
  void movesGiveWayToLostCopiesAndALastCopyToNothing() {
    tick(27, LATE);
    moving(0);
    headroom.share(Work.RECEIVING, 1, Need.REPAIR, now);

    assertThat(headroom.share(Work.SENDING, 2, Need.REPAIR, now)).isEqualTo(Headroom.LEAST / 2);
    assertThat(moving(0)).isPositive().isLessThan(Headroom.LEAST / 40);
    assertThat(headroom.share(Work.SENDING, 3, Need.ofCopy(1, 3), now)).isEqualTo(1);
  }

  @Test
  void aJobStartsSlowlyAndThenFollowsTheMachinesIdleTimeWhateverItsTimersSay() {
    idle = 0.6;
    assertThat(moving(0)).isEqualTo(2 * Headroom.LEAST);
    for (int second = 0; second < 9; second++) {
      moving(0);
      tick(TICKS_A_SECOND, LATE);
    }
    assertThat(moving(0)).isEqualTo(1);

    idle = 0.1;
    tick(2 * TICKS_A_SECOND, 0);
    assertThat(moving(0)).isEqualTo(Headroom.LEAST);
  }

  @Test
  void shortBurstsDoNotStarveTheJobsOfAMachineThatIsMostlyIdle() {
    for (int reading = 0; reading < 60; reading++) {
      idle = reading % 6 == 0 ? 0.1 : 0.6;
      moving(0);
      tick(TICKS_A_SECOND / 2, 0);
    }

    assertThat(moving(0)).isEqualTo(1);
  }

  @Test
  void idleTimeIsThatOfTheAllowedCoresAndUnknownUnderAQuota(@TempDir Path proc) throws IOException {
    var time = new IdleTime(proc, 2);
    assertThat(time.getAsDouble()).as("with no such files").isNaN();
    Files.writeString(
        Files.createDirectory(proc.resolve("self")).resolve("status"),
        "Name:\tjava\nCpus_allowed_list:\t1-2\n");
    String stat =
        """
    cpu  9 9 9 9 9 9 9 9 9 9
    cpu0 0 0 0 900 0 0 0 0 0 0
    cpu1 %d 0 10 30 10 0 0 0 7 0
    cpu2 60 20 10 10 0 0 0 0 0 0
    intr 1 2
    """;

    Files.writeString(proc.resolve("stat"), stat.formatted(50));
    assertThat(time.getAsDouble()).isEqualTo(0.35);
    assertThat(new IdleTime(proc, 1).getAsDouble()).isNaN();
    assertThat(new IdleTime(proc, 8).getAsDouble()).as("pinned since it started").isEqualTo(0.35);
    Files.writeString(proc.resolve("stat"), stat.formatted(150));
    assertThat(time.getAsDouble()).isZero();
  }

  private float moving(int group) {
    return headroom.share(Work.MOVING, group, Need.ELECTIVE, now);
  }

  @Test
  void itFallsToItsFloorIn27TicksAndIsBackInEightSeconds() {
    tick(27, LATE);
    assertThat(headroom.part()).isEqualTo(Headroom.LEAST);

    tick(8 * TICKS_A_SECOND, 100_000);
    assertThat(headroom.part()).isEqualTo(1);
  }

  @Test
  void oneLongPauseCostsLittle() {
    tick(1, Duration.ofSeconds(10).toNanos());

    assertThat(headroom.part()).isGreaterThan(0.8f);
  }

  @Test
  void workThatMakesTimersLateIsHeldWhereFewAre() {
    var random = new Random(1);
    int ticks = 600 * TICKS_A_SECOND;
    int late = 0;
    double work = 0;
    for (int i = 0; i < ticks; i++) {
      boolean isLate = random.nextDouble() < 2 * (headroom.part() - 0.4);
      headroom.timerRan(isLate ? LATE : 0, now);
      late += isLate ? 1 : 0;
      work += headroom.part();
    }

    assertThat(late).isLessThan(ticks / 5);
    assertThat(work / ticks).isBetween(0.4, 0.55);
  }

  private void tick(int times, long lateNanos) {
    for (int i = 0; i < times; i++) {
      now += Duration.ofSeconds(1).toNanos() / TICKS_A_SECOND;
      headroom.timerRan(lateNanos, now);
    }
  }
}
