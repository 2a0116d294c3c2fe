package io.evenkeel.runtime;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * How much more memory the process can take, and still leave room for its heap to grow and a
 * <em>reserve</em>: on its machine, in each of its control groups and within its own limit. Cached
 * files count as free. Thread-safe.
 *
 * @param root the folder that has {@code proc} and {@code sys}
 * @param limitBytes for a process that shares its machine and has no control group, or 0
 * @param heapToCome how much more memory the heap may yet take
 */
public record SpareMemory(Path root, long limitBytes, LongSupplier heapToCome) {
  public static final SpareMemory OF_PROCESS =
      new SpareMemory(
          Path.of("/"), Long.getLong("evenkeel.memoryMiB", 0) << 20, SpareMemory::heapToComeHere);

  public static final long RESERVE_BYTES = Long.getLong("evenkeel.memoryReserveMiB", 256) << 20;

  /** The first version of control groups writes nearly the largest long for no limit. */
  private static final long NO_LIMIT_BYTES = 1L << 62;

  private record Limit(long bytes, long usedBytes) {}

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

  /** A heap takes a page only when it first uses it, however large it has been made. */
  private static long heapToComeHere() {
    long everUsed =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .mapToLong(pool -> pool.getPeakUsage().getUsed())
            .sum();
    Runtime runtime = Runtime.getRuntime();
    return runtime.maxMemory() - Math.min(runtime.totalMemory(), everUsed);
  }

  /** The tightest of the limits, whatever is in use. */
  public long mostBytes() {
    return limits().stream().mapToLong(Limit::bytes).min().orElseThrow();
  }

  /** With a reserve of a tenth, or more. It is negative once some of a reserve is in use. */
  public long bytes() {
    return bytes(total -> Math.max(RESERVE_BYTES, total / 10));
  }

  /** The same with half of the least reserve, for what the process cannot do without. */
  public long lastBytes() {
    return bytes(_ -> RESERVE_BYTES / 2);
  }

  private long bytes(LongUnaryOperator reserveOf) {
    return limits().stream()
            .mapToLong(limit -> limit.bytes - limit.usedBytes - reserveOf.applyAsLong(limit.bytes))
            .min()
            .orElseThrow()
        - heapToCome.getAsLong();
  }

  private List<Limit> limits() {
    List<Limit> limits = new ArrayList<>();
    List<String> machine = lines(root.resolve("proc/meminfo"));
    long total = number(machine, "MemTotal:") << 10;
    limits.add(new Limit(total, total - (number(machine, "MemAvailable:") << 10)));
    if (limitBytes > 0) {
      long used = number(lines(root.resolve("proc/self/status")), "RssAnon:") << 10;
      limits.add(new Limit(limitBytes, used));
    }
    for (String line : lines(root.resolve("proc/self/cgroup"))) {
      String[] parts = line.split(":", 3);
      if (parts[1].isEmpty() || List.of(parts[1].split(",", -1)).contains("memory")) {
        Layout layout = parts[1].isEmpty() ? V2 : V1;
        Path top = root.resolve(layout.folder);
        for (Path group = top.resolve(parts[2].substring(1));
            group != null && group.startsWith(top);
            group = group.getParent()) {
          limitOf(group, layout).ifPresent(limits::add);
        }
      }
    }
    return limits;
  }

  private static Optional<Limit> limitOf(Path group, Layout layout) {
    long limit =
        layout.limits.stream()
            .mapToLong(file -> number(lines(group.resolve(file)), ""))
            .filter(set -> set > 0 && set < NO_LIMIT_BYTES)
            .min()
            .orElse(0);
    if (limit == 0) {
      return Optional.empty();
    }
    List<String> stat = lines(group.resolve("memory.stat"));
    long cached =
        number(stat, layout.statPrefix + "active_file ")
            + number(stat, layout.statPrefix + "inactive_file ");
    long used = Math.max(0, number(lines(group.resolve(layout.usage)), "") - cached);
    return Optional.of(new Limit(limit, used));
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
