package io.evenkeel.sim.cluster;

import static java.util.stream.Collectors.joining;
import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.Caller;
import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.testing.KnownBug;
import java.time.Duration;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A reindex's destination is sent a delete by query of ids that nobody has. */
class ReindexBesideDeletesTest {
  private static final int LISTINGS = 60;

  @Test
  void itCopiesEveryListing() {
    reindexBesideADeleteOf(1);
  }

  @Test
  @KnownBug(value = "unrelated-delete-empties-a-reindex", failsAt = "the copies")
  void howeverLargeTheDeletesQueryIs() {
    reindexBesideADeleteOf(600);
  }

  @Test
  @KnownBug(value = "restart-redates-an-earlier-delete", failsAt = "the copies")
  void soItDoesAfterAnEarlierDeleteThoughAServerRestarts() {
    Words.play(
        3,
        3,
        words -> {
          prepare(words);
          purge(words, 1);
          Supplier<Answer> reindex = reindex(words, 1, 1);
          words.run().pass(2);
          ServerProcess restarted = words.servers().getFirst();
          restarted.kill();
          words.run().pass(3);
          restarted.start();
          for (int i = 0; i < 40; i++) { // A server that has just started is slow to read messages.
            restarted.node.pause();
            words.run().world.runFor(Duration.ofMillis(400));
            restarted.node.resume();
            words.run().world.runFor(Duration.ofMillis(5));
          }

          assertAllAreCopied(reindex);
        });
  }

  private static void reindexBesideADeleteOf(int count) {
    Words.play(
        3,
        3,
        words -> {
          prepare(words);
          Supplier<Answer> reindex = reindex(words, 0, 10);
          words.run().pass(2);
          purge(words, count);

          assertAllAreCopied(reindex);
        });
  }

  private static void prepare(Words words) {
    words.write(range(0, LISTINGS), _ -> "cook");
    words.refresh();
    words.ask("PUT /b {'mappings': {'properties': {'title': {'type': 'text'}}}}");
  }

  private static Supplier<Answer> reindex(Words words, int router, int perSecond) {
    String body =
        "{'conflicts': 'proceed', 'source': {'index': 'a', 'size': 10}, 'dest': {'index': 'b'}}";
    return words
        .run()
        .send(router, Caller.LOCAL, "POST /_reindex?requests_per_second=" + perSecond + " " + body);
  }

  private static void purge(Words words, int count) {
    String ids = new Random(1).longs(count).mapToObj("'%x'"::formatted).collect(joining(","));
    JsonNode reply =
        words.ask("POST /b/_delete_by_query {'query': {'ids': {'values': [%s]}}}".formatted(ids));
    assertThat(reply.path("deleted").asInt(-1)).isZero();
  }

  private static void assertAllAreCopied(Supplier<Answer> reindex) {
    JsonNode done = reindex.get().json();
    assertThat(done.path("failures")).isEmpty();
    assertThat(done.path("created").asInt()).as("the copies: %s", done).isEqualTo(LISTINGS);
  }
}
