package io.evenkeel.tools.bench;

import io.evenkeel.runtime.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Reads the CPU time of the server-side processes on this machine, by name, and of this one. */
public record CpuMeter(Map<String, Long> pids) {
  public static final CpuMeter NONE = new CpuMeter(Map.of());

  record Reading(Map<String, Double> secondsByProcess, double ownSeconds) {
    /** A process that ended in between is left out. */
    Reading since(Reading earlier) {
      var used = new TreeMap<String, Double>();
      secondsByProcess.forEach(
          (name, seconds) ->
              used.put(name, seconds - earlier.secondsByProcess.getOrDefault(name, 0.0)));
      return new Reading(used, ownSeconds - earlier.ownSeconds);
    }
  }

  /** The processes named by the files {@code dir/nodes/NAME/pid}. */
  public static CpuMeter ofCluster(Path dir) throws IOException {
    var pids = new TreeMap<String, Long>();
    try (var nodes = Files.newDirectoryStream(dir.resolve("nodes"))) {
      for (Path node : nodes) {
        if (Files.exists(node.resolve("pid"))) {
          long pid = Long.parseLong(Files.readString(node.resolve("pid")).strip());
          pids.put(node.getFileName().toString(), pid);
        }
      }
    }
    if (pids.isEmpty()) {
      throw new CommandException("No node is running in " + dir + ".");
    }
    return new CpuMeter(pids);
  }

  Reading read() {
    var seconds = new TreeMap<String, Double>();
    pids.forEach((name, pid) -> secondsOf(pid).ifPresent(used -> seconds.put(name, used)));
    return new Reading(seconds, secondsOf(ProcessHandle.current().pid()).orElse(0.0));
  }

  private static Optional<Double> secondsOf(long pid) {
    return ProcessHandle.of(pid)
        .flatMap(process -> process.info().totalCpuDuration())
        .map(Duration::toMillis)
        .map(millis -> millis / 1e3);
  }
}
