package io.evenkeel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapTrimTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServersHeapGoesBackToAboutItsFirstSizeAfterABurst(boolean scattered) throws Exception {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@conf/jvm/all.options",
                "@conf/jvm/server.options",
                "-cp",
                System.getProperty("java.class.path"),
                Burst.class.getName(),
                "" + scattered)
            .redirectErrorStream(true)
            .start();
    String output = child.inputReader().readAllAsString();
    assertThat(child.waitFor()).as(output).isZero();
  }

  static final class Burst {
    private static final List<byte[]> HELD = new ArrayList<>();

    private Burst() {}

    public static void main(String[] args) {
      assertThat(mebibytes()).isBetween(384L, 400L);
      while (HELD.size() < 5_000) {
        HELD.add(new byte[100_000]);
      }
      if (Boolean.parseBoolean(args[0])) {
        Collections.shuffle(HELD, new Random(1)); // What stays is then in every region.
      }
      HELD.subList(600, HELD.size()).clear();
      assertThat(mebibytes()).isGreaterThan(500);

      Thread.ofPlatform().daemon().start(() -> HeapTrim.run(Duration.ofMillis(100)));

      assertThat(Wait.until(Duration.ofMinutes(1), () -> mebibytes() <= 480)).isTrue();
      assertThat(mebibytes()).isGreaterThan(320);
    }

    private static long mebibytes() {
      return Runtime.getRuntime().totalMemory() >> 20;
    }
  }
}
