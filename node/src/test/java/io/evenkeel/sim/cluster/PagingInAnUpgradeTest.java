package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.Caller;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** At the oldest feature level, a router of the release before may give any page. */
class PagingInAnUpgradeTest {
  private static final String TYPED = "'query': {'match_bool_prefix': {'title': 'night %s'}}";

  @Test
  void aFirstPageThatHasLostAListingIsNotFilled() {
    play(
        (run, pit) -> {
          String page = "POST /_search {%s, 'sort': ['_id'], 'size': 2, 'from': %d}";
          assertThat(status(run, page.formatted(pit, 0))).isEqualTo(200);
          run.ok(Caller.LOCAL, "DELETE /a/_doc/0");

          assertThat(status(run, page.formatted(pit, 0))).isEqualTo(409);
          assertThat(status(run, page.formatted(pit, 2))).isEqualTo(200);
        });
  }

  @Test
  void aWordThatTheReleasesReadOtherwiseIsNotPaged() {
    play(
        (run, pit) -> {
          String page = "POST /_search {" + pit + ", " + TYPED + "}";
          String scroll = "POST /a/_search?scroll=1m {" + TYPED + "}";

          assertThat(status(run, page.formatted("secretary"))).isEqualTo(200);
          assertThat(status(run, scroll.formatted("secretary"))).isEqualTo(200);
          assertThat(status(run, page.formatted("secretaries"))).isEqualTo(404);
          assertThat(status(run, scroll.formatted("secretaries"))).isEqualTo(503);
        });
  }

  @Test
  void aWordWhoseTermsMayHaveChangedIsPagedOnlyByACursorWithoutScores() {
    play(
        (run, pit) -> {
          String page =
              "POST /_search {%s, 'query': {'fuzzy': {'title': {'value': 'night', 'max_expansions': 5}}}, 'size': 2, %s}";
          String byScore = page.formatted(pit, "'sort': ['_score', '_id']%s");
          var cursor = run.ok(Caller.LOCAL, byScore.formatted("")).at("/hits/hits/1/sort");

          assertThat(status(run, page.formatted(pit, "'from': 2"))).isEqualTo(404);
          assertThat(status(run, byScore.formatted(", 'search_after': " + cursor))).isEqualTo(404);
          assertThat(status(run, page.formatted(pit, "'sort': ['_id'], 'search_after': ['1']")))
              .isEqualTo(200);
        });
  }

  private static int status(BackupScript run, String request) {
    return run.send(0, Caller.LOCAL, request).get().status();
  }

  private static void play(BiConsumer<BackupScript, String> events) {
    new BackupScript(
            run -> {
              run.ok(
                  Caller.LOCAL,
                  "PUT /a {'mappings': {'properties': {'title': {'type': 'text', 'analyzer': 'jobs'}}}}");
              IntStream.range(0, 6)
                  .forEach(
                      id ->
                          run.ok(
                              Caller.LOCAL,
                              "PUT /a/_doc/%d {'title': 'Night secretary'}".formatted(id)));
              var id =
                  run.ok(Caller.LOCAL, "POST /a/_search/point_in_time?keep_alive=1m").get("pit_id");
              events.accept(run, "'pit': {'id': %s}".formatted(id));
            })
        .atOldestLevel()
        .run();
  }
}
