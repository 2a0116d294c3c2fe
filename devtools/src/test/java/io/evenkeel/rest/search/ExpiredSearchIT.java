package io.evenkeel.rest.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.TestCluster;
import org.junit.jupiter.api.Test;

class ExpiredSearchIT {
  /** The loop refuses any other thread that asks who the owners are. */
  @Test
  void aSearchWhoseTimeIsOverBeforeItStartsIsAnsweredByTheLoop() {
    TestCluster cluster = TestCluster.shared();
    cluster.send("PUT", "/jobs/_doc/1?refresh=true", "{\"title\": \"nurse\"}").orThrow();

    JsonNode expired = cluster.send("GET", "/jobs/_search?timeout=0ms", "").orThrow().json();

    assertThat(expired.path("timed_out").asBoolean()).isTrue();
    assertThat(expired.at("/_shards/failed").asInt()).isEqualTo(4);
    assertThat(cluster.send("GET", "/jobs/_count", "").json().path("count").asInt()).isOne();
  }
}
