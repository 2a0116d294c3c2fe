package io.evenkeel.rest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.evenkeel.testing.Launcher;
import io.evenkeel.testing.TestCluster;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Clients can use the endpoints and types that the API has. */
class ClientCallsIT {
  private final TestCluster cluster = TestCluster.shared();

  @Test
  void theJavaClientReadsTheStatisticsOfNodes() throws IOException {
    assertThat(cluster.send("GET", "/_nodes/stats", "").orThrow().json().path("nodes"))
        .isNotEmpty();

    try (var client = OfficialClient.of(cluster.url())) {
      assertThat(client.api().ping().value()).isTrue();
      assertThatCode(() -> client.api().nodes().stats())
          .as("the client's reading")
          .doesNotThrowAnyException();
      assertThat(client.api().nodes().info().nodes()).isNotEmpty();
      cluster.send("PUT", "/jobs", "").orThrow();
      assertThat(client.api().indices().stats().indices()).containsKey("jobs");
    }
  }

  /** The high-level client repeats the URL's parameters in a body. */
  @Test
  void aPointInTimeIsOpenedAsTheHighLevelClientAsks() {
    cluster.send("PUT", "/jobs", "").orThrow();
    String path = "/jobs/_search/point_in_time?keep_alive=1m&allow_partial_pit_creation=true";
    assertThat(cluster.send("POST", path, "").text()).contains("pit_id");

    String body =
        """
        {"keep_alive": "1m", "allow_partial_pit_creation": true, "indices": ["jobs"]}""";

    assertThat(cluster.send("POST", path, body).text())
        .as("the request with a body")
        .contains("pit_id");
  }

  @Test
  void theSearchCommandLooksInFieldsForTypeAhead() {
    String mapping =
        """
        {"mappings": {"properties": {"title": {"type": "search_as_you_type"}, "about": {"type": "text"}}}}""";
    cluster.send("PUT", "/jobs", mapping).orThrow();
    cluster
        .send("PUT", "/jobs/_doc/1?refresh", "{\"title\": \"Pastry cook\", \"about\": \"Early\"}")
        .orThrow();
    String url = "--url=" + cluster.url();
    assertThat(Launcher.succeed("search", url, "--json", "--fields=title", "pastry"))
        .contains("Early");

    assertThat(Launcher.succeed("search", url, "--json", "pastry"))
        .as("the hits in every text field")
        .contains("Early");
  }
}
