package io.evenkeel.tools.simulate;

import io.evenkeel.runtime.CommandException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Plays scenarios with each method, and prints a Markdown table. */
@Command(
    name = "simulate",
    subcommands = LiveCommand.class,
    description = "Run the placement and move code on a simulated cluster of any size.",
    showDefaultValues = true)
public final class SimulateCommand implements Callable<Integer> {
  private static final int MAX_SERVERS = 50_000;

  @Parameters(
      paramLabel = "SCENARIO",
      showDefaultValue = Visibility.NEVER,
      description = "Any of ${COMPLETION-CANDIDATES}. The default is all of them.")
  private List<Scenario> scenarios = new ArrayList<>();

  @Option(names = "--servers", paramLabel = "N", description = "Servers at the start.")
  private int servers = 200;

  @Option(names = "--listings", paramLabel = "N", description = "Listings per server.")
  private int listings = 20_000;

  @Option(names = "--seed", description = "The same seed gives the same results.")
  private long seed = 1;

  @Option(
      names = "--method",
      paramLabel = "METHOD",
      showDefaultValue = Visibility.NEVER,
      description = "Any of ${COMPLETION-CANDIDATES}. By default, each scenario has its own three.")
  private List<Method> methods = new ArrayList<>();

  @Option(names = "--charts", paramLabel = "FOLDER", description = "Where to write SVG charts.")
  private @Nullable Path charts;

  private final Map<Method, World> loaded = new EnumMap<>(Method.class);

  @Override
  public Integer call() throws IOException {
    if (servers < 6 || servers > MAX_SERVERS || listings < 1) {
      throw new CommandException("A simulation needs 6 to 50,000 servers and some listings.");
    }
    if (charts != null) {
      Files.createDirectories(charts);
    }
    var out = new PrintWriter(System.out, true, System.out.charset());
    String size = String.format(Locale.ROOT, "%,d servers of %,d listings", servers, listings);
    out.printf("%s, seed %d%n%n%s%n", size, seed, RunResult.TABLE_HEAD);
    for (Scenario scenario : scenarios.isEmpty() ? List.of(Scenario.values()) : scenarios) {
      var outcomes = new ArrayList<RunResult>();
      for (Method method : methods.isEmpty() ? scenario.methods() : methods) {
        outcomes.add(play(scenario, method));
        out.println(outcomes.getLast().tableRow(scenario.toString()));
      }
      if (charts != null) {
        Files.writeString(
            charts.resolve(scenario + ".svg"),
            Chart.draw(scenario.title, size + ", simulated.", outcomes));
      }
    }
    return 0;
  }

  /** The cluster is loaded by hashing or by two choices, with no moves, once for all scenarios. */
  private RunResult play(Scenario scenario, Method method) {
    World start =
        scenario == Scenario.FIRST_LOAD
            ? World.empty(servers, seed)
            : loaded.computeIfAbsent(
                method == Method.HASHING ? method : Method.NO_MOVES,
                loader -> {
                  World world = World.empty(servers, seed);
                  new Simulation(world, loader).load((long) servers * listings);
                  return world;
                });
    return scenario.play(
        new Simulation(start.copy(), method), new Scenario.Size(servers, listings), seed);
  }
}
