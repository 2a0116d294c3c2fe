package io.evenkeel.rest.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.Wait;
import io.evenkeel.tools.client.ClusterClient;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import io.evenkeel.tools.load.Retry;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** What the tests of snapshots ask of a cluster, through one client. */
record Backups(ClusterClient client) {
  static final Duration LIMIT = Duration.ofMinutes(3);
  static final String DEFINITION =
      "{'mappings': {'properties': {'title': {'type': 'text', 'analyzer': 'english'}, 'city': {'type': 'keyword'}}}, 'aliases': {'live': {}}}";

  /** Takes JSON with single quotes. */
  Response send(String method, String path, String body) {
    return client.send(Request.of(method, path, body.replace('\'', '"')).withTimeout(LIMIT));
  }

  JsonNode ok(String method, String path, String body) {
    return send(method, path, body).orThrow().json();
  }

  /** Writes or deletes each of those ids. Every third has external versions. */
  void write(int from, int to, int round) {
    var random = new Random(round);
    for (int start = from; start < to; start += 1000) {
      var lines = new StringBuilder();
      for (int id = start; id < Math.min(to, start + 1000); id++) {
        boolean deletes = random.nextInt(8) == 0;
        lines.append(
            "{'%s': {'_id': 'é/%d'%s}}\n"
                .formatted(
                    deletes ? "delete" : "index",
                    id,
                    id % 3 == 0 ? ", 'version_type': 'external', 'version': " + 10 * round : ""));
        lines.append(
            deletes
                ? ""
                : "{'title':  'nurses w%d', 'city': 'c%d'}\n"
                    .formatted(random.nextInt(5000), id % 10));
      }
      assertThat(
              client
                  .send(
                      Request.ndjson("/jobs/_bulk", lines.toString().replace('\'', '"'))
                          .withTimeout(LIMIT))
                  .orThrow()
                  .json()
                  .findValues("error"))
          .isEmpty();
    }
  }

  /** Every listing and tombstone, with its version. */
  Set<JsonNode> contents(String index) {
    var all = new HashSet<JsonNode>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page =
          new Retry()
              .send(client, Request.get("/" + index + "/_export?deleted=true&size=10000" + cursor))
              .orThrow()
              .json();
      page.path("listings").forEach(all::add);
      cursor = page.path("next").isNull() ? null : "&cursor=" + page.path("next").asText();
    }
    return all;
  }

  void assertHolds(String index, Set<JsonNode> expected) {
    assertThat(ok("GET", "/" + index + "/_count?q=title:nurse", "").path("count").asLong())
        .isEqualTo(expected.stream().filter(each -> each.has("_source")).count())
        .isPositive();
    Set<JsonNode> found = contents(index);
    assertThat(found.stream().filter(each -> !expected.contains(each)).limit(5)).isEmpty();
    assertThat(found.size()).isEqualTo(expected.size());
  }

  /** The body of a restore under another name, with more fields that each follow a comma. */
  static String as(String name, String more) {
    return "{'rename_pattern': '.+', 'rename_replacement': '" + name + "'" + more + "}";
  }

  static void await(BooleanSupplier condition) {
    assertThat(Wait.until(LIMIT, condition)).isTrue();
  }

  /** A time after every earlier write and before every later one. */
  static String moment() {
    Instant now = Instant.now();
    Wait.sleep(Duration.ofMillis(2));
    return now.toString();
  }
}
