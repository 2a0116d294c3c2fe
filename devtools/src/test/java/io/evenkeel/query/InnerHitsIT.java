package io.evenkeel.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.TestCluster;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Named queries, {@code top_hits} and {@code collapse}, on a real cluster. */
class InnerHitsIT {
  private static TestCluster cluster;

  @BeforeAll
  static void load() {
    cluster = LoadedFixture.of("");
  }

  static Stream<Arguments> searches() {
    return Fixture.withAnswers("cluster-searches.txt", "cluster-answers.jsonl");
  }

  private static JsonNode search(String body) {
    return cluster.send("POST", "/fixture/_search?typed_keys=true", Fixture.complete(body)).json();
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("searches")
  void answersAsOpenSearchDoes(String search, String recorded) {
    OpenSearchAnswersTest.assertSame(search, recorded, search(search));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ",\"collapse\":{\"field\":\"city\"}"})
  void aSortedSearchThatTracksScoresGivesTheBestScoreOfAllMatches(String more) {
    String query = "{\"query\":{\"match\":{\"body\":\"night nurse\"}},\"size\":1";
    double best = search(query + "}").at("/hits/max_score").asDouble();
    JsonNode worstFirst =
        search(query + ",\"sort\":{\"_score\":\"asc\"},\"track_scores\":true" + more + "}");

    assertThat(worstFirst.at("/hits/hits/0/_score").asDouble()).isPositive().isLessThan(best);
    assertThat(worstFirst.at("/hits/max_score").asDouble()).isEqualTo(best);
  }

  @Test
  void tooManyBucketsAreRefusedBeforeAnyIsSent() {
    JsonNode response =
        search(
            "{\"aggs\":{\"a\":{\"date_histogram\":{\"field\":\"posted\",\"fixed_interval\":\"1s\"}}}}");

    assertThat(response.at("/error/type").asText()).isEqualTo("too_many_buckets_exception");
  }

  @Test
  void aHitThatKeepsChangingItsGroupIsShownInTheGroupThatItsSourceNames() {
    var done = new AtomicBoolean();
    CompletableFuture<Void> edits =
        CompletableFuture.runAsync(
            () -> {
              for (int i = 0; !done.get(); i++) {
                String city = i % 2 == 0 ? "Austin" : "Dallas";
                cluster
                    .send("PUT", "/fixture/_doc/moving", "{\"n\":-1,\"city\":\"" + city + "\"}")
                    .orThrow();
              }
            });
    try {
      for (int round = 0; round < 40; round++) {
        JsonNode hits =
            search("{\"collapse\":{\"field\":\"city\"},\"sort\":\"n\",\"_source\":\"city\"}")
                .at("/hits/hits");
        assertThat(hits.valueStream().map(hit -> hit.at("/_source/city")))
            .isNotEmpty()
            .doesNotHaveDuplicates();
        assertThat(hits).allMatch(hit -> hit.at("/_source/city").equals(hit.at("/fields/city/0")));
      }
    } finally {
      done.set(true);
      edits.join();
      cluster.send("DELETE", "/fixture/_doc/moving?refresh=true", "");
    }
  }
}
