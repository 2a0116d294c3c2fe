package io.evenkeel.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StallsTest {
  @Test
  void stallsComeAsOftenAsTheManualSays() {
    List<Stalls.Beat> beats = beats(new Stalls(true, 1, 7));
    double seconds =
        beats.stream().mapToLong(beat -> beat.runNanos() + beat.stopNanos()).sum() / 1e9;

    assertThat(beats).allMatch(beat -> beat.stopNanos() >= 5e6 && beat.stopNanos() <= 100e6);
    assertThat(beats.size() / seconds).isBetween(9.0, 10.0);
    assertThat(beats.stream().filter(beat -> beat.stopNanos() > 10e6).count() / seconds)
        .isBetween(1.5, 2.0);
  }

  @Test
  void aSlowProcessRunsForItsShareOfTheTimeAndStallsOnTopOfThat() {
    assertThat(shareRunning(new Stalls(false, 3, 7))).isBetween(0.333, 0.334);
    assertThat(shareRunning(new Stalls(true, 3, 7))).isBetween(0.29, 0.32);
  }

  private static double shareRunning(Stalls stalls) {
    List<Stalls.Beat> beats = beats(stalls);
    double running = beats.stream().mapToLong(Stalls.Beat::runNanos).sum();
    return running / (running + beats.stream().mapToLong(Stalls.Beat::stopNanos).sum());
  }

  private static List<Stalls.Beat> beats(Stalls stalls) {
    return Stream.generate(stalls::next).limit(50_000).toList();
  }
}
