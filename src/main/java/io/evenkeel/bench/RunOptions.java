package io.evenkeel.bench;

import static java.util.Objects.requireNonNullElse;

import io.evenkeel.bench.PeakFinder.Finding;
import io.evenkeel.client.CommandException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What {@code bench} measures, and for how long. */
final class RunOptions {
  /** The share of the flat-out rate at which the search for the peak starts. */
  private static final double FIRST_GUESS = 0.7;

  /** Between timed steps, for the last searches and probes to end. */
  private static final int GAP_SECONDS = 5;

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
      split = ",",
      paramLabel = "N",
      description =
          "Send this many searches a second, over all parts, and report each second. Several rates"
              + " are run in turn.")
  List<Double> rates = new ArrayList<>();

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
      description =
          "With --rate: when to start, after the warm-up. Steps are then "
              + GAP_SECONDS
              + " s apart.")
  long startAt;

  List<Workload> workloads(long listings, Part part) {
    if (loadOnly) {
      return List.of();
    }
    if (flatOut && (!rates.isEmpty() || !(warmUpSeconds > 0))) {
      throw new CommandException("--flat-out needs a warm-up, and no --rate.");
    }
    if (rates.isEmpty() && !flatOut && !part.whole()) {
      throw new CommandException("--part needs --rate, --flat-out or --load-only.");
    }
    if (!(seconds > 0) || !Stream.concat(rates.stream(), guesses.stream()).allMatch(n -> n > 0)) {
      throw new CommandException("--rate, --guess and --seconds must be above 0.");
    }
    return names.stream().map(name -> withWrites(Workload.named(name, listings))).toList();
  }

  List<Result.Measurement> measure(Driver driver, Workload workload, Report report) {
    List<Step> warmUp = warmUp(driver, workload, report);
    if (flatOut) {
      return List.of(new Result.Measurement(workload, warmUp.removeLast(), warmUp));
    }
    return rates.isEmpty()
        ? List.of(findPeak(driver, workload, warmUp, report))
        : atEachRate(driver, workload, warmUp, report);
  }

  private List<Result.Measurement> atEachRate(
      Driver driver, Workload workload, List<Step> warmUp, Report report) {
    var measured = new ArrayList<Result.Measurement>();
    for (double rate : rates) {
      long at = startAt + measured.size() * (Math.round(seconds) + GAP_SECONDS);
      Waits.pause(Duration.between(Instant.now(), Instant.ofEpochSecond(at)));
      report.line("measuring from %s", Instant.now());
      Step step = run(driver, workload, new Pace.Open(rate, seconds, false), report);
      report.timeline(step);
      measured.add(new Result.Measurement(workload, step, measured.isEmpty() ? warmUp : List.of()));
    }
    return measured;
  }

  private Result.Measurement findPeak(
      Driver driver, Workload workload, List<Step> steps, Report report) {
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
    Pace pace =
        rates.isEmpty() ? new Pace.Flat(each) : new Pace.Open(rates.getFirst(), each, false);
    while (each > 0 && (rounds.size() < 3 || (rates.isEmpty() && stillClimbing(rounds)))) {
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
