package io.evenkeel.bench;

import static java.util.Objects.requireNonNullElse;

import io.evenkeel.bench.PeakFinder.Finding;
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
      split = ",",
      paramLabel = "N",
      description = "The rate to try first, for each workload. Default: 70%% of the flat-out rate.")
  List<Double> guesses = new ArrayList<>();

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description =
          "Before each workload; up to twice this while the rate climbs. Default: ${DEFAULT-VALUE}.")
  double warmUpSeconds = 60;

  @Option(
      names = "--seconds",
      paramLabel = "SECONDS",
      description = "How long a rate must hold. Default: ${DEFAULT-VALUE}.")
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
    if (!(seconds > 0 && requireNonNullElse(rate, 1.0) > 0)
        || !guesses.stream().allMatch(guess -> guess > 0)) {
      throw new CommandException("--rate, --guess and --seconds must be above 0.");
    }
    return names.stream().map(name -> withWrites(Workload.named(name, listings))).toList();
  }

  Result.Measurement measure(Driver driver, Workload workload, Report report) {
    List<Step> steps = warmUp(driver, workload, report);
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
    PeakFinder.Trial trial =
        pace -> {
          steps.add(run(driver, workload, pace, report));
          return finding(steps.getLast());
        };
    new PeakFinder(seconds, trial).searchFrom(guess(workload, steps));
    Step peak =
        steps.reversed().stream()
            .filter(step -> !step.flatOut() && step.holds())
            .findFirst()
            .orElse(null);
    steps.remove(peak);
    return new Result.Measurement(workload, peak, steps);
  }

  private double guess(Workload workload, List<Step> warmUp) {
    int position = names.indexOf(workload.name());
    if (position < guesses.size()) {
      return guesses.get(position);
    }
    return FIRST_GUESS
        * (warmUp.isEmpty() ? 100 : Math.max(10, warmUp.getLast().correctPerSecond()));
  }

  private Finding finding(Step step) {
    if (step.holds()) {
      return Finding.HELD;
    }
    return step.seconds() < seconds / 4 ? Finding.BROKE_AT_ONCE : Finding.BROKE;
  }

  /** Three rounds, and up to three more while the flat-out rate still climbs. */
  private List<Step> warmUp(Driver driver, Workload workload, Report report) {
    var rounds = new ArrayList<Step>();
    double each = warmUpSeconds / 3;
    Pace pace = rate == null ? new Pace.Flat(each) : new Pace.Open(rate, each, false);
    while (each > 0 && (rounds.size() < 3 || (rate == null && stillClimbing(rounds)))) {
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
