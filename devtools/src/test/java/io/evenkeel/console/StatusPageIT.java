package io.evenkeel.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.testing.StubServer;
import io.evenkeel.testing.StubServer.Reply;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.ClientJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens the page in headless Chromium, which leaves its screenshots in {@code target}. */
class StatusPageIT {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";
  private static final String AS_TEXT = "&lt;img src=x onerror=alert(1)&gt;";

  @TempDir Path profile;

  @Test
  void showsARealClusterAndKeepsAListingsMarkupAsText() throws Exception {
    TestCluster cluster = TestCluster.shared();
    cluster
        .send("PUT", "/jobs/_doc/1?refresh=true", "{\"title\":\"nurse " + MARKUP + "\"}")
        .orThrow();

    try (var browser = new Browser(profile, "status-page-real.png")) {
      browser.open(cluster.url() + "/_evenkeel/#q=nurse");

      String page =
          browser.assertComesToShow(
              "badge green", "4 up", "<td>server-3</td>", "1 matches", "nurse " + AS_TEXT);
      assertThat(page).doesNotContain("<img");
    }
  }

  @Test
  void namesTheMissingAmongTwoThousandServers() throws Exception {
    try (var server = new StubServer((path, _) -> largeCluster(path));
        var browser = new Browser(profile, "status-page-2000.png")) {
      browser.open(server.url() + "/_evenkeel/index.html");

      browser.assertComesToShow(
          "1,980 up",
          "<dt>Listings</dt><dd>unknown</dd>",
          "no count from 1 of 2,000 servers",
          "1 slow (server-1234)",
          "<code>" + AS_TEXT + "</code>",
          "20 down (server-7, server-107,",
          "and 10 more",
          "server-1950 to server-1999",
          "<span>" + AS_TEXT + "</span>");
    }
  }

  private static Reply largeCluster(String path) {
    return switch (path) {
      case "/_evenkeel/status" -> Reply.json(200, status());
      case "/_evenkeel/balance/heatmap" -> Reply.json(200, heatMap());
      case "/_evenkeel/balance" -> Reply.json(200, "{\"tracked\":5000,\"moved\":0,\"history\":[]}");
      case "/_evenkeel/slow" -> Reply.json(200, slowLog());
      default -> asset(path.substring(path.lastIndexOf('/') + 1));
    };
  }

  private static ObjectNode status() {
    ObjectNode status = ClientJson.object().put("health", "yellow").put("index", "jobs");
    status.put("cluster", "stub").put("map_version", 1).putArray("coordinators");
    status.putArray("problems").add("Some servers are down.");
    status.putArray("history");
    ArrayNode servers = status.putArray("servers");
    for (int i = 0; i < 2000; i++) {
      servers
          .addObject()
          .put("name", "server-" + i)
          .put("state", i % 100 == 7 ? "down" : "up")
          .put("late_ms", i == 1234 ? 180 : 0)
          .put("listings", i == 1234 ? null : 200_000);
    }
    return status;
  }

  private static ObjectNode slowLog() {
    ObjectNode log = ClientJson.object();
    log.putArray("searches")
        .addObject()
        .put("took_millis", 900)
        .put("epoch_millis", 0)
        .put("search", MARKUP);
    return log;
  }

  private static ObjectNode heatMap() {
    ObjectNode map = ClientJson.object();
    ArrayNode words = map.putArray("words").add(MARKUP);
    while (words.size() < 30) {
      words.add("word" + words.size());
    }
    ArrayNode rows = map.putArray("rows");
    for (int first = 0; first < 2000; first += 50) {
      ObjectNode row =
          rows.addObject().put("label", "server-" + first + " to server-" + (first + 49));
      ArrayNode ratios = row.putArray("ratios");
      while (ratios.size() < words.size()) {
        ratios.add(1 + (first + ratios.size()) % 7 / 20.0);
      }
    }
    return map;
  }

  private static Reply asset(String name) {
    String type = name.endsWith(".js") ? "javascript" : name.substring(name.indexOf('.') + 1);
    try {
      return new Reply(
          200, "text/" + type, Files.readString(Path.of("node/src/main/resources/console", name)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
