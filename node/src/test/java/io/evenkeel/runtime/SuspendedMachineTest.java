package io.evenkeel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A time namespace gives a process the clocks of a machine that has been suspended. */
class SuspendedMachineTest {
  private static final Duration ASLEEP = Duration.ofDays(1);

  /** Prints how far a loop's clock is ahead of the one that stops with the machine. */
  public static void main(String[] args) {
    try (var loop = new ThreadLoop("test")) {
      long awakeNanos = System.nanoTime();
      System.out.println(loop.nowNanos() - awakeNanos);
    }
  }

  @Test
  void aLoopsClockCountsTheTimeForWhichItsMachineSlept() throws IOException {
    List<String> command =
        List.of(
            "unshare",
            "--map-root-user",
            "--time",
            "--boottime=" + ASLEEP.toSeconds(),
            ProcessHandle.current().info().command().orElseThrow(),
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            getClass().getName());
    Process child = new ProcessBuilder(command).redirectErrorStream(true).start();
    String printed = child.inputReader().readAllAsString().strip();

    assertThat(printed).containsOnlyDigits();
    assertThat(Long.parseLong(printed)).isGreaterThanOrEqualTo(ASLEEP.toNanos());
  }
}
