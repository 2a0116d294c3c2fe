package io.evenkeel.rest.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scrolls while listings are added, edited and deleted. */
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'_doc'",
        "'_score'",
        "'pay'",
        "{'pay': 'desc'}",
        "{'_id': 'desc'}",
        "{'title.keyword': 'desc'}, '_score', 'pay'"
      })
  void editsOfSortValuesMoveNoListing(String sort) {
    write("a", 30, OPEN);
    write("b", 35, "{'title': 'a nurse for the night shift', 'pay': 1%d}");
    List<String> before = rest(begin(sort), _ -> {});
    JsonNode first = begin(sort);
    write("a", 20, "{'title': 'a senior nurse on a day ward', 'pay': 99%d}");
    write("b", 25, "{'title': 'nurse', 'pay': -1%d}");

    List<String> ids =
        rest(first, id -> jobs.send("POST", "/jobs/_update/" + id, "{'doc': {'pay': 5}}"));

    assertThat(ids).hasSize(65).isEqualTo(before);
  }

  @Test
  void aHitIsTheCurrentVersionWithTheSortValuesOfTheStart() {
    jobs.load("jobs", "a", SIZE + 1, OPEN::formatted);
    JsonNode first = begin("'pay'");
    jobs.send("PUT", "/jobs/_doc/a10", OPEN.formatted(-5));

    JsonNode hit = next(first).at("/hits/hits/0");

    assertThat(hit.at("/_source/pay").asInt()).isEqualTo(-5);
    assertThat(hit.at("/sort/0").asInt()).isEqualTo(SIZE);
  }

  @Test
  void aListingIsShownOnlyIfItMatchedAtTheStartAndStillDoes() {
    write("a", SIZE, OPEN);
    write("b", 3, CLOSED);
    write("c", 5, OPEN);
    JsonNode first = begin("'_id'");
    write("b", 3, OPEN);
    write("c", 2, CLOSED);
    write("c", 1, OPEN);
    jobs.send("DELETE", "/jobs/_doc/c2", "");
    jobs.send("DELETE", "/jobs/_doc/c3", "");
    jobs.send("PUT", "/jobs/_doc/c3?refresh", OPEN.formatted(1));

    assertThat(rest(next(first), _ -> {})).containsExactly("c0", "c3", "c4");
  }

  @Test
  void aPostFilterCountsAtTheStartAndNow() {
    jobs.load("jobs", "a", 30, OPEN::formatted);
    JsonNode first =
        jobs.send(
            "POST",
            "/jobs/_search?scroll=1m",
            "{'sort': 'pay', 'post_filter': {'range': {'pay': {'lt': 13}}}}");
    jobs.send("PUT", "/jobs/_doc/a10", OPEN.formatted(50));
    jobs.send("PUT", "/jobs/_doc/a11", OPEN.formatted(0));
    jobs.send("PUT", "/jobs/_doc/a20", OPEN.formatted(12));

    assertThat(rest(next(first), _ -> {})).containsExactly("a11", "a12");
  }

  /** A server places only some thousands of edited listings for one request. */
  @Test
  void everyListingMayBeEditedBetweenTwoPages() {
    int count = 24_000;
    jobs.load("jobs", "a", count, OPEN::formatted);
    JsonNode page = jobs.send("POST", "/jobs/_search?scroll=1m&size=5000", "{'sort': 'pay'}");
    jobs.load("jobs", "a", count, i -> OPEN.formatted(-i));

    var ids = new ArrayList<String>();
    for (; !page.at("/hits/hits").isEmpty(); page = next(page)) {
      ids.addAll(page.at("/hits/hits").findValuesAsText("_id"));
    }

    assertThat(ids).isEqualTo(IntStream.range(0, count).mapToObj(i -> "a" + i).toList());
  }

  @Test
  void anIdGivesItsPageAgainUntilItIsPlainlyNoRetry() {
    write("a", 5 * SIZE, OPEN);
    JsonNode first = begin("'pay'");
    List<String> second = next(first).at("/hits/hits").findValuesAsText("_id");
    write("a", 5 * SIZE, "{'title': 'nurse', 'pay': -%d}");
    rest(next(next(first)), _ -> {});

    for (int answers = 2; answers < RepeatedPages.MOST; answers++) {
      assertThat(next(first).at("/hits/hits").findValuesAsText("_id")).isEqualTo(second);
    }
    Response refusal = reply("POST", first);

    assertThat(refusal.status()).isEqualTo(400);
    assertThat(refusal.json().at("/error/reason").asText()).contains("send the newest");
  }

  @Test
  void aClearedScrollEndsAndNoOther() {
    write("a", 2 * SIZE, OPEN);
    JsonNode cleared = begin("'pay'");
    JsonNode other = begin("'pay'");
    write("a", 2 * SIZE, "{'title': 'nurse', 'pay': -%d}");

    assertThat(reply("DELETE", cleared).orThrow().json().path("num_freed").asInt()).isOne();

    assertThat(reply("POST", cleared).status()).isEqualTo(404);
    assertThat(rest(other, _ -> {})).hasSize(2 * SIZE).doesNotHaveDuplicates();
  }

  @Test
  void aKeepAliveOfOverADayIsRefused() {
    write("a", 1, OPEN);

    assertThat(jobs.reply("POST", "/jobs/_search?scroll=24h", "").status()).isEqualTo(200);
    assertThat(jobs.reply("POST", "/jobs/_search?scroll=25h", "").status()).isEqualTo(400);
  }

  @Test
  void aScrollOutlivesTheDeathOfEveryNode() {
    try (var cluster = TestCluster.start(3, 1)) {
      jobs = new Jobs(cluster);
      write("a", 6 * SIZE, OPEN);
      List<String> before = rest(begin("'pay'"), _ -> {});
      JsonNode first = begin("'pay'");
      write("a", 3 * SIZE, "{'title': 'nurse', 'pay': -%d}");

      cluster.local().killAll();
      cluster.local().up();
      write("a", 5 * SIZE, "{'title': 'nurse', 'pay': 9%d}");

      assertThat(rest(first, _ -> {})).isEqualTo(before);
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
    return reply("POST", page).orThrow().json();
  }

  private Response reply(String method, JsonNode page) {
    return jobs.reply(
        method, "/_search/scroll", "{'scroll_id': %s}".formatted(page.get("_scroll_id")));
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
