package io.evenkeel.sim.scale;

import io.evenkeel.config.ClusterConfig.Placement;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What to simulate. The defaults are those of the measured run on 288 servers. */
@Command(
    name = "scale-sim",
    description = "A LIST has a value for each step, as in 500,4000. Its last value repeats.",
    showDefaultValues = true,
    sortOptions = false)
final class Settings {
  @Option(names = "--servers")
  int servers = 288;

  @Option(names = "--routers")
  int routers = 50;

  @Option(names = "--per-machine", description = "Servers on each machine.")
  int perMachine = 4;

  @Option(names = "--cores", description = "A machine's cores for each of its servers.")
  double cores = 1;

  @Option(names = "--listings", description = "How many each server starts with.")
  int listings = 50_000;

  @Option(names = "--placement", description = "One of ${COMPLETION-CANDIDATES}.")
  Placement placement = Placement.TWO_CHOICE;

  @Option(names = "--grace", description = "Seconds before a silent server is replaced.")
  int graceSeconds = 60;

  @Option(names = "--seconds", split = ",", paramLabel = "LIST", description = "A step's length.")
  List<Integer> seconds = List.of(3);

  @Option(names = "--searches", split = ",", paramLabel = "LIST", description = "Each second.")
  List<Integer> searches = List.of(0);

  @Option(names = "--writes", split = ",", paramLabel = "LIST", description = "Each second.")
  List<Integer> writes = List.of(0);

  @Option(
      names = "--loaders",
      split = ",",
      paramLabel = "LIST",
      description = "Clients that each keep a bulk of new listings in flight.")
  List<Integer> loaders = List.of(0);

  @Option(
      names = "--copies",
      split = ",",
      paramLabel = "LIST",
      description = "New listings with one text, sent at once through all routers.")
  List<Integer> copies = List.of(0);

  @Option(names = "--bulk", description = "The listings in such a bulk.")
  int bulk = 1_000;

  @Option(
      names = "--lost",
      split = ",",
      paramLabel = "LIST",
      description = "Machines of one zone that are cut off.")
  List<Integer> lost = List.of(0);

  @Option(
      names = "--grown-to",
      split = ",",
      paramLabel = "LIST",
      description = "Servers join until there are this many.")
  List<Integer> grownTo = List.of(0);

  /** A router, told by the kind of message of which it has the most. */
  enum Victim {
    NONE(""),
    ROOT("fanout.AskRange"),
    RELAY("fanout.AskShares");

    final String messages;

    Victim(String messages) {
      this.messages = messages;
    }
  }

  @Option(
      names = "--lost-router",
      split = ",",
      paramLabel = "LIST",
      description = "One more to cut off, 100 ms into the step: ${COMPLETION-CANDIDATES}.")
  List<Victim> lostRouter = List.of(Victim.NONE);

  @Option(
      names = "--starved",
      split = ",",
      paramLabel = "LIST",
      description = "How many times as slowly all machines run, and as long they stall.")
  List<Integer> starved = List.of(1);

  @Option(names = "--router-cores")
  int routerCores = 2;

  @Option(names = "--cost", paramLabel = "NAME=MICROS", description = "Changes an entry of Cost.")
  Map<Cost, Double> costs = new EnumMap<>(Cost.class);

  @Option(names = "--uneven", description = "Costs fitted to virtual machines, some of them slow.")
  boolean uneven;

  @Option(names = "--traced", description = "Costs fitted to traces of 48 such machines.")
  boolean traced;

  @Option(names = "--facet-values", description = "The most values that a facet's field has.")
  int facetValues;

  @Option(names = "--seed")
  long seed = 1;

  @Option(names = "--by-type", description = "Lists messages by type, and work by thread.")
  boolean byType;

  @Option(names = "--help", usageHelp = true)
  boolean help;

  Map<Cost, Double> allCosts() {
    var all = new EnumMap<Cost, Double>(Cost.class);
    for (Cost cost : Cost.values()) {
      all.put(cost, uneven || traced ? cost.uneven : cost.usual);
    }
    all.putAll(traced ? Cost.TRACED : Map.of());
    all.putAll(costs);
    return all;
  }

  int steps() {
    return Stream.of(seconds, starved, searches, writes, loaders, copies, grownTo, lost, lostRouter)
        .mapToInt(List::size)
        .max()
        .orElseThrow();
  }

  static <T> T at(int step, List<T> values) {
    return values.get(Math.min(step, values.size() - 1));
  }
}
