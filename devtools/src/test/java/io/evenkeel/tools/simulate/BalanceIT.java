package io.evenkeel.tools.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.map.Ranges;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Request;
import io.evenkeel.wire.Hashes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BalanceIT {
  private static final int LISTINGS = 2_000;

  @Test
  void countsMatchTheIndexesThroughDriftMovesAndARestart() {
    try (TestCluster real = TestCluster.start(3, 1)) {
      var cluster = new LiveCluster(real.client());
      var writes =
          new LiveWrites(real.client(), new LiveListings(new Texts(1), LISTINGS), LISTINGS);
      real.client().send(Request.put(LiveListings.INDEX, LiveListings.DEFINITION)).orThrow();
      for (int from = 0; from < LISTINGS; from += 100) {
        writes.load(from, from + 100);
      }
      await(() -> cluster.balance().path("tracked").asInt() > 100);

      cluster.refresh();
      long before = writes.done();
      writes.hollow("server-0", 300);
      await(() -> writes.done() - before == 300);
      await(() -> cluster.balance().at("/worst/ratio").asDouble() < RunResult.PROMISE);
      await(() -> cluster.balance().path("moved").asInt() > 0);

      real.local().node("server-0").kill();
      real.local().up();

      await(() -> cluster.audit().equals("audit agrees"));
      // Each server counts at its own moment, so a listing on the move may be in two counts or
      // none.
      await(
          () ->
              cluster.status().findValues("listings").stream().mapToInt(JsonNode::asInt).sum()
                  == LISTINGS - 300);
      JsonNode heat = cluster.get("/_evenkeel/balance/heatmap?words=5&rows=2");
      assertThat(heat.path("words")).hasSize(5);
      assertThat(heat.findValuesAsText("label")).hasSize(2);

      real.send("POST", "/_evenkeel/pinned", "{\"words\": [\"unheardof\"]}").orThrow();
      await(() -> cluster.word("unheardof").path("steered").asBoolean());
      assertThat(cluster.word("unheardof").path("tracked").asBoolean()).isFalse();
      assertThat(LiveCluster.servers(cluster.status(), "up"))
          .containsExactlyInAnyOrderElementsOf(List.of("server-0", "server-1", "server-2"));

      real.local().grow(4, 1);
      real.local().startAll();
      await(() -> cluster.balance().path("filling").toString().contains("server-3"));
      assertThat(cluster.status().path("health").asText()).isEqualTo("yellow");
      await(() -> real.send("GET", "/_cluster/health?wait_for_status=green&timeout=5s", "").ok());
      assertThat(cluster.balance().path("filling")).isEmpty();
      assertThat(cluster.status().at("/servers/3/listings").asInt())
          .isGreaterThan((LISTINGS - 300) / 6);
      // It is full before it has all its groups, and the last handovers must not end the green.
      await(
          () -> {
            JsonNode health = cluster.get("/_cluster/health");
            assertThat(health.path("status").asText()).as("%s", health).isEqualTo("green");
            return health.path("problems").isEmpty();
          });

      // One group has three of the four servers, so its listings cannot be within 1.3x.
      int groups = cluster.status().at("/groups/total").asInt();
      List<Long> ofOneGroup =
          LongStream.iterate(LISTINGS, number -> number + 1)
              .filter(number -> Ranges.equal(groups).groupOf(Hashes.of(Long.toString(number))) == 0)
              .limit(200)
              .boxed()
              .toList();
      writes.writeAll(ofOneGroup, "cornered");
      JsonNode health = cluster.get("/_cluster/health");
      assertThat(health.path("unlevelable_words").toString()).contains("cornered");
      assertThat(health.path("status").asText()).as("%s", health).isEqualTo("yellow");
      assertThat(health.path("problems")).allMatch(each -> each.asText().contains("cornered"));
      assertThat(cluster.balance().path("waited").asLong()).isPositive();

      writes.deleteAll(ofOneGroup);
      await(() -> cluster.get("/_cluster/health").path("unlevelable_words").isEmpty());
      await(() -> cluster.get("/_cluster/health").path("status").asText().equals("green"));
    }
  }

  private static void await(BooleanSupplier condition) {
    long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadline).as("time past the deadline").isNegative();
      LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
    }
  }
}
