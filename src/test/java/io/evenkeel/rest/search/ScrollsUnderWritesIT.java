package io.evenkeel.rest.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.local.NodeFolder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scrolls while listings are added, edited, and edited into the matches. */
class ScrollsUnderWritesIT {
  private static final int SIZE = 10;
  private static final String OPEN = "{'title': 'night nurse', 'pay': %d}";
  private static final String CLOSED = "{'title': 'porter', 'pay': %d}";

  private Jobs jobs = new Jobs(TestCluster.shared());

  @ParameterizedTest
  @ValueSource(strings = {"'_doc'", "'_score'", "{'pay': 'desc'}"})
  void newListingsAreLeftOutAndEditedOnesKeepTheirPlaces(String sort) {
    write("old", 60, OPEN);
    List<String> before = rest(begin(sort), _ -> {});
    JsonNode first = begin(sort);
    write("new", 200, OPEN);
    write("new", 100, OPEN);
    write("old", 30, OPEN);

    assertThat(rest(first, _ -> {})).hasSize(60).isEqualTo(before);
  }

  /** The others' ids are too long to stay in the scroll's, and the client edits what it reads. */
  @ParameterizedTest
  @ValueSource(strings = {"'_doc'", "'_score'", "{'pay': 'desc'}"})
  void listingsThatAreEditedIntoTheMatchesPushNoUntouchedOnePastTheTotal(String sort) {
    String other = "b".repeat(400);
    write("a", SIZE, OPEN);
    write(other, 85, CLOSED);
    List<String> edited = write("c", 15, OPEN);
    List<String> untouched = write("d", 42, OPEN);
    JsonNode first = begin(sort);
    write(other, 85, OPEN);
    write("c", 15, OPEN);

    List<String> ids =
        rest(first, id -> jobs.send("POST", "/jobs/_update/" + id, "{'doc': {'remote': true}}"));

    assertThat(ids).doesNotHaveDuplicates().containsAll(edited);
    assertThat(ids.subList(0, first.at("/hits/total/value").asInt())).containsAll(untouched);
  }

  @Test
  void listingsThatMoveAheadOfTheCursorPushNoUntouchedOnePastTheTotal() {
    write("a", SIZE, "{'title': 'nurse', 'pay': -1%d}");
    List<String> untouched = write("b", 45, OPEN);
    JsonNode first = begin("'pay'");
    write("a", SIZE, OPEN);

    assertThat(rest(first, _ -> {}).subList(0, 55)).containsAll(untouched);
  }

  @Test
  void listingsThatAreEditedIntoThePageThatReachesTheTotalFollowItsUntouchedOnes() {
    write("a", SIZE, OPEN);
    write("b", 3, CLOSED);
    List<String> untouched = write("c", 5, OPEN);
    JsonNode first = begin("'_id'");
    List<String> edited = write("b", 3, OPEN);

    List<String> ids = rest(first, _ -> {});

    assertThat(ids.subList(SIZE, SIZE + 5)).isEqualTo(untouched);
    assertThat(ids.subList(SIZE + 5, ids.size())).isEqualTo(edited);
  }

  @Test
  void aDeferredListingThatMovesOntoTheLastPageIsOnItOnce() {
    jobs.load("jobs", "a", 25, i -> OPEN.formatted(10 * i));
    write("b", 1, CLOSED);
    JsonNode first = begin("'pay'");
    jobs.load("jobs", "b", 1, _ -> OPEN.formatted(125));
    JsonNode second = next(first);
    jobs.load("jobs", "b", 1, _ -> OPEN.formatted(999));

    assertThat(rest(second, _ -> {})).doesNotHaveDuplicates().hasSize(16).endsWith("b0");
  }

  @Test
  void deferredListingsOutliveARollingRestart() {
    try (var cluster = TestCluster.start(3, 1)) {
      jobs = new Jobs(cluster);
      String other = "b".repeat(400);
      write("a", SIZE, OPEN);
      write(other, 50, CLOSED);
      write("c", 6 * SIZE, OPEN);
      JsonNode first = begin("'_id'");
      List<String> deferred = write(other, 50, OPEN);

      JsonNode page = next(first);
      for (String node : List.of("server-0", "server-1", "server-2", "router-0")) {
        NodeFolder.stop(List.of(cluster.local().node(node)));
        cluster.local().up();
        page = next(page);
      }

      assertThat(rest(page, _ -> {})).doesNotHaveDuplicates().containsAll(deferred);
    }
  }

  private List<String> write(String prefix, int count, String source) {
    jobs.load("jobs", prefix, count, i -> source.formatted(i % 7));
    return IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
  }

  private JsonNode begin(String sort) {
    return jobs.send(
        "POST",
        "/jobs/_search?scroll=1m&size=" + SIZE,
        "{'sort': [%s], 'query': {'match': {'title': 'night nurse'}}}".formatted(sort));
  }

  private JsonNode next(JsonNode page) {
    return jobs.send(
        "POST", "/_search/scroll", "{'scroll_id': %s}".formatted(page.get("_scroll_id")));
  }

  /** Reads to the end. Every page but the last must have exactly the size that was asked for. */
  private List<String> rest(JsonNode first, Consumer<String> onEach) {
    var all = new ArrayList<String>();
    for (JsonNode page = first; !page.at("/hits/hits").isEmpty(); ) {
      List<String> ids = page.at("/hits/hits").findValuesAsText("_id");
      assertThat(ids.size()).isLessThanOrEqualTo(SIZE);
      assertThat(all.size() % SIZE).isZero();
      all.addAll(ids);
      ids.forEach(onEach);
      page = next(page);
    }
    return all;
  }
}
