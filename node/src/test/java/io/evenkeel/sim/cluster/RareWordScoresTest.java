package io.evenkeel.sim.cluster;

import static io.evenkeel.sim.cluster.BackupScript.play;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Scores of words that are outside an index's 100,000 commonest. */
class RareWordScoresTest {
  private static final int TITLES = 200;
  private static final String QUERY = "'query': {'match': {'title': 'cooper farrier thatcher'}}";

  /** The titles of all that match, from the rarest word to the commonest. */
  private static final List<String> BEST_FIRST =
      List.of("thatcher", "farrier", "farrier", "cooper", "cooper", "cooper", "cooper");

  @Test
  void eachWeighsByItsOwnCount() {
    play(
        run -> {
          load(run);

          JsonNode hits = search(run, "", QUERY).at("/hits/hits");

          assertThat(titles(hits)).isEqualTo(BEST_FIRST);
          hits.forEach(RareWordScoresTest::assertScoreIsExact);
        });
  }

  @Test
  void laterPagesKeepTheFirstOnesCounts() {
    play(
        run -> {
          load(run);
          String paged = QUERY + ", 'sort': ['_score', '_id']";
          JsonNode first = search(run, "", paged + ", 'size': 1").at("/hits/hits/0");
          JsonNode scroll = search(run, "?scroll=5m", QUERY + ", 'size': 4");
          // Their new counts would put the coopers before the farriers.
          for (int i = 0; i < 3; i++) {
            add(run, "{'title': 'farrier'}");
          }
          run.ok("POST", "/new/_refresh", "");
          assertThat(titles(search(run, "", QUERY).at("/hits/hits")).get(1)).isEqualTo("cooper");

          JsonNode next =
              search(run, "", paged + ", 'search_after': " + first.path("sort")).at("/hits/hits");
          JsonNode scrolled =
              run.ok("POST", "/_search/scroll", "{'scroll_id': " + scroll.path("_scroll_id") + "}")
                  .at("/hits/hits");

          assertThat(titles(next)).hasSize(9).startsWith("farrier").endsWith("cooper");
          next.forEach(RareWordScoresTest::assertScoreIsExact);
          assertThat(titles(scrolled)).containsExactly("cooper", "cooper", "cooper");
          scrolled.forEach(RareWordScoresTest::assertScoreIsExact);
        });
  }

  /** By the counts as they were loaded. Every title has one word. */
  private static void assertScoreIsExact(JsonNode hit) {
    long listings = BEST_FIRST.stream().filter(hit.at("/_source/title").asText()::equals).count();
    double idf = Math.log(1 + (TITLES - listings + 0.5) / (listings + 0.5));
    assertThat(hit.path("_score").asDouble()).isCloseTo(idf / 2.2, within(1e-4));
  }

  /** Over 100,000 words are in four listings each, which crowds out those in no more. */
  private static void load(BackupScript run) {
    for (int listing = 0; listing < 4 * 51; listing++) {
      int first = listing / 4 * 2_000;
      add(
          run,
          IntStream.range(first, first + 2_000)
              .mapToObj(n -> "w" + n)
              .collect(joining(" ", "{'description': '", "'}")));
    }
    var titles = new ArrayList<>(BEST_FIRST);
    while (titles.size() < TITLES) {
      titles.add("nurse");
    }
    titles.forEach(title -> add(run, "{'title': '" + title + "'}"));
    run.ok("POST", "/new/_refresh", "");
  }

  private static void add(BackupScript run, String listing) {
    assertThat(run.send("POST", "/new/_doc", listing).status()).isEqualTo(201);
  }

  private static JsonNode search(BackupScript run, String parameters, String body) {
    return run.ok("POST", "/new/_search" + parameters, "{" + body + "}");
  }

  private static List<String> titles(JsonNode hits) {
    return hits.valueStream().map(hit -> hit.at("/_source/title").asText()).toList();
  }
}
