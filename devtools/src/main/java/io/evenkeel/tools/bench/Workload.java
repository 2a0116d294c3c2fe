package io.evenkeel.tools.bench;

import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.corpus.Searches.Mix;

/** A mix of searches, with writes at a fixed rate plus so many for each search. */
public record Workload(String name, Mix mix, double writesPerSecond, double writesPerSearch) {
  private static final double LISTINGS_PER_WRITE_EACH_SECOND = 10_000;
  private static final double FOUR_PER_THREE = 4.0 / 3;

  public static Workload named(String name, long listings) {
    double steady = listings / LISTINGS_PER_WRITE_EACH_SECOND;
    return switch (name) {
      case "job", "herding", "drift" -> new Workload(name, Mix.FULL, steady, 0);
      case "busy-id" -> new Workload(name, Mix.FULL, BusyId.WRITES_PER_SECOND, 0);
      case "repeated" -> new Workload(name, Mix.REPEATED, steady, 0);
      case "unrepeated" -> new Workload(name, Mix.UNREPEATED, steady, 0);
      case "write-heavy" -> new Workload(name, Mix.FULL, 0, FOUR_PER_THREE);
      case "simple" -> new Workload(name, Mix.SIMPLE, steady, 0);
      case "simple-write-heavy" -> new Workload(name, Mix.SIMPLE, 0, FOUR_PER_THREE);
      default ->
          throw new CommandException("There is no workload '" + name + "'; --help lists them.");
    };
  }

  public Workload withWrites(double perSecond, double perSearch) {
    return new Workload(name, mix, perSecond, perSearch);
  }
}
