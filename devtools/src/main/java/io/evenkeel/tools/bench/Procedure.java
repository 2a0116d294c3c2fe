package io.evenkeel.tools.bench;

import io.evenkeel.tools.bench.PeakFinder.Finding;
import io.evenkeel.tools.bench.Result.Measurement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The steps that measure a workload: a warm-up, and then fixed rates or a search for the peak. */
record Procedure(RunOptions options, Driver driver, Upsets upsets, StepPrinter report) {
  /** The share of the flat-out rate at which the search for the peak starts. */
  private static final double FIRST_GUESS = 0.7;

  List<Measurement> measure(Workload workload) {
    Stream.concat(options.rates.stream(), options.guesses.stream())
        .max(Double::compare)
        .ifPresent(driver::prepareFor);
    List<Step> warmUp = warmUp(workload);
    if (options.flatOut) {
      return List.of(new Measurement(workload, warmUp.removeLast(), warmUp));
    }
    return options.rates.isEmpty()
        ? List.of(findPeak(workload, warmUp))
        : atEachRate(workload, warmUp);
  }

  private List<Measurement> atEachRate(Workload workload, List<Step> warmUp) {
    var measured = new ArrayList<Measurement>();
    for (double rate : options.rates) {
      long at =
          options.startAt
              + measured.size() * (Math.round(options.seconds) + RunOptions.GAP_SECONDS);
      Waits.pause(Duration.between(Instant.now(), Instant.ofEpochSecond(at)));
      report.line("measuring from %s", Instant.now());
      var pace = new SendSchedule.Open(rate, options.seconds, options.giveUp);
      Step step = upsets.during(() -> run(workload, pace), report);
      report.timeline(step);
      measured.add(new Measurement(workload, step, measured.isEmpty() ? warmUp : List.of()));
    }
    return measured;
  }

  private Measurement findPeak(Workload workload, List<Step> steps) {
    PeakFinder.Trial trial =
        pace -> {
          steps.add(run(workload, pace));
          return finding(steps.getLast());
        };
    new PeakFinder(options.seconds, trial).searchFrom(guess(workload, steps));
    Step peak =
        steps.reversed().stream()
            .filter(step -> !step.flatOut() && step.holds())
            .findFirst()
            .orElse(null);
    steps.remove(peak);
    return new Measurement(workload, peak, steps);
  }

  private double guess(Workload workload, List<Step> warmUp) {
    int position = options.names.indexOf(workload.name());
    if (position >= 0 && position < options.guesses.size()) {
      return options.guesses.get(position);
    }
    return FIRST_GUESS
        * (warmUp.isEmpty() ? 100 : Math.max(10, warmUp.getLast().correctPerSecond()));
  }

  private Finding finding(Step step) {
    if (step.holds()) {
      return Finding.HELD;
    }
    return step.seconds() < options.seconds / 4 ? Finding.BROKE_AT_ONCE : Finding.BROKE;
  }

  /** Three rounds, and up to three more while the flat-out rate still climbs. */
  private List<Step> warmUp(Workload workload) {
    var rounds = new ArrayList<Step>();
    while (rounds.size() < 3 || (options.rates.isEmpty() && stillClimbing(rounds))) {
      double each = Math.min(options.warmUpSeconds / 3, options.secondsToSpare());
      if (each <= 0) {
        break;
      }
      SendSchedule pace =
          options.rates.isEmpty()
              ? new SendSchedule.Flat(each)
              : new SendSchedule.Open(options.rates.getFirst(), each, false);
      rounds.add(run(workload, pace));
    }
    return rounds;
  }

  private static boolean stillClimbing(List<Step> rounds) {
    double before = rounds.get(rounds.size() - 2).correctPerSecond();
    return rounds.size() < 6 && rounds.getLast().correctPerSecond() > 1.07 * before;
  }

  private Step run(Workload workload, SendSchedule pace) {
    Step step = driver.run(workload, pace);
    report.step(workload, step);
    return step;
  }
}
