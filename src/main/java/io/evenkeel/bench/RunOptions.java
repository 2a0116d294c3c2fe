package io.evenkeel.bench;

import static java.util.Objects.requireNonNullElse;

import io.evenkeel.client.CommandException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What {@code bench} measures, and for how long. */
final class RunOptions {
  /** The share of the flat-out rate at which the search for the peak starts. */
  private static final double FIRST_GUESS = 0.7;

  @Option(
      names = "--workload",
      split = ",",
      paramLabel = "NAME",
      defaultValue = "job",
      description =
          "Any of job, unrepeated, write-heavy, simple and simple-write-heavy. Default: job.")
  List<String> names = List.of();

  @Option(names = "--load-only", description = "Stop after loading.")
  boolean loadOnly;

  @Option(
      names = "--writes-per-second",
      paramLabel = "N",
      description = "Replaces the workload's writes.")
  @Nullable Double writesPerSecond;

  @Option(
      names = "--writes-per-search",
      paramLabel = "N",
      description = "Replaces the workload's writes.")
  @Nullable Double writesPerSearch;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Send this many searches a second, over all parts, and report each second.")
  @Nullable Double rate;

  @Option(
      names = "--flat-out",
      description = "Stop after the warm-up, and report its last round: the rate at any latency.")
  boolean flatOut;

  @Option(
      names = "--guess",
      paramLabel = "N",
      description = "The rate to try first. Default: 70%% of what the warm-up reached.")
  @Nullable Double guess;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description =
          "Up to twice this while the rate climbs. Later workloads get a quarter. Default: ${DEFAULT-VALUE}.")
  double warmUpSeconds = 60;

  @Option(
      names = "--step",
      paramLabel = "SECONDS",
      description = "Each try at a rate. Default: ${DEFAULT-VALUE}.")
  double stepSeconds = 10;

  @Option(
      names = "--seconds",
      paramLabel = "SECONDS",
      description = "The step that is reported. Default: ${DEFAULT-VALUE}.")
  double seconds = 30;

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description = "With --rate: when to start the reported step, after the warm-up.")
  long startAt;

  List<Workload> workloads(long listings, Part part) {
    if (loadOnly) {
      return List.of();
    }
    if (flatOut && (rate != null || !(warmUpSeconds > 0))) {
      throw new CommandException("--flat-out needs a warm-up, and no --rate.");
    }
    if (rate == null && !flatOut && !part.whole()) {
      throw new CommandException("--part needs --rate, --flat-out or --load-only.");
    }
    double least = Math.min(requireNonNullElse(rate, 1.0), requireNonNullElse(guess, 1.0));
    if (!(Math.min(least, Math.min(seconds, stepSeconds)) > 0)) {
      throw new CommandException("--rate, --guess, --step and --seconds must be above 0.");
    }
    return names.stream().map(name -> withWrites(Workload.named(name, listings))).toList();
  }

  Result.Measurement measure(Driver driver, Workload workload, boolean first, Report report) {
    List<Step> steps = warmUp(driver, workload, first ? warmUpSeconds : warmUpSeconds / 4, report);
    if (flatOut) {
      return new Result.Measurement(workload, steps.removeLast(), steps);
    }
    if (rate != null) {
      Waits.pause(Duration.between(Instant.now(), Instant.ofEpochSecond(startAt)));
      report.line("measuring from %s", Instant.now());
      Step step = run(driver, workload, new Pace.Open(rate, seconds, false), report);
      report.timeline(step);
      return new Result.Measurement(workload, step, steps);
    }
    double reached = steps.isEmpty() ? 100 : Math.max(10, steps.getLast().correctPerSecond());
    boolean found =
        new PeakFinder(stepSeconds, seconds)
            .find(
                requireNonNullElse(guess, FIRST_GUESS * reached),
                pace -> steps.add(run(driver, workload, pace, report)) && steps.getLast().holds());
    Step peak = found ? steps.removeLast() : null;
    return new Result.Measurement(workload, peak, steps);
  }

  /** Three rounds, and up to three more while the flat-out rate still climbs. */
  private List<Step> warmUp(Driver driver, Workload workload, double least, Report report) {
    var rounds = new ArrayList<Step>();
    Pace pace = rate == null ? new Pace.Flat(least / 3) : new Pace.Open(rate, least / 3, false);
    while (least > 0 && (rounds.size() < 3 || (rate == null && stillClimbing(rounds)))) {
      rounds.add(run(driver, workload, pace, report));
    }
    return rounds;
  }

  private static boolean stillClimbing(List<Step> rounds) {
    double before = rounds.get(rounds.size() - 2).correctPerSecond();
    return rounds.size() < 6 && rounds.getLast().correctPerSecond() > 1.07 * before;
  }

  private static Step run(Driver driver, Workload workload, Pace pace, Report report) {
    Step step = driver.run(workload, pace);
    report.step(workload, step);
    return step;
  }

  private Workload withWrites(Workload usual) {
    return writesPerSecond == null && writesPerSearch == null
        ? usual
        : usual.withWrites(
            requireNonNullElse(writesPerSecond, 0.0), requireNonNullElse(writesPerSearch, 0.0));
  }
}
