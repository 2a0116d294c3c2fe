package io.evenkeel.vitals;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.HdrHistogram.Histogram;

/** The reports that arrived during one step of the history. */
final class Slot {
  private final Map<String, List<Logbook.Report>> byRouter = new HashMap<>();

  void add(Logbook.Report report) {
    byRouter.computeIfAbsent(report.router(), _ -> new ArrayList<>()).add(report);
  }

  int routers() {
    return byRouter.size();
  }

  /** Reports are not in step with slots, so each router's rate is over its own reports' time. */
  Sample.Load load(Function<Logbook.Report, Tally> kind) {
    var micros = new Histogram(2);
    double perSecond = 0;
    double failedPerSecond = 0;
    for (List<Logbook.Report> reports : byRouter.values()) {
      double seconds = reports.stream().mapToLong(Logbook.Report::periodNanos).sum() / 1e9;
      for (Logbook.Report report : reports) {
        Tally tally = kind.apply(report);
        micros.add(tally.micros());
        perSecond += tally.all() / seconds;
        failedPerSecond += tally.failed() / seconds;
      }
    }
    return new Sample.Load(
        perSecond,
        failedPerSecond,
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3);
  }

  /** What the routers last saw of the servers. */
  Map<Integer, Delay> delays() {
    return byRouter.values().stream()
        .map(reports -> reports.getLast().delays())
        .reduce(Map.of(), Delay::merge);
  }
}
