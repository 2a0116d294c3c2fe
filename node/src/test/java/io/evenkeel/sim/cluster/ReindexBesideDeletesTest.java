package io.evenkeel.sim.cluster;

import static java.util.stream.Collectors.joining;
import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.Caller;
import io.evenkeel.http.SimHttp.Answer;
import java.time.Duration;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reindex's destination is sent a write by query, while it runs or just before. */
class ReindexBesideDeletesTest {
  private static final int LISTINGS = 60;

  @Test
  void itCopiesEveryListing() {
    reindexBesideADeleteOf(1);
  }

  @Test
  void howeverLargeTheDeletesQueryIs() {
    reindexBesideADeleteOf(600);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'ids': {'values': ['x']}}", "{'match': {'title': 'vet'}}"})
  void orIfANewFieldFollowsIt(String query) {
    reindexBeside(
        words -> {
          delete(words, query);
          words.ask("PUT /b/_doc/other {'campaign': 1}");
        },
        ReindexBesideDeletesTest::assertAllAreCopied);
  }

  @Test
  void orIfEachServerRestartsInTurn() {
    reindexBeside(
        words -> {
          purge(words, 600);
          for (ServerProcess server : words.servers()) {
            server.kill();
            words.run().pass(3);
            server.start();
            words.run().pass(12);
          }
        },
        ReindexBesideDeletesTest::assertAllAreCopied);
  }

  @Test
  void whatALaterDeleteMatchesIsAConflict() {
    reindexBeside(
        words -> delete(words, "{'match': {'title': 'cook'}}"),
        reindex -> {
          JsonNode done = reindex.get().json();
          assertThat(done.path("failures")).isEmpty();
          assertThat(done.path("version_conflicts").asInt()).isEqualTo(LISTINGS - 10);
        });
  }

  @Test
  void aQueryThatANewFieldMayHaveChangedFailsTheTask() {
    reindexBeside(
        words -> {
          delete(words, "{'term': {'campaign': 2}}");
          words.ask("PUT /b/_doc/other {'campaign': 1}");
        },
        ReindexBesideDeletesTest::assertItFails);
  }

  @Test
  void soDoesAScriptThatWouldHaveEditedTheCopies() {
    reindexBeside(
        words -> words.ask("POST /b/_update_by_query {'script': 'ctx._source.seen = true'}"),
        ReindexBesideDeletesTest::assertItFails);
  }

  private static void assertItFails(Supplier<Answer> reindex) {
    JsonNode done = reindex.get().json();
    assertThat(done.path("version_conflicts").asInt(-1)).as("%s", done).isZero();
    assertThat(done.at("/failures/0/cause/reason").asText()).contains("may have come after");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'ids': {'values': ['x']}}", "{'match_all': {}}"})
  void allAreCopiedAfterAnEarlierDeleteThoughAServerRestarts(String query) {
    Words.play(
        3,
        3,
        words -> {
          prepare(words);
          delete(words, query);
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
    reindexBeside(10, words -> purge(words, count), ReindexBesideDeletesTest::assertAllAreCopied);
  }

  /** It is slow enough to outlast restarts. */
  private static void reindexBeside(Consumer<Words> other, Consumer<Supplier<Answer>> check) {
    reindexBeside(1, other, check);
  }

  private static void reindexBeside(
      int perSecond, Consumer<Words> other, Consumer<Supplier<Answer>> check) {
    Words.play(
        3,
        3,
        words -> {
          prepare(words);
          Supplier<Answer> reindex = reindex(words, 0, perSecond);
          words.run().pass(2);
          other.accept(words);

          check.accept(reindex);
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
    assertThat(delete(words, "{'ids': {'values': [%s]}}".formatted(ids))).isZero();
  }

  private static int delete(Words words, String query) {
    return words.ask("POST /b/_delete_by_query {'query': " + query + "}").path("deleted").asInt(-1);
  }

  private static void assertAllAreCopied(Supplier<Answer> reindex) {
    JsonNode done = reindex.get().json();
    assertThat(done.path("failures")).isEmpty();
    assertThat(done.path("created").asInt()).as("the copies: %s", done).isEqualTo(LISTINGS);
  }
}
