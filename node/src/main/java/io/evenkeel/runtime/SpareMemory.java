package io.evenkeel.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * How much more memory the process can take, and still leave a <em>reserve</em> on its machine, in
 * each of its control groups and within its own limit. Cached files count as free. Thread-safe.
 *
 * @param root the folder that has {@code proc} and {@code sys}
 * @param limitBytes for a process that shares its machine and has no control group, or 0
 */
public record SpareMemory(Path root, long limitBytes) {
  public static final SpareMemory OF_PROCESS =
      new SpareMemory(Path.of("/"), Long.getLong("evenkeel.memoryMiB", 0) << 20);

  private static final long LEAST_RESERVE_BYTES =
      Long.getLong("evenkeel.memoryReserveMiB", 256) << 20;

  /** Where one version of control groups has its figures. */
  private record Layout(String folder, List<String> limits, String usage, String statPrefix) {}

  private static final Layout V1 =
      new Layout(
          "sys/fs/cgroup/memory",
          List.of("memory.limit_in_bytes"),
          "memory.usage_in_bytes",
          "total_");

  /** Linux ends a process at the first limit, and throttles it at the second. */
  private static final Layout V2 =
      new Layout("sys/fs/cgroup", List.of("memory.max", "memory.high"), "memory.current", "");

  public SpareMemory(Path root) {
    this(root, 0);
  }

  /** With a reserve of a tenth, or more. It is negative once some of a reserve is in use. */
  public long bytes() {
    return bytes(total -> Math.max(LEAST_RESERVE_BYTES, total / 10));
  }

  /** The same with the least reserve, for what the process cannot do without. */
  public long lastBytes() {
    return bytes(_ -> LEAST_RESERVE_BYTES);
  }

  private long bytes(LongUnaryOperator reserveOf) {
    List<String> machine = lines(root.resolve("proc/meminfo"));
    long spare =
        (number(machine, "MemAvailable:") << 10)
            - reserveOf.applyAsLong(number(machine, "MemTotal:") << 10);
    if (limitBytes > 0) {
      long used = number(lines(root.resolve("proc/self/status")), "RssAnon:") << 10;
      spare = Math.min(spare, limitBytes - used - reserveOf.applyAsLong(limitBytes));
    }
    for (String line : lines(root.resolve("proc/self/cgroup"))) {
      String[] parts = line.split(":", 3);
      if (parts[1].isEmpty() || parts[1].equals("memory")) {
        Layout layout = parts[1].isEmpty() ? V2 : V1;
        Path top = root.resolve(layout.folder);
        for (Path group = top.resolve(parts[2].substring(1));
            group != null && group.startsWith(top);
            group = group.getParent()) {
          spare = Math.min(spare, spareIn(group, layout, reserveOf));
        }
      }
    }
    return spare;
  }

  private static long spareIn(Path group, Layout layout, LongUnaryOperator reserveOf) {
    long limit =
        layout.limits.stream()
            .mapToLong(file -> number(lines(group.resolve(file)), ""))
            .filter(set -> set > 0)
            .min()
            .orElse(0);
    if (limit == 0) {
      return Long.MAX_VALUE;
    }
    List<String> stat = lines(group.resolve("memory.stat"));
    long cached =
        number(stat, layout.statPrefix + "active_file ")
            + number(stat, layout.statPrefix + "inactive_file ");
    long used = Math.max(0, number(lines(group.resolve(layout.usage)), "") - cached);
    return limit - used - reserveOf.applyAsLong(limit);
  }

  /** The number in the first line that starts so, or 0 if there is none. */
  private static long number(List<String> lines, String start) {
    return lines.stream()
        .filter(line -> line.startsWith(start))
        .mapToLong(line -> Long.parseLong("0" + line.replaceAll("\\D", "")))
        .findFirst()
        .orElse(0);
  }

  /** A group that sets no limit may lack the file. */
  private static List<String> lines(Path file) {
    try {
      return Files.readAllLines(file);
    } catch (IOException _) {
      return List.of();
    }
  }
}
