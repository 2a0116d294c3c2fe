package io.evenkeel.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The part of their time for which this process's cores have been idle since the last call, from
 * Linux's {@code /proc/stat}. Work that {@linkplain Background gives way} counts as idle time. It
 * is NaN where that is unknown, and under a CPU quota, where an idle core may not be ours to use.
 * For one thread at a time.
 */
public final class IdleTime implements DoubleSupplier {
  private static final String ALLOWED = "Cpus_allowed_list:";

  // The columns of a core's line. Those from the last on are counted in earlier ones too.
  private static final int NICE = 2;
  private static final int IDLE = 4;
  private static final int WAITING_FOR_DISK = 5;
  private static final int GUEST = 9;

  private final Path proc;
  private final int cores;
  private long idleBefore;
  private long allBefore;

  /** {@code cores} is how many the process could use at once when it started. */
  public IdleTime(Path proc, int cores) {
    this.proc = proc;
    this.cores = cores;
  }

  @Override
  public double getAsDouble() {
    try {
      BitSet allowed = allowedCores();
      return allowed.cardinality() <= cores ? idlePart(allowed) : Double.NaN;
    } catch (IOException | UncheckedIOException _) {
      return Double.NaN;
    }
  }

  private BitSet allowedCores() throws IOException {
    var allowed = new BitSet();
    for (String line : Files.readAllLines(proc.resolve("self/status"))) {
      if (line.startsWith(ALLOWED)) {
        for (String range : line.substring(ALLOWED.length()).strip().split(",", -1)) {
          String[] ends = range.split("-", -1);
          allowed.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
        }
      }
    }
    return allowed;
  }

  private double idlePart(BitSet allowed) throws IOException {
    long idle = 0;
    long all = 0;
    try (Stream<String> lines = Files.lines(proc.resolve("stat"))) {
      for (String line : lines.skip(1).takeWhile(each -> each.startsWith("cpu")).toList()) {
        String[] columns = line.split(" ", -1);
        if (allowed.get(Integer.parseInt(columns[0].substring("cpu".length())))) {
          idle +=
              IntStream.of(NICE, IDLE, WAITING_FOR_DISK)
                  .mapToLong(at -> Long.parseLong(columns[at]))
                  .sum();
          all += Arrays.stream(columns, 1, GUEST).mapToLong(Long::parseLong).sum();
        }
      }
    }
    double part = (double) (idle - idleBefore) / (all - allBefore);
    idleBefore = idle;
    allBefore = all;
    return part;
  }
}
