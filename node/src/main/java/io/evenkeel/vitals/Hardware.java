package io.evenkeel.vitals;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * What a process's machine gives it to search with.
 *
 * @param vectorBits the width of the vectors that Java uses: 512 with AVX-512, 256 with AVX2
 * @param hugePageShare the part of its resident memory that is in pages of 2 MiB, not 4 KiB
 */
public record Hardware(int vectorBits, double hugePageShare) {
  /** Linux walks all the page tables to answer, so it is asked seldom, and nobody waits for it. */
  private static final class Sampler {
    private static final int EVERY_SECONDS = 60;
    private static final int VECTOR_BITS =
        Byte.SIZE
            * Integer.parseInt(
                ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                    .getVMOption("MaxVectorSize")
                    .getValue());

    static volatile Hardware last = read();

    static {
      var _ =
          Executors.newSingleThreadScheduledExecutor(
                  Thread.ofPlatform().name("pages").daemon().factory())
              .scheduleWithFixedDelay(
                  () -> last = read(), EVERY_SECONDS, EVERY_SECONDS, TimeUnit.SECONDS);
    }

    private static Hardware read() {
      try {
        return of(VECTOR_BITS, Files.readAllLines(Path.of("/proc/self/smaps_rollup")));
      } catch (IOException unavailable) {
        return new Hardware(VECTOR_BITS, 0);
      }
    }
  }

  /** This process's, as of the last minute. */
  static Hardware lately() {
    return Sampler.last;
  }

  static Hardware of(int vectorBits, List<String> smaps) {
    double huge = sum(smaps, "AnonHugePages|FilePmdMapped|ShmemPmdMapped");
    return new Hardware(vectorBits, huge / Math.max(1, sum(smaps, "Rss")));
  }

  private static long sum(List<String> smaps, String names) {
    return smaps.stream()
        .map(line -> line.split(":? +", -1))
        .filter(words -> words[0].matches(names))
        .mapToLong(words -> Long.parseLong(words[1]))
        .sum();
  }
}
