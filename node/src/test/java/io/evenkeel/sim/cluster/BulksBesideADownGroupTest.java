package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.Caller;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A request waits once for a group that cannot take writes, and not once for each of its parts. */
class BulksBesideADownGroupTest {
  private static final int INDEXES = 8;

  @Test
  void manyUpdates() {
    check(
        3_000,
        n ->
            "{'update': {'_index': 'a', '_id': '%d'}}\n{'doc': {}, 'doc_as_upsert': true}\n"
                .formatted(n));
  }

  @Test
  void writesToManyIndexes() {
    check(200, n -> "{'index': {'_index': 'i%d', '_id': '%d'}}\n{}\n".formatted(n % INDEXES, n));
  }

  private static void check(int count, IntFunction<String> item) {
    Words.play(
        6,
        6,
        words -> {
          BackupScript run = words.run();
          IntStream.range(0, INDEXES).forEach(n -> words.ask("PUT /i" + n));
          List<Integer> dead = run.cluster.map().group(0).members();
          words.servers().stream()
              .filter(each -> dead.contains(each.entryIn(run.cluster.map()).id()))
              .toList()
              .forEach(ServerProcess::kill);
          run.pass(15);
          String body = IntStream.range(0, count).mapToObj(item).collect(Collectors.joining());
          long startNanos = run.world.nowNanos();

          JsonNode items =
              run.send(0, Caller.LOCAL, "POST /_bulk " + body).get().json().path("items");

          assertThat(Duration.ofNanos(run.world.nowNanos() - startNanos))
              .as("the simulated wait")
              .isLessThan(Duration.ofSeconds(15));
          ClusterMap map = run.cluster.map();
          assertThat(items).hasSize(count);
          for (JsonNode each : items) {
            var group = map.groupOf(Hashes.of(each.findValue("_id").asText()));
            assertThat(each.findValue("status").asInt())
                .as("%s", each)
                .isEqualTo(map.serving(group).size() < 2 ? 503 : 201);
          }
          assertThat(items.findValuesAsText("status")).contains("201", "503");
        });
  }
}
