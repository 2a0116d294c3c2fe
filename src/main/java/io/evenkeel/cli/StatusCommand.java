package io.evenkeel.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.client.ClientOptions;
import io.evenkeel.client.ClusterClient;
import io.evenkeel.client.Request;
import io.evenkeel.client.Response;
import io.evenkeel.client.Terminal;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show the cluster's health, balance and nodes.")
final class StatusCommand implements Runnable {
  private static final int SERVERS_SHOWN = 50;

  /** Shorter names first, so that server-10 follows server-9. */
  private static final Comparator<JsonNode> BY_NAME =
      Comparator.comparing(
          server -> server.path("name").asText(),
          Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));

  @Option(names = "--all", description = "In a large cluster, list the healthy servers too.")
  private boolean all;

  @Option(names = "--json", description = "Print the cluster's whole answer.")
  private boolean json;

  @Mixin private ClientOptions cluster = new ClientOptions();

  static JsonNode fetch(ClusterClient client) {
    return client.send(Request.get("/_evenkeel/status")).orThrow().json();
  }

  @Override
  public void run() {
    try (ClusterClient client = cluster.connect()) {
      JsonNode status = fetch(client);
      if (json) {
        System.out.println(status.toPrettyString());
        return;
      }
      System.out.println("Health:  " + status.path("health").asText());
      status.path("problems").forEach(problem -> System.out.println("  - " + problem.asText()));
      System.out.println("Index:   " + index(status));
      System.out.println("Balance: " + balance(client.send(Request.get("/_evenkeel/balance"))));
      System.out.println();
      for (JsonNode each : status.path("coordinators")) {
        System.out.println(each.path("name").asText() + ": " + each.path("detail").asText());
      }
      showServers(status.path("servers").valueStream().sorted(BY_NAME).toList());
    }
  }

  private static String index(JsonNode status) {
    if (!status.hasNonNull("index")) {
      return "none";
    }
    long served =
        status.path("servers").valueStream().mapToLong(s -> s.path("listings").asLong()).sum();
    return "%s; the servers that answered serve %,d listings"
        .formatted(Terminal.plain(status.get("index").asText(), 255), served);
  }

  private static String balance(Response response) {
    if (!response.ok()) {
      return "unknown (" + response.reason() + ")";
    }
    JsonNode balance = response.json();
    JsonNode worst = balance.path("worst");
    if (!worst.isObject()) {
      return "no word is common enough to be tracked yet";
    }
    return "%,d words tracked; the worst is '%s' at %.2fx its mean, on %s; %,d listings moved"
        .formatted(
            balance.path("tracked").asLong(),
            Terminal.plain(worst.path("word").asText(), 60),
            worst.path("ratio").asDouble(),
            worst.path("server").asText(),
            balance.path("moved").asLong());
  }

  private void showServers(List<JsonNode> servers) {
    List<JsonNode> shown =
        all || servers.size() <= SERVERS_SHOWN
            ? servers
            : servers.stream().filter(server -> !isHealthy(server)).toList();
    var table = new TextTable("SERVER", "STATE", "MACHINE", "ZONE", "ADDRESS", "IN SYNC", "SERVES");
    for (JsonNode server : shown) {
      table.add(
          server.path("name").asText(),
          stateOf(server),
          server.path("machine").asText(),
          server.path("zone").asText(),
          server.path("address").asText(),
          server.path("in_sync_groups").asInt() + "/" + server.path("groups").asInt(),
          count(server));
    }
    System.out.print("\n" + table);
    if (shown.size() < servers.size()) {
      System.out.printf(
          "%,d servers are up and in sync; --all lists them.%n", servers.size() - shown.size());
    }
  }

  private static String stateOf(JsonNode server) {
    return server.path("filling").asBoolean()
        ? "filling"
        : server.path("state").asText().toLowerCase(Locale.ROOT);
  }

  private static boolean isHealthy(JsonNode server) {
    return stateOf(server).equals("up")
        && server.path("in_sync_groups").asInt() >= server.path("groups").asInt();
  }

  private static String count(JsonNode server) {
    return server.hasNonNull("listings") ? "%,d".formatted(server.get("listings").asLong()) : "?";
  }
}
