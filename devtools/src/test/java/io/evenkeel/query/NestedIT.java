package io.evenkeel.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.TestCluster;
import java.util.Collections;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Nested objects and their inner hits, on a real cluster. */
class NestedIT {
  private static TestCluster cluster;

  @BeforeAll
  static void load() {
    cluster = LoadedFixture.of("nested/");
  }

  static Stream<Arguments> searches() {
    return Stream.concat(
        Fixture.withAnswers("nested/searches.txt", "nested/answers.jsonl"),
        Fixture.withAnswers("nested/cluster-searches.txt", "nested/cluster-answers.jsonl"));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("searches")
  void answersAsOpenSearchDoes(String search, String recorded) {
    JsonNode response =
        cluster.send("POST", "/fixture/_search?typed_keys=true", Fixture.complete(search)).json();

    OpenSearchAnswersTest.assertSame(search, recorded, response);
  }

  @Test
  void aListingWithTooManyObjectsIsRefused() {
    String places = String.join(",", Collections.nCopies(10_001, "{}"));

    JsonNode response =
        cluster.send("PUT", "/fixture/_doc/many", "{\"places\":[" + places + "]}").json();

    assertThat(response.at("/error/reason").asText()).contains("allowed limit of [10000]");
  }
}
