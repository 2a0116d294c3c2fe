package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.Words.play;
import static java.util.stream.IntStream.range;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.http.Caller;
import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.map.Command;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.Seal;
import io.evenkeel.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What a client has begun to use goes on working, with no operator's help. */
class LastingServiceTest {
  private static final String COOK = "'query': {'match': {'title': 'cook'}}";

  @Test
  @KnownBug(value = "seal-outlasts-the-coordinators", failsAt = "the write to the index")
  void anIndexTakesWritesAfterItsDeletionFailedWithTheCoordinators() {
    play(
        3,
        3,
        words -> {
          BackupScript run = words.run();
          words.write(range(0, 1), _ -> "cook");
          run.pass(5);
          var deletion = run.send(0, Caller.LOCAL, "DELETE /a");
          ServerProcess server = words.servers().getFirst();
          assertThat(
                  run.world.runUntil(
                      () -> !Seal.in(server.maps.current().registry()).isEmpty(),
                      Duration.ofSeconds(1)))
              .isTrue();
          range(0, 3).forEach(run.cluster.coordinators::kill);
          assertThat(deletion.get().status()).isIn(500, 503);
          words.ask("GET /a/_doc/0");
          words.ask("PUT /jobs/_doc/2 {}");

          Answer write = run.send(0, Caller.LOCAL, "PUT /a/_doc/1 {'title': 'vet'}").get();

          assertThat(write.status()).as("the write to the index: %s", write).isEqualTo(201);
        });
  }

  @Test
  void aPointInTimeByScoreLastsForItsKeepAliveHoweverOftenTheCountsChange() {
    pageAfterManyCounts(COOK, COOK);
  }

  @Test
  @KnownBug(value = "point-in-time-outlives-its-counts", failsAt = "the next page")
  void soItDoesForASearchThatHasHadNoPage() {
    pageAfterManyCounts(COOK, COOK.replace("cook", "cook chef"));
  }

  @Test
  void soItDoesThoughTheNextPageHasOtherOptionsAndAWordHasANewSpelling() {
    String query =
        "'query': {'match': {'title': {'query': 'cook', 'fuzziness': 1, 'max_expansions': 10}}}";
    pageAfterManyCounts(
        query + ", 'aggs': {'vets': {'filter': {'match': {'title': 'vet'}}}}",
        "'track_total_hits': false, 'version': true, " + query);
  }

  @Test
  void soItDoesThoughAKeeperHasJustDied() {
    pageAfterManyCounts(COOK, COOK, run -> run.cluster.servers.getLast().kill());
  }

  private static void pageAfterManyCounts(String first, String later) {
    pageAfterManyCounts(first, later, _ -> {});
  }

  private static void pageAfterManyCounts(
      String first, String later, Consumer<BackupScript> fault) {
    play(
        3,
        3,
        words -> {
          words.write(range(0, 4), _ -> "cook");
          words.refresh();
          JsonNode id = words.ask("POST /a/_search/point_in_time?keep_alive=12h").path("pit_id");
          String page =
              "POST /_search {'pit': {'id': %s}, %s, 'size': 2, 'sort': ['_score', '_id']"
                  .formatted(id, first);
          String next =
              page
                  + ", 'search_after': %s}"
                      .formatted(words.ask(page + "}").at("/hits/hits/1/sort"));
          assertThat(words.ask(next).findValuesAsText("_id")).containsExactly("2", "3");

          for (int listing = 4; listing < 270; listing++) {
            words.write(range(listing, listing + 1), _ -> "vet cooks");
            words.ask("POST /a/_refresh");
          }
          words.run().restartRouters(_ -> {});

          fault.accept(words.run());
          Answer answer = words.run().send(0, Caller.LOCAL, next.replace(first, later)).get();
          words.run().cluster.servers.forEach(ServerProcess::startIfDown);
          assertThat(answer.json().findValuesAsText("_id"))
              .as("the next page: %s", answer)
              .containsExactly("2", "3");
        });
  }

  @Test
  @KnownBug(value = "old-index-misses-plurals", failsAt = "the hits for the singular")
  void anIndexOfAnEarlierReleaseComesToFindPlurals() {
    withAnOldIndex(
        run -> {
          assertThat(run.get("/old/_mapping")).contains("jobs");
          assertThat(run.get("/old/_search?q=title:mechanics")).contains("wanted");
          assertThat(run.get("/old/_search?q=title:mechanic"))
              .as("the hits for the singular")
              .contains("wanted");
        });
  }

  @Test
  @KnownBug(value = "old-index-misses-plurals", failsAt = "the hits with two booleans")
  void soDoesItComeToTheRestOfTheNewestAnalysis() {
    withAnOldIndex(
        run -> {
          run.ok(Caller.LOCAL, "PUT /old/_doc/2?refresh {'title': 'twice', 'b': [true, true]}");
          String search =
              "POST /old/_count {'query': {'script': {'script': 'doc.b.size() == %d'}}}";
          assertThat(run.ok(Caller.LOCAL, search.formatted(0)).path("count").asInt()).isOne();

          assertThat(run.ok(Caller.LOCAL, search.formatted(2)).path("count").asInt())
              .as("the hits with two booleans")
              .isOne();
        });
  }

  @Test
  void healthNamesItUntilItIsRedefined() {
    withAnOldIndex(
        run -> {
          assertThat(run.get("/_cluster/health")).contains("green", "misses some plurals in old.");
          run.ok(Caller.LOCAL, "POST /old/_redefine {}");
          run.pass(20);

          assertThat(run.get("/_cluster/health")).doesNotContain("notices");
        });
  }

  /** Its definition is stored as release 0.2.0 stored it, with no version of the analysis. */
  private static void withAnOldIndex(Consumer<BackupScript> events) {
    String stored =
        """
        {"format":1,"settings":{},"mappings":{"properties":{"title":{"type":"text","analyzer":"jobs"}}}}""";
    play(
        3,
        3,
        words -> {
          BackupScript run = words.run();
          var index = new Command.ChangeIndexes.NewIndex("old", stored, 0);
          var seen = IndexInfo.mappingVersions(run.cluster.map().indexes());
          run.operator.order(
              new Command.ChangeIndexes(1, seen, index, Map.of(), List.of()), _ -> {});
          run.pass(5);
          run.ok(Caller.LOCAL, "PUT /old/_doc/1 {'title': 'Mechanics wanted'}");
          run.pass(60);
          events.accept(run);
        });
  }
}
