package io.evenkeel.sim.cluster;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.map.Checkpoint;
import io.evenkeel.query.plan.PinnedView;
import io.evenkeel.runtime.FeatureLevel;
import io.evenkeel.runtime.Wrapper;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scrolls under writes during a rolling upgrade, while servers keep no views. */
class UnpinnedScrollsTest {
  private static final int SIZE = 10;
  private static final String OPEN = "{'title': 'night nurse', 'pay': %d}";
  private static final String CLOSED = "{'title': 'porter', 'pay': %d}";
  private static final String LONG_ID = "b".repeat(400);

  private BackupScript run;

  @ParameterizedTest
  @ValueSource(strings = {"'_doc'", "'_score'", "{'pay': 'desc'}"})
  void newListingsAreLeftOutAndEditedOnesKeepTheirPlaces(String sort) {
    play(
        () -> {
          write("old", 60, OPEN);
          List<String> before = rest(begin(sort), _ -> {});
          JsonNode first = begin(sort);
          write("new", 200, OPEN);
          write("new", 100, OPEN);
          write("old", 30, OPEN);

          assertThat(rest(first, _ -> {})).hasSize(60).isEqualTo(before);
        });
  }

  /** The others' ids are too long to stay in the scroll's, and the client edits what it reads. */
  @ParameterizedTest
  @ValueSource(strings = {"'_doc'", "'_score'", "{'pay': 'desc'}"})
  void listingsThatAreEditedIntoTheMatchesPushNoUntouchedOnePastTheTotal(String sort) {
    play(
        () -> {
          write("a", SIZE, OPEN);
          write(LONG_ID, 85, CLOSED);
          List<String> edited = write("c", 15, OPEN);
          List<String> untouched = write("d", 42, OPEN);
          JsonNode first = begin(sort);
          write(LONG_ID, 85, OPEN);
          write("c", 15, OPEN);

          List<String> ids =
              rest(first, id -> run.ok("POST", "/ads/_update/" + id, "{'doc': {'remote': true}}"));

          assertThat(ids).doesNotHaveDuplicates().containsAll(edited);
          assertThat(ids.subList(0, first.at("/hits/total/value").asInt())).containsAll(untouched);
        });
  }

  @Test
  void listingsThatMoveAheadOfTheCursorPushNoUntouchedOnePastTheTotal() {
    play(
        () -> {
          write("a", SIZE, "{'title': 'nurse', 'pay': -1%d}");
          List<String> untouched = write("b", 45, OPEN);
          JsonNode first = begin("'pay'");
          write("a", SIZE, OPEN);

          assertThat(rest(first, _ -> {}).subList(0, 55)).containsAll(untouched);
        });
  }

  @Test
  void listingsThatAreEditedIntoThePageThatReachesTheTotalFollowItsUntouchedOnes() {
    play(
        () -> {
          write("a", SIZE, OPEN);
          write("b", 3, CLOSED);
          List<String> untouched = write("c", 5, OPEN);
          JsonNode first = begin("'_id'");
          List<String> edited = write("b", 3, OPEN);

          List<String> ids = rest(first, _ -> {});

          assertThat(ids.subList(SIZE, SIZE + 5)).isEqualTo(untouched);
          assertThat(ids.subList(SIZE + 5, ids.size())).isEqualTo(edited);
        });
  }

  @Test
  void aDeferredListingThatMovesOntoTheLastPageIsOnItOnce() {
    play(
        () -> {
          load("a", 25, i -> OPEN.formatted(10 * i));
          write("b", 1, CLOSED);
          JsonNode first = begin("'pay'");
          load("b", 1, _ -> OPEN.formatted(125));
          JsonNode second = next(first);
          load("b", 1, _ -> OPEN.formatted(999));

          assertThat(rest(second, _ -> {})).doesNotHaveDuplicates().hasSize(16).endsWith("b0");
        });
  }

  @Test
  void deferredListingsOutliveARollingRestartAndTheRiseOfTheLevel() {
    play(
        () -> {
          write("a", SIZE, OPEN);
          write(LONG_ID, 50, CLOSED);
          write("c", 6 * SIZE, OPEN);
          JsonNode first = begin("'_id'");
          List<String> deferred = write(LONG_ID, 50, OPEN);

          JsonNode page = next(first);
          for (ServerProcess server : run.cluster.servers) {
            server.kill();
            server.start();
            run.cluster.awaitRest(SeededRun.RECOVERY_LIMIT);
            page = next(page);
          }
          run.restartRouters(_ -> {});
          page = next(page);
          run.world.filter((_, _, _) -> false);
          awaitLevel(PinnedView.LEVEL);

          assertThat(rest(page, _ -> {})).doesNotHaveDuplicates().containsAll(deferred);
        });
  }

  /** No node says which levels it supports, so the coordinators raise none by themselves. */
  private void play(Runnable events) {
    run =
        new BackupScript(
            shape -> new SimCluster.Shape(1, 3, 1, 12, 3, shape.routers()),
            _ -> {
              run.operator.order(run.cluster.map().raising(Checkpoint.LEVEL), _ -> {});
              awaitLevel(Checkpoint.LEVEL);
              events.run();
            });
    run.world.filter(
        (_, _, message) ->
            message instanceof Wrapper ask && ask.content() instanceof FeatureLevel.AskSupported);
    run.run();
  }

  private void awaitLevel(int level) {
    run.cluster.await(
        () -> run.cluster.map().featureLevel() == level,
        SeededRun.RECOVERY_LIMIT,
        () -> "the level is " + run.cluster.map().featureLevel());
    run.pass(2);
  }

  private List<String> write(String prefix, int count, String source) {
    load(prefix, count, i -> source.formatted(i % 7));
    return IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
  }

  private void load(String prefix, int count, IntFunction<String> source) {
    String bulk =
        IntStream.range(0, count)
            .mapToObj(i -> "{'index': {'_id': '%s%d'}}\n%s\n".formatted(prefix, i, source.apply(i)))
            .collect(joining());
    assertThat(run.ok("POST", "/ads/_bulk?refresh", bulk).findValue("error")).isNull();
  }

  private JsonNode begin(String sort) {
    return run.ok(
        "POST",
        "/ads/_search?scroll=1m&size=" + SIZE,
        "{'sort': [%s], 'query': {'match': {'title': 'night nurse'}}}".formatted(sort));
  }

  private JsonNode next(JsonNode page) {
    return run.ok("POST", "/_search/scroll", "{'scroll_id': %s}".formatted(page.get("_scroll_id")));
  }

  /** Reads to the end. Every page but the last must have exactly the size that was asked for. */
  private List<String> rest(JsonNode first, Consumer<String> onEach) {
    var all = new ArrayList<String>();
    for (JsonNode page = first; !page.at("/hits/hits").isEmpty(); page = next(page)) {
      List<String> ids = page.at("/hits/hits").findValuesAsText("_id");
      assertThat(ids.size()).isLessThanOrEqualTo(SIZE);
      assertThat(all.size() % SIZE).isZero();
      all.addAll(ids);
      ids.forEach(onEach);
    }
    return all;
  }
}
