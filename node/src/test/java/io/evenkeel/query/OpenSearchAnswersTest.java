package io.evenkeel.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.index.LoneListing;
import io.evenkeel.index.Recheck;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.Hit;
import io.evenkeel.schema.Schema;
import io.evenkeel.store.Listing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Holds the search language to the answers that {@link AnswerRecorder} got from OpenSearch 3.5. */
class OpenSearchAnswersTest {
  private static SmallCluster oneServer;
  private static SmallCluster threeServers;

  @BeforeAll
  static void index() throws IOException {
    oneServer = new SmallCluster(Fixture.schema(), Fixture.listings(), 1);
    threeServers = new SmallCluster(Fixture.schema(), Fixture.listings(), 3);
  }

  static Stream<Arguments> searches() {
    return Fixture.withAnswers("searches.txt", "answers.jsonl");
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("searches")
  void answersAsOpenSearchDoes(String search, String recorded) throws IOException {
    assertSame(search, recorded, threeServers.search(Fixture.complete(search)));
  }

  static void assertSame(String search, String recorded, JsonNode response) {
    List<String> differences = new ArrayList<>();
    compare("", Fixture.json(recorded), Fixture.essence(search, response), differences);
    assertThat(differences).as("%s %s", search, response.findPath("reason")).isEmpty();
  }

  @Test
  void scoresAndOrderDoNotDependOnWhereListingsAreHeld() throws IOException {
    for (String search : Fixture.searches()) {
      String body = Fixture.complete(search);
      assertThat(threeServers.search(body).path("hits").toString())
          .as(search)
          .isEqualTo(oneServer.search(body).path("hits").toString());
    }
  }

  @Test
  void aListingCheckedAloneGivesTheHitThatTheIndexGives() throws IOException {
    Schema schema = Fixture.schema();
    for (String search : Fixture.searches()) {
      String body = Fixture.complete(search);
      if (threeServers.search(body).has("hits")) {
        Plan plan = threeServers.parse(body).plan().withTopN(100);
        List<Hit> alone =
            IntStream.range(0, Fixture.listings().size())
                .mapToObj(i -> Recheck.hit(schema, plan, threeServers.listing(i)))
                .filter(Objects::nonNull)
                .sorted(Hit.order(plan))
                .toList();
        assertThat(alone).as(search).isEqualTo(threeServers.run(plan).hits());
      }
    }
  }

  @Test
  void anExplanationHasTheScoreOfTheHitOrSaysThatThereIsNone() throws IOException {
    Schema schema = Fixture.schema();
    for (String search : Fixture.searches()) {
      String body =
          Fixture.json(search)
              .retain("query", "min_score")
              .put("explain", true)
              .put("size", 100)
              .toString();
      if (threeServers.search(body).has("hits")) {
        SearchRequest request = threeServers.parse(body);
        Map<String, Float> scores =
            threeServers.run(request.plan()).hits().stream()
                .collect(Collectors.toMap(Hit::id, Hit::score));
        for (int i = 0; i < Fixture.listings().size(); i += 5) {
          Listing listing = threeServers.listing(i);
          var why =
              LoneListing.explain(
                  request.shown().details().explainer(),
                  listing.id(),
                  schema.analyse(listing.source(), 0));
          assertThat(why.isMatch() ? why.getValue() : null)
              .as("%s %s", body, why)
              .isEqualTo(scores.get(listing.id()));
        }
      }
    }
  }

  private static void compare(
      String path, JsonNode expected, JsonNode actual, List<String> differences) {
    if (expected.isObject() && actual.isObject()) {
      Stream.concat(expected.propertyStream(), actual.propertyStream())
          .map(Map.Entry::getKey)
          .distinct()
          .forEach(
              key -> compare(path + "/" + key, expected.path(key), actual.path(key), differences));
    } else if (expected.isArray() && expected.size() == actual.size()) {
      for (int i = 0; i < expected.size(); i++) {
        compare(path + "/" + i, expected.path(i), actual.path(i), differences);
      }
    } else if (!expected.toString().equals(actual.toString()) && !nearlyEqual(expected, actual)) {
      differences.add(path + ": OpenSearch " + expected + ", here " + actual);
    }
  }

  private static boolean nearlyEqual(JsonNode a, JsonNode b) {
    return a.isFloatingPointNumber()
        && b.isNumber()
        && Math.abs(a.doubleValue() - b.doubleValue())
            <= 1e-5 * Math.min(1000, Math.abs(a.doubleValue()));
  }
}
