package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.evenkeel.http.Caller;
import io.evenkeel.http.SimHttp.Answer;
import io.evenkeel.query.ScoreMarks;
import io.evenkeel.statistics.Statistics;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cursors by score that outlive their weights or reach another index, through two routers. */
class ScoreCursorsTest {
  private static final int LISTINGS = 20;

  private BackupScript run;
  private int requests;

  @ParameterizedTest
  @ValueSource(strings = {"east", "east,west"})
  void aCheckedCursorPagesOnThroughNewWeights(String target) {
    play(
        () -> {
          var ids = new ArrayList<String>();
          JsonNode page = search(target, null).json();
          JsonNode check = cursorOf(page).get(2);
          while (ids.addAll(page.findValuesAsText("_id"))) {
            assertThat(cursorOf(page).get(2)).isEqualTo(check);
            ok("PUT /east/_doc/cook%d?refresh=true {'title': 'cook'}".formatted(ids.size()));
            ok("POST /east/_refresh");
            var next = search(target, cursorOf(page));
            assertThat(next.status()).as("%s", next).isEqualTo(200);
            page = next.json();
          }

          assertThat(ids).hasSize(LISTINGS * target.split(",", -1).length).doesNotHaveDuplicates();
          assertThat(cursorOf(search(target, null).json()).get(2)).isNotEqualTo(check);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"west", "east,west"})
  void theCheckRefusesAnotherIndexesCursorWhoseMarkFits(String target) {
    play(
        () -> {
          ArrayNode cursor = cursorOf(search("east", null).json());
          cursor.set(0, cursorOf(search(target, null).json()).get(0));

          assertThat(search(target, cursor).status()).isEqualTo(404);
          assertThat(search(target, cursor.setNull(2)).status()).isEqualTo(200);
        });
  }

  @Test
  void noChangeOfMappingBringsTheMarksOfTwoEditionsTogether() {
    play(
        () -> {
          for (String analyzer : List.of("english", "whitespace", "simple", "standard")) {
            ArrayNode before = cursorOf(search("east", null).json());
            ok(
                "POST /east/_redefine {'mappings': {'properties': {'title': {'type': 'text', 'analyzer': '%s'}}}}"
                    .formatted(analyzer));
            run.pass(5);

            int apart = weightsOf(cursorOf(search("east", null).json())) - weightsOf(before);
            assertThat(
                    apart % Statistics.VERSION_STRIDE != 0
                        || Math.abs(apart) >= 64 * Statistics.VERSION_STRIDE)
                .as("marks that are %d apart", apart)
                .isTrue();
            assertThat(search("west", before.setNull(2)).status()).isEqualTo(404);
            assertThat(search("east", before.setNull(2)).status()).isEqualTo(404);
          }
        });
  }

  private static int weightsOf(ArrayNode cursor) {
    return ScoreMarks.weightsOf(ScoreMarks.in(cursor.get(0).asDouble(), false));
  }

  private static ArrayNode cursorOf(JsonNode page) {
    return (ArrayNode) page.findValues("sort").getLast();
  }

  private Answer search(String target, JsonNode cursor) {
    String after = cursor == null ? "" : ", 'search_after': " + cursor;
    String request =
        "POST /%s/_search {'size': 6, 'query': {'match': {'title': 'nurse'}}, 'sort': ['_score', '_id', '_weights']%s}"
            .formatted(target, after);
    return run.send(requests++ % 2, Caller.LOCAL, request).get();
  }

  private void ok(String request) {
    run.ok(Caller.LOCAL, request);
  }

  private void play(Runnable events) {
    new BackupScript(
            _ -> new SimCluster.Shape(3, 3, 1, 3, 3, 2),
            started -> {
              run = started;
              for (String index : List.of("east", "west")) {
                IntStream.range(0, LISTINGS)
                    .forEach(
                        id ->
                            ok(
                                "PUT /%s/_doc/%s%d {'title': 'nurse%s'}"
                                    .formatted(index, index, id, " night".repeat(id % 7))));
              }
              ok("POST /_refresh");
              run.pass(5);
              events.run();
            })
        .run();
  }
}
