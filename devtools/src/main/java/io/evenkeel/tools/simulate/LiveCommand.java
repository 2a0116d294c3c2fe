package io.evenkeel.tools.simulate;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.client.ClientOptions;
import io.evenkeel.tools.client.ClusterClient;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Plays scenarios one after another on a real cluster, over HTTP. */
@Command(
    name = "live",
    description = {
      "Play the scenarios on a running cluster, and audit its counts against its indexes.",
      "Each second's balance goes to standard error. Exits with 1 if an answer was wrong."
    })
final class LiveCommand implements Callable<Integer> {
  @Mixin private ClientOptions options = new ClientOptions();

  @Parameters(
      paramLabel = "SCENARIO",
      arity = "1..*",
      description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<LiveScenario> scenarios = new ArrayList<>();

  @Option(
      names = "--listings",
      paramLabel = "N",
      required = true,
      description = "Listings in all. Give every run on one index the same number.")
  private long listings;

  @Option(names = "--writes", paramLabel = "N", description = "A second. Default: 20 per server.")
  private int writes;

  @Option(names = "--searches", paramLabel = "N", description = "A second. Default: 10.")
  private int searches = 10;

  @Override
  public Integer call() {
    if (listings < 5 || writes < 0 || searches < 1) {
      throw new CommandException("A run needs at least 5 listings and 1 search a second.");
    }
    var out = new PrintWriter(System.out, true, System.out.charset());
    var log = new PrintWriter(System.err, true, System.err.charset());
    var source = new LiveListings(new Texts(1), listings);
    boolean anyWrong = false;
    out.println(RunResult.TABLE_HEAD);
    try (ClusterClient client = options.connect()) {
      var cluster = new LiveCluster(client);
      for (LiveScenario scenario : scenarios) {
        log.println(scenario);
        try (var run = new LiveRun(cluster, source, log)) {
          out.println(play(scenario, run).tableRow(scenario.toString()));
          anyWrong |= run.searches.anyWrong();
        }
      }
    }
    return anyWrong ? 1 : 0;
  }

  private RunResult play(LiveScenario scenario, LiveRun run) {
    JsonNode status = run.cluster.status();
    List<String> up = LiveCluster.servers(status, "up");
    int perSecond = writes > 0 ? writes : TickWrites.WRITES_PER_SERVER * up.size();
    if (scenario != LiveScenario.LOAD && scenario != LiveScenario.HOT_WORD) {
      run.every(Duration.ofSeconds(1).dividedBy(searches), run.searches::sendNext);
    }
    String note = scenario.play(run, new LiveScenario.Setting(up, listings, perSecond));
    return run.finish(status.path("placement").asText(), note);
  }
}
