package io.evenkeel.tools.bench;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.summarizingDouble;

import io.evenkeel.tools.bench.oracle.Verdict.Outcome;
import java.io.PrintWriter;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Prints steps as they end, and a summary after them. */
record StepPrinter(PrintWriter out) {
  private static final int FIRST_SECONDS = 30;
  private static final int REASONS = 8;

  void step(Workload workload, Step step) {
    String name = step.flatOut() ? "warm-up" : text("%,.0f/s", step.offered());
    line(
        "%s %s for %.0f s: %,.0f correct/s, p99 %.0f ms, write p99 %.0f ms, visible in %.0f ms%s",
        workload.name(),
        name,
        step.seconds(),
        step.correctPerSecond(),
        step.latency().p99Millis(),
        step.writing().latency().p99Millis(),
        step.writing().visibility().maxMillis(),
        step.flatOut() ? "" : ": " + verdict(step));
    step.problems().forEach(problem -> line("  %s", problem));
  }

  void rehearsal(Step step) {
    line(
        "bench alone sends and checks %,.0f searches/s, on %.1f cores with its stand-in server",
        step.correctPerSecond(), step.ownCpuSeconds() / step.seconds());
    step.problems().forEach(problem -> line("  %s", problem));
  }

  void timeline(Step step) {
    line("second  correct     429   other   p99 ms   max ms   write max ms");
    for (int i = 0; i < step.timeline().size(); i++) {
      Step.Second at = step.timeline().get(i);
      line(
          "%6d %8d %7d %7d %8.0f %8.0f %14.0f",
          i,
          at.correct(),
          at.shed(),
          at.bad(),
          at.p99Millis(),
          at.maxMillis(),
          at.writeMaxMillis());
    }
  }

  void summary(Result result) {
    int parts = result.parts().getFirst().count();
    line(
        "== %s, %,d listings of %d words, seed %d%s%s",
        result.engine(),
        result.corpus().size(),
        result.corpus().words(),
        result.corpus().seed(),
        result.cores() == 0 ? "" : ", " + result.cores() + " cores",
        parts == 1 ? "" : text(", %d of %d parts", result.parts().size(), parts));
    if (result.load() != null) {
      line("load: %,.0f listings/s (%.0f s)", result.load().perSecond(), result.load().seconds());
    }
    result.firstStep().ifPresent(this::firstSeconds);
    for (Result.Measurement each : result.measurements()) {
      if (each.result() == null) {
        double lowest = each.others().getLast().offered();
        line("%s: no rate held, down to %.0f searches/s", each.workload().name(), lowest);
      } else {
        measurement(each.workload(), each.result(), result.cores());
      }
      if (each.result() == null || !each.result().flatOut()) {
        flatOut(each.others().stream().filter(Step::flatOut).toList());
      }
    }
    if (!result.measurements().isEmpty()) {
      line(
          "all steps: %,d searches, %,d checked exactly; %d wrong, %d stale, %d partial",
          result.steps().mapToLong(Step::searches).sum(),
          result.steps().mapToLong(Step::checkedExactly).sum(),
          total(result, Outcome.WRONG),
          total(result, Outcome.STALE),
          total(result, Outcome.PARTIAL));
    }
  }

  private void measurement(Workload workload, Step step, int cores) {
    Latency latency = step.latency();
    Step.Writing writing = step.writing();
    line(
        "%s: %.0f correct searches/s%s (%s); p50 %.1f, p99 %.1f, max %.0f ms; %.0f%% repeated",
        workload.name(),
        step.correctPerSecond(),
        cores == 0 ? "" : text(", %.1f per core", step.correctPerSecond() / cores),
        verdict(step),
        latency.p50Millis(),
        latency.p99Millis(),
        latency.maxMillis(),
        100.0 * step.repeated() / Math.max(1, step.searches()));
    line(
        "  %.0f writes/s, p99 %.0f ms, %d resent; %d probes visible in %.0f ms; bench used %.1f cores",
        writing.latency().count() / step.seconds(),
        writing.latency().p99Millis(),
        writing.resent(),
        writing.visibility().count(),
        writing.visibility().maxMillis(),
        step.ownCpuSeconds() / step.seconds());
    if (!step.flatOut()) {
      worstSecond(step.timeline());
    }
    step.failures().entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(REASONS)
        .forEach(each -> line("  %,d x %s", each.getValue(), each.getKey()));
    if (!step.cpuSeconds().isEmpty()) {
      cpu(step);
    }
    List<Double> minutes = step.minutes().stream().map(Latency::p99Millis).sorted().toList();
    if (minutes.size() > 2) {
      line(
          "  p99 of the median minute %.1f ms, of the worst %.1f ms",
          minutes.get(minutes.size() / 2), minutes.getLast());
    }
  }

  private void worstSecond(List<Step.Second> seconds) {
    line(
        "  p99 of the worst second %.0f ms, %d of %d over the limit; slowest write %.0f ms",
        seconds.stream().mapToDouble(Step.Second::p99Millis).max().orElse(0),
        seconds.stream().filter(each -> each.p99Millis() >= Step.SEARCH_LIMIT_MILLIS).count(),
        seconds.size(),
        seconds.stream().mapToDouble(Step.Second::writeMaxMillis).max().orElse(0));
  }

  private void firstSeconds(Step step) {
    List<Step.Second> seconds = step.timeline().stream().limit(FIRST_SECONDS).toList();
    line(
        "first %.0f s%s: %.0f correct searches/s (%s); p99 %.0f ms",
        step.seconds(),
        step.flatOut() ? "" : text(" at %.0f/s", step.offered()),
        step.correctPerSecond(),
        verdict(step),
        step.latency().p99Millis());
    line(
        "  each second's p99:%s",
        seconds.stream().map(second -> text(" %.0f", second.p99Millis())).collect(joining()));
  }

  /** The last two rounds of the warm-up, if there was one. */
  private void flatOut(List<Step> rounds) {
    rounds.reversed().stream()
        .limit(2)
        .mapToDouble(Step::correctPerSecond)
        .average()
        .ifPresent(rate -> line("  flat out: %.0f correct searches/s", rate));
  }

  private void cpu(Step step) {
    double toMicros = 1e6 / Math.max(1, step.count(Outcome.CORRECT));
    Map<String, DoubleSummaryStatistics> byRole =
        step.cpuSeconds().entrySet().stream()
            .collect(
                groupingBy(
                    StepPrinter::role, TreeMap::new, summarizingDouble(Map.Entry::getValue)));
    var roles = new StringBuilder();
    byRole.forEach(
        (role, used) ->
            roles.append(
                text("; %d x %s %.0f", used.getCount(), role, used.getAverage() * toMicros)));
    double total = step.cpuSeconds().values().stream().mapToDouble(Double::doubleValue).sum();
    line(
        "  CPU us per search: %.0f (%.1f cores busy)%s",
        total * toMicros, total / step.seconds(), roles);
  }

  private static String role(Map.Entry<String, Double> process) {
    String role = process.getKey().replaceFirst("-?\\d+$", "");
    return role.isEmpty() ? "node" : role;
  }

  private static String verdict(Step step) {
    if (step.flatOut()) {
      return "flat out";
    }
    return step.holds() ? "holds" : String.join(", ", step.breaches());
  }

  private static long total(Result result, Outcome outcome) {
    return result.steps().mapToLong(step -> step.count(outcome)).sum();
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  void line(String format, Object... values) {
    out.println(text(format, values));
    out.flush();
  }

  @SuppressWarnings("AnnotateFormatMethod") // As above.
  private static String text(String format, Object... values) {
    return String.format(Locale.ROOT, format, values);
  }
}
