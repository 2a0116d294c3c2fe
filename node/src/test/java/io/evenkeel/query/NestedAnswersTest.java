package io.evenkeel.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds searches of nested objects to the answers that {@link AnswerRecorder} got from OpenSearch
 * 3.5.
 */
class NestedAnswersTest {
  private static SmallCluster oneServer;
  private static SmallCluster threeServers;

  @BeforeAll
  static void index() throws IOException {
    oneServer = new SmallCluster(Fixture.schema("nested/"), Fixture.listings("nested/"), 1);
    threeServers = new SmallCluster(Fixture.schema("nested/"), Fixture.listings("nested/"), 3);
  }

  static Stream<Arguments> searches() {
    return Fixture.withAnswers("nested/searches.txt", "nested/answers.jsonl");
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("searches")
  void answersAsOpenSearchDoesWhereverListingsAreHeld(String search, String recorded)
      throws IOException {
    JsonNode response = threeServers.search(Fixture.complete(search));

    assertThat(response.path("hits"))
        .isEqualTo(oneServer.search(Fixture.complete(search)).path("hits"));
    OpenSearchAnswersTest.assertSame(search, recorded, response);
  }
}
