package io.evenkeel.cli;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.config.ClusterConfig.Placement;
import io.evenkeel.launch.FoundingTickets;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.local.SettingsAdmin;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = "Create the settings, certificates and credentials for a cluster of machines.")
final class InitCommand implements Callable<Integer> {
  private static final int COORDINATOR_PORT = 9300;

  @Option(names = "--dir", required = true, description = "The settings folder to create.")
  private Path dir = Path.of("");

  @Option(
      names = "--coordinators",
      required = true,
      split = ",",
      paramLabel = "HOST[:PORT]",
      description = "Three or five coordinators. Default port: " + COORDINATOR_PORT + ".")
  private List<String> coordinators = List.of();

  @Option(
      names = "--servers",
      required = true,
      paramLabel = "N",
      description = "The cluster opens once this many servers have joined. More can join later.")
  private int servers;

  @Option(
      names = "--router-hosts",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description = "Every name or IP address by which clients reach routers, or *.DOMAIN.")
  private List<String> routerHosts = List.of();

  @Option(
      names = "--groups",
      paramLabel = "N",
      description = "To begin with. Default: four per server, and at least 24.")
  private @Nullable Integer groups;

  @Option(names = "--group-size", paramLabel = "N", description = "Copies kept. Default: 3.")
  private int groupSize = 3;

  @Option(
      names = "--placement",
      paramLabel = "two-choice|hash",
      converter = PlacementName.class,
      description = "How listings are placed. Default: two-choice.")
  private Placement placement = Placement.TWO_CHOICE;

  @Option(
      names = "--tickets",
      paramLabel = "DIR",
      description =
          "Also write tickets there, with which the coordinators found the cluster once, without --new-cluster.")
  private @Nullable Path tickets;

  @Option(
      names = "--ticket-minutes",
      paramLabel = "N",
      description = "How long they last. Default: 30.")
  private int ticketMinutes = 30;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    List<Address> addresses = coordinators.stream().map(InitCommand::address).toList();
    if (!Set.of(3, 5).contains(addresses.size())
        || Set.copyOf(addresses).size() < addresses.size()) {
      throw new CommandException("Give three or five different addresses to --coordinators.");
    }
    if (ticketMinutes < 1) {
      throw new CommandException("--ticket-minutes must be 1 or more.");
    }
    int groupCount = Objects.requireNonNullElse(groups, ClusterConfig.defaultGroups(servers));
    var cluster =
        new ClusterConfig(
            SettingsAdmin.newClusterId(), addresses, servers, groupCount, groupSize, placement);
    var settings = new SettingsAdmin(dir);
    settings.createSecure(cluster, routerHosts);
    if (tickets != null) {
      new FoundingTickets(tickets)
          .issue(cluster, Instant.now().plus(Duration.ofMinutes(ticketMinutes)));
    }
    System.out.printf(
        """
        Created cluster %s in %s.
        Copy that folder, without private/, to each machine, and there run, the first time:
          evenkeel start %s --config FOLDER --dir DATA --host HOST --zone ZONE [--routers 1]
        Clients connect with:
          --url https://%s:9200 --ca %s --credentials %s
        """,
        cluster.clusterId(),
        dir,
        tickets == null ? "--new-cluster" : "--tickets " + tickets,
        routerHosts.getFirst(),
        settings.folder().authority(),
        settings.credentials("admin"));
    return 0;
  }

  private static Address address(String text) {
    return text.contains(":") ? Address.parse(text) : new Address(text, COORDINATOR_PORT);
  }
}
