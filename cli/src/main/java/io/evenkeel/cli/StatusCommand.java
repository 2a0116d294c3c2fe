package io.evenkeel.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.tools.client.ClientOptions;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import io.evenkeel.tools.client.Terminal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = "Show the cluster's health, balance, nodes and slow searches.")
final class StatusCommand implements Runnable {
  private static final int SERVERS_SHOWN = 50;
  private static final int SLOW_SEARCHES_SHOWN = 5;

  // A server at or past either of these is listed even in a large cluster.
  private static final double LATE_MILLIS = 10;
  private static final double STALLED_SHARE = 0.05;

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
      status.path("notices").forEach(notice -> System.out.println("  - " + notice.asText()));
      System.out.println("Index:   " + index(status));
      System.out.println("Balance: " + balance(client.send(Request.get("/_evenkeel/balance"))));
      showReleases(status);
      showTraffic(status.path("history"));
      System.out.println();
      for (JsonNode each : status.path("coordinators")) {
        System.out.println(each.path("name").asText() + ": " + each.path("detail").asText());
      }
      showServers(status.path("servers").valueStream().sorted(BY_NAME).toList());
      showSlowSearches(client.send(Request.get("/_evenkeel/slow")));
    }
  }

  /** While several run, it names the nodes on each, unless they are many. */
  private void showReleases(JsonNode status) {
    Map<String, List<String>> nodes = new TreeMap<>();
    Stream.of("coordinators", "routers", "servers")
        .flatMap(role -> status.path(role).valueStream())
        .filter(node -> node.hasNonNull("release"))
        .forEach(
            node ->
                nodes
                    .computeIfAbsent(node.get("release").asText(), _ -> new ArrayList<>())
                    .add(
                        node.path("name")
                            .asText("the router at " + node.path("address").asText())));
    System.out.printf(
        "Release: %s; feature level %d%n",
        nodes.isEmpty() ? "unknown" : String.join(" and ", nodes.keySet()),
        status.path("feature_level").asInt());
    if (nodes.size() > 1) {
      nodes.forEach(
          (release, names) ->
              System.out.printf(
                  "  - %s: %s%n",
                  release,
                  all || names.size() <= SERVERS_SHOWN
                      ? String.join(", ", names)
                      : "%,d nodes".formatted(names.size())));
    }
  }

  static String index(JsonNode status) {
    if (!status.hasNonNull("index")) {
      return status.path("servers").isEmpty() ? "unknown (this router knows no server)" : "none";
    }
    long served =
        status.path("servers").valueStream().mapToLong(s -> s.path("listings").asLong()).sum();
    long silent =
        status
            .path("servers")
            .valueStream()
            .filter(s -> !s.hasNonNull("listings") && !s.path("retired").asBoolean())
            .count();
    String index = Terminal.plain(status.get("index").asText(), 255);
    if (silent > 0) {
      return "%s; the number of listings is unknown (no count from %,d of %,d servers)"
          .formatted(index, silent, status.path("servers").size());
    }
    return status.path("uncounted_shares").asLong() > 0
        ? index + "; the number of listings is unknown (neighbours answer for some)"
        : "%s; the servers serve %,d listings".formatted(index, served);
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
    var table =
        new TextTable(
            "SERVER",
            "STATE",
            "MACHINE",
            "ZONE",
            "ADDRESS",
            "IN SYNC",
            "SERVES",
            "LATE",
            "COVERED",
            "CPU/SEARCH",
            "STALLED",
            "DISK FREE",
            "VECTORS",
            "HUGE PAGES",
            "RELEASE");
    for (JsonNode server : shown) {
      table.add(
          server.path("name").asText(),
          stateOf(server),
          server.path("machine").asText(),
          server.path("zone").asText(),
          server.path("address").asText(),
          server.path("in_sync_groups").asInt() + "/" + server.path("groups").asInt(),
          count(server),
          figure(server, "late_ms", "%.1f ms", 1),
          figure(server, "covered_per_s", "%.1f/s", 1),
          figure(server, "cpu_us_per_search", "%.0f µs", 1),
          figure(server, "stalled_share", "%.0f%%", 100),
          figure(server, "disk_free_bytes", "%.1f GiB", 1.0 / (1 << 30)),
          figure(server, "vector_bits", "%.0f bits", 1),
          figure(server, "huge_page_share", "%.0f%%", 100),
          server.path("release").asText("?"));
    }
    System.out.print("\n" + table);
    if (shown.size() < servers.size()) {
      System.out.printf(
          "%,d servers are up, in sync and on time; --all lists them.%n",
          servers.size() - shown.size());
    }
  }

  private static String stateOf(JsonNode server) {
    return Stream.of("returning", "filling", "retired")
        .filter(mark -> server.path(mark).asBoolean())
        .findFirst()
        .orElse(server.path("state").asText().toLowerCase(Locale.ROOT));
  }

  private static boolean isHealthy(JsonNode server) {
    return stateOf(server).equals("up")
        && server.path("in_sync_groups").asInt() >= server.path("groups").asInt()
        && server.path("late_ms").asDouble() < LATE_MILLIS
        && server.path("covered_per_s").asDouble() < 1
        && server.path("stalled_share").asDouble() < STALLED_SHARE;
  }

  private static String figure(JsonNode server, String name, String format, double scale) {
    return server.hasNonNull(name) ? format.formatted(server.get(name).asDouble() * scale) : "?";
  }

  private static void showTraffic(JsonNode history) {
    JsonNode last = history.path(history.size() - 1);
    if (last.isObject()) {
      System.out.println("Routers: " + last.path("routers").asInt() + " reporting");
      System.out.println("Search:  " + load(last.path("searches")));
      System.out.println("Write:   " + load(last.path("writes")));
    }
  }

  private static String load(JsonNode load) {
    return "%,.0f a second, %,.0f failed; median %.1f ms, p99 %.1f ms"
        .formatted(
            load.path("per_s").asDouble(),
            load.path("failed_per_s").asDouble(),
            load.path("p50_ms").asDouble(),
            load.path("p99_ms").asDouble());
  }

  /** Only the admin is told. The costly ones come first, as the likely cause of the others. */
  private static void showSlowSearches(Response response) {
    if (!response.ok() || response.json().path("searches").isEmpty()) {
      return;
    }
    var table = new TextTable("SLOW SEARCH AT", "TOOK", "KIND", "LAST SERVER", "SEARCH");
    response
        .json()
        .path("searches")
        .valueStream()
        .sorted(Comparator.comparing(slow -> !slow.path("costly").asBoolean()))
        .limit(SLOW_SEARCHES_SHOWN)
        .forEach(
            slow ->
                table.add(
                    Instant.ofEpochSecond(slow.path("epoch_millis").asLong() / 1000).toString(),
                    "%,d ms".formatted(slow.path("took_millis").asLong()),
                    slow.path("costly").asBoolean() ? "costly" : "cheap",
                    slow.path("last_server").asText(),
                    Terminal.plain(slow.path("search").asText(), 100)));
    System.out.print("\n" + table);
  }

  private static String count(JsonNode server) {
    return server.hasNonNull("listings") ? "%,d".formatted(server.get("listings").asLong()) : "?";
  }
}
