package io.evenkeel.rest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.TestCluster;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What Hibernate Search, Spring Data and load scripts send as a matter of course. */
class FrameworkRequestsIT {
  private TestCluster cluster;

  @BeforeEach
  void twoListings() {
    cluster = TestCluster.shared();
    cluster.send("PUT", "/jobs/_doc/1", "{}").orThrow();
    cluster.send("PUT", "/jobs/_doc/2?refresh", "{}").orThrow();
  }

  private JsonNode json(String method, String path) {
    return cluster.send(method, path, "").orThrow().json();
  }

  /** Each line is a status, a method, a path and perhaps a body. */
  private void assertStatuses(String lines) {
    for (String line : lines.lines().toList()) {
      String[] parts = (line + " ").split(" ", 4);
      assertThat(cluster.send(parts[1], parts[2], parts[3].strip()).status())
          .as(line)
          .isEqualTo(Integer.parseInt(parts[0]));
    }
  }

  @Test
  void upkeepSucceedsAndChangesNothing() {
    assertStatuses(
        """
        200 POST /jobs/_forcemerge?max_num_segments=1&only_expunge_deletes=false&flush=true
        200 POST /_forcemerge
        200 POST /jobs/_flush?wait_if_ongoing=true&force=false
        200 POST /jobs/_cache/clear?query=true
        200 POST /jobs/_open
        404 POST /absent/_flush
        404 POST /absent/_forcemerge
        200 POST /absent/_flush?ignore_unavailable=true
        """);
    String task = json("POST", "/jobs/_forcemerge?wait_for_completion=false").get("task").asText();

    JsonNode ended = json("GET", "/_tasks/" + task + "?wait_for_completion=true");
    assertThat(ended.get("response")).isEqualTo(json("POST", "/jobs/_refresh"));
    assertThat(json("GET", "/jobs/_count").get("count").asInt()).isEqualTo(2);
  }

  @Test
  void parametersThatCannotChangeAnAnswerAreAccepted() {
    assertStatuses(
        """
        200 HEAD /jobs/_doc/1?routing=null&stored_fields=title
        404 HEAD /jobs/_doc/3?routing=null
        200 HEAD /jobs/_source/1?routing=a
        200 HEAD /jobs?ignore_throttled=false&include_defaults=false&flat_settings=true
        404 HEAD /_alias/absent?ignore_throttled=false
        200 POST /jobs/_mget {"docs":[{"_id":"1","routing":"a","stored_fields":null,"version":-3}]}
        200 GET /jobs/_search?routing=a&batched_reduce_size=512&ccs_minimize_roundtrips=true
        200 GET /jobs/_count?ignore_throttled=true
        200 PUT /jobs/_doc/1?pipeline=_none&wait_for_active_shards=0 {}
        200 GET /_cluster/health?wait_for_events=languid&wait_for_active_shards=all
        408 GET /_cluster/health?wait_for_active_shards=99999&timeout=1ms
        200 GET /_cat/indices?bytes=b
        200 PUT /jobs/_settings {"blocks.read_only_allow_delete":null,"blocks.write":false}
        200 PUT /new {"settings":{"codec":"best_compression","max_result_window":10000}}
        """);
    assertThat(json("GET", "/jobs/_doc/1?stored_fields=_none_").has("_source")).isFalse();
  }

  @Test
  void thoseThatWouldChangeOneAreRefused() {
    byte[] nullFilter = "{\"bool\":{\"filter\":null}}".getBytes(UTF_8);
    assertStatuses(
        """
        400 PUT /jobs/_doc/3?routing=a {}
        400 PUT /jobs/_doc/3?pipeline=tidy {}
        400 GET /jobs/_doc/1?stored_fields=title
        400 PUT /jobs/_settings {"blocks.write":true}
        400 POST /jobs/_update_by_query {"_source":["title"]}
        400 POST /jobs/_delete_by_query?routing=a {"query":{"match_all":{}}}
        400 POST /jobs/_delete_by_query {"query":{"wrapper":{"query":"%s"}}}
        """
            .formatted(Base64.getEncoder().encodeToString(nullFilter)));
  }

  @Test
  void theSizeInADeleteByQueryIsThatOfAPage() {
    String body = "{\"size\":1,\"_source\":false,\"query\":{\"match_all\":{}}}";

    JsonNode done = cluster.send("POST", "/jobs/_delete_by_query?slices=5", body).orThrow().json();
    assertThat(done.get("deleted").asInt()).isEqualTo(2);
    assertThat(done.get("batches").asInt()).isEqualTo(2);
  }

  @Test
  void theNumberOfReplicasIsThatWhichIsKept() {
    cluster.send("PUT", "/jobs/_settings", "{\"number_of_replicas\":7}").orThrow();
    cluster
        .send(
            "PUT",
            "/jobs,absent/_settings?ignore_unavailable=true",
            "{\"refresh_interval\":\"7s\"}")
        .orThrow();
    for (String names :
        List.of("", "/_all", "/*", "/index.number_of_replicas,index.refresh_interval")) {
      for (String index : List.of("", "/jobs")) {
        assertThat(json("GET", index + "/_settings" + names).at("/jobs/settings/index").toString())
            .contains("number_of_replicas", "\"refresh_interval\":\"7s\"");
      }
    }
    JsonNode row = json("GET", "/_cat/indices/jobs?format=json").get(0);
    int copies = json("GET", "/_cat/shards/jobs?format=json").size() / row.get("pri").asInt();

    assertThat(json("GET", "/jobs/_settings").findPath("number_of_replicas").asInt())
        .isEqualTo(row.get("rep").asInt())
        .isEqualTo(copies - 1);
  }
}
