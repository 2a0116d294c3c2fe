package io.evenkeel.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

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
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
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

    String page = open(cluster.url() + "/_evenkeel/#q=nurse", "status-page-real.png");

    assertThat(page)
        .contains("badge green", "4 up", "<td>server-3</td>", "1 matches", "nurse " + AS_TEXT);
    assertThat(page).doesNotContain("<img");
  }

  @Test
  void namesTheMissingAmongTwoThousandServers() throws Exception {
    try (var server = new StubServer((path, _) -> largeCluster(path))) {
      String page = open(server.url() + "/_evenkeel/index.html", "status-page-2000.png");

      assertThat(page)
          .contains(
              "1,980 up",
              "<dt>Listings</dt><dd>unknown</dd>",
              "no count from 1 of 2,000 servers",
              "1 slow (server-1234)",
              "<code>" + AS_TEXT + "</code>",
              "20 down (server-7, server-107,",
              "and 10 more");
      assertThat(page).contains("server-1950 to server-1999", "<span>" + AS_TEXT + "</span>");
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
          200, "text/" + type, Files.readString(Path.of("target/classes/console", name)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the page's markup after its scripts have run. */
  private String open(String url, String screenshot) throws Exception {
    Optional<Path> chromium =
        Stream.of(System.getenv("PATH").split(":", -1))
            .map(folder -> Path.of(folder, "chromium"))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(chromium.isPresent(), "chromium is not on the PATH");
    var command = new ArrayList<>(List.of(chromium.get().toString()));
    command.addAll(
        List.of(
            "--headless",
            "--disable-gpu",
            "--disable-quic",
            "--no-first-run",
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync",
            "--window-size=1400,1200",
            "--virtual-time-budget=3000",
            "--dump-dom",
            "--user-data-dir=" + profile,
            "--screenshot=target/" + screenshot,
            url));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox");
    }
    Path page = profile.resolve("page.html");
    Process browser =
        new ProcessBuilder(command)
            .redirectOutput(page.toFile())
            .redirectError(Path.of("target/chromium.log").toFile())
            .start();
    try {
      assertThat(browser.waitFor(2, TimeUnit.MINUTES)).as("the browser finished").isTrue();
    } finally {
      browser.destroyForcibly();
    }
    return Files.readString(page);
  }
}
