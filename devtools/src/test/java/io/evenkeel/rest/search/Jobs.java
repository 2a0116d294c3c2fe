package io.evenkeel.rest.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Short ways to fill and ask a cluster. JSON is written with single quotes. */
record Jobs(TestCluster cluster) {
  Response reply(String method, String path, String body) {
    return cluster.send(method, path, body.replace('\'', '"'));
  }

  JsonNode send(String method, String path, String body) {
    return reply(method, path, body).orThrow().json();
  }

  /** A search that must name no server. */
  JsonNode search(String index, String body) {
    JsonNode answer = send("POST", "/" + index + "/_search", body);
    assertThat(answer.at("/_shards/failed").asInt()).as("%s", answer.get("_shards")).isZero();
    return answer;
  }

  /** Writes listings whose ids are the prefix and a number, and refreshes. */
  void load(String index, String prefix, int count, IntFunction<String> source) {
    write("/" + index + "/_bulk?refresh", prefix, count, source);
  }

  void write(String path, String prefix, int count, IntFunction<String> source) {
    String bulk =
        IntStream.range(0, count)
            .mapToObj(i -> "{'index': {'_id': '%s%d'}}\n%s\n".formatted(prefix, i, source.apply(i)))
            .collect(Collectors.joining());
    Request request = Request.ndjson(path, bulk.replace('\'', '"'));
    assertThat(cluster.client().send(request).orThrow().json().path("errors").asBoolean())
        .isFalse();
  }
}
