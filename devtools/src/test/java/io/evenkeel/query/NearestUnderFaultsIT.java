package io.evenkeel.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.TestCluster;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The nearest listings follow edits and deletes, whichever copies answer for them. */
class NearestUnderFaultsIT {
  private static final String SEARCH = "{\"query\":{\"knn\":{\"v\":{\"vector\":[0,1],\"k\":10}}}}";

  /** By distance, which no two share. */
  private final TreeMap<Integer, String> ids = new TreeMap<>();

  @Test
  void aServerIsKilledAndComesBack() {
    try (var cluster = TestCluster.start(3, 1)) {
      cluster
          .send(
              "PUT",
              "/jobs",
              "{\"mappings\":{\"properties\":{\"v\":{\"type\":\"knn_vector\",\"dimension\":2}}}}")
          .orThrow();
      for (int n = 0; n < 60; n++) {
        put(cluster, "job" + n, 100 + n);
      }
      changeAndCheck(cluster);
      cluster.local().node("server-1").kill();
      check(cluster);
      changeAndCheck(cluster);
      cluster.local().up();
      changeAndCheck(cluster);
    }
  }

  private void put(TestCluster cluster, String id, int distance) {
    cluster.send("PUT", "/jobs/_doc/" + id, "{\"v\":[" + distance + ",1]}").orThrow();
    ids.put(distance, id);
  }

  /** The nearest goes far, the farthest comes near, and another is deleted. */
  private void changeAndCheck(TestCluster cluster) {
    put(cluster, ids.pollFirstEntry().getValue(), ids.lastKey() + 1);
    cluster.send("DELETE", "/jobs/_doc/" + ids.pollFirstEntry().getValue(), "").orThrow();
    put(cluster, ids.remove(ids.lowerKey(ids.lastKey())), ids.firstKey() - 1);
    cluster.send("POST", "/jobs/_refresh", "").orThrow();
    check(cluster);
  }

  private void check(TestCluster cluster) {
    JsonNode answer = cluster.send("POST", "/jobs/_search", SEARCH).orThrow().json();
    assertThat(answer.findValuesAsText("_id")).isEqualTo(ids.values().stream().limit(10).toList());
  }
}
