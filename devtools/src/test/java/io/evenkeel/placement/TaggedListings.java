package io.evenkeel.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Wait;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Request;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

/** Listings of the index {@code jobs} that have only a tag. */
final class TaggedListings {
  private TaggedListings() {}

  /** Writes them until all are taken. */
  static void write(TestCluster cluster, List<String> ids, String tag) {
    String lines =
        ids.stream()
            .map(id -> "{\"index\": {\"_id\": \"%s\"}}\n{\"tag\": \"%s\"}\n".formatted(id, tag))
            .collect(Collectors.joining());
    Request bulk = Request.ndjson("/jobs/_bulk?refresh=true", lines);
    assertThat(
            Wait.until(
                Duration.ofMinutes(1),
                () -> !cluster.client().send(bulk).json().path("errors").asBoolean(true)))
        .isTrue();
  }
}
