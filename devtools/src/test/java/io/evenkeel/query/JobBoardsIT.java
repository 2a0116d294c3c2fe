package io.evenkeel.query;

import io.evenkeel.testing.TestCluster;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds what job boards send beside everyday searches to the answers that {@link AnswerRecorder}
 * got from OpenSearch 3.5, on a real cluster. A file's lines run in order.
 */
class JobBoardsIT {
  private static TestCluster cluster;

  @BeforeAll
  static void load() {
    cluster = LoadedFixture.of("boards/");
  }

  static Stream<Arguments> lines() {
    return Stream.of(
            "options",
            "expansions",
            "analysis",
            "explain",
            "vectors",
            "ranking",
            "suggest",
            "facets",
            "aliases",
            "combinations",
            "completions",
            "templates")
        .flatMap(
            name -> Fixture.withAnswers("boards/" + name + ".txt", "boards/" + name + ".jsonl"));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("lines")
  void answersAsOpenSearchDoes(String line, String recorded) {
    var call = Fixture.Call.of(line);
    OpenSearchAnswersTest.assertSame(
        line, recorded, cluster.send(call.method(), call.path(), call.body()).json());
  }
}
