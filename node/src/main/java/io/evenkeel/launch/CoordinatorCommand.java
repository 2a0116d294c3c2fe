package io.evenkeel.launch;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.config.NodeConfig;
import io.evenkeel.coordinator.CoordinatorNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "coordinator",
    description = {
      "Run one coordinator, which holds the cluster's map.",
      "The first address given to 'init' is that of coordinator-0, and so on."
    })
final class CoordinatorCommand extends NodeCommand {
  @Option(names = "--new-cluster", description = FirstStart.HELP)
  private boolean newCluster;

  @Option(names = "--tickets", paramLabel = "DIR", description = FoundingTickets.HELP)
  private @Nullable Path tickets;

  @ArgGroup(exclusive = false)
  private @Nullable TicketSecret secret;

  @Mixin private MetricsOption metrics = new MetricsOption();

  @Override
  AutoCloseable start(ClusterConfig cluster) throws IOException {
    if (secret != null && tickets == null) {
      throw new CommandException("--tickets-secret needs --tickets, where the secret is mounted.");
    }
    int count = cluster.coordinators().size();
    int number =
        IntStream.range(0, count)
            .filter(i -> name().equals("coordinator-" + i))
            .findFirst()
            .orElseThrow(
                () ->
                    new CommandException(
                        "--name must be from coordinator-0 to coordinator-" + (count - 1) + "."));
    NodeConfig node = node(cluster.coordinators().get(number), name(), Location.NO_ZONE);
    metrics.serve(node, settings());
    if (newCluster) {
      FirstStart.prepare(cluster, number, node.data());
    }
    if (tickets != null) {
      FoundingTickets.Keeper keeper = secret == null ? DurableFiles::delete : secret;
      new FoundingTickets(tickets).redeem(cluster, number, node.data(), Instant.now(), keeper);
    }
    CoordinatorNode coordinator = CoordinatorNode.start(cluster, node);
    metrics.readyWhen(coordinator::isReady);
    return coordinator;
  }
}
