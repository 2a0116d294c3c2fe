package io.evenkeel.tools.bench;

import static java.util.Objects.requireNonNullElse;

import io.evenkeel.runtime.CommandException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What {@code bench} measures, and for how long. */
final class RunOptions {
  /** Between timed steps, for the last searches and probes to end. */
  static final int GAP_SECONDS = 5;

  @Option(
      names = "--workload",
      split = ",",
      paramLabel = "NAME",
      defaultValue = "job",
      description =
          "Any of job, repeated, unrepeated, write-heavy, simple, simple-write-heavy, herding, drift"
              + " and busy-id. Default: job.")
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
      names = "--timeout",
      paramLabel = "TIME",
      description =
          "The searches' own timeout, such as 50ms. One that times out counts as partial.")
  @Nullable String timeout;

  @Option(
      names = "--flat-out",
      description = "Stop after the warm-up, and report its last round: the rate at any latency.")
  boolean flatOut;

  @Option(names = "--give-up", description = "End a step at a given --rate once it cannot hold.")
  boolean giveUp;

  @Option(
      names = "--guess",
      split = ",",
      paramLabel = "N",
      description = "The rate to try first, for each workload. Default: 70%% of the flat-out rate.")
  List<Double> guesses = new ArrayList<>();

  @Option(
      names = "--rehearse",
      paramLabel = "SECONDS",
      description = "First warm up bench itself, without the cluster. Default: ${DEFAULT-VALUE}.")
  double rehearsalSeconds = 6;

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
  double seconds = 60;

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description =
          "With --rate: when to start. The warm-up ends in time for that. Steps are then "
              + GAP_SECONDS
              + " s apart.")
  long startAt;

  /** How long a round of the warm-up may last, if the first step is to start on time. */
  double secondsToSpare() {
    return startAt == 0
        ? Double.MAX_VALUE
        : startAt - GAP_SECONDS - System.currentTimeMillis() / 1e3;
  }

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
    return withUnrepeated(names).stream()
        .map(name -> withWrites(Workload.named(name, listings)))
        .toList();
  }

  /** A figure that gains from repeats is never reported alone. */
  private static List<String> withUnrepeated(List<String> names) {
    return names.contains("repeated") && !names.contains("unrepeated")
        ? Stream.concat(names.stream(), Stream.of("unrepeated")).toList()
        : names;
  }

  private Workload withWrites(Workload usual) {
    return writesPerSecond == null && writesPerSearch == null
        ? usual
        : usual.withWrites(
            requireNonNullElse(writesPerSecond, 0.0), requireNonNullElse(writesPerSearch, 0.0));
  }
}
