package io.evenkeel.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.schema.Schema;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds searches under custom analysis, and with unusual names and formats, to the answers that
 * {@link AnswerRecorder} got from OpenSearch 3.5.
 */
class AnalysisAnswersTest {
  private static SmallCluster cluster;

  @BeforeAll
  static void index() throws IOException {
    cluster = new SmallCluster(Fixture.schema("analysis/"), Fixture.listings("analysis/"), 2);
  }

  static Stream<Arguments> searches() {
    return Fixture.withAnswers("analysis/searches.txt", "analysis/answers.jsonl");
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("searches")
  void answersAsOpenSearchDoes(String search, String recorded) throws IOException {
    OpenSearchAnswersTest.assertSame(search, recorded, cluster.search(Fixture.complete(search)));
  }

  /** OpenSearch matches the other value too. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          trim         | #          | Care *  | Care Ltd | Careers
          trim         | [^A-Za-z ] | * Care* | A. Care  | Daycare
          lowercase    | ^0+        | *007*   | 1007     | 17
          lowercase    | Ltd$       | *ALtd*  | ALtd UK  | Acme
          asciifolding | #          | 5＊*    | 5* Hotel | 50 Hotels
          """)
  void aNormalizerTakesNoOperatorForTheEndOfAValueAndMakesNone(
      String filter, String dropped, String pattern, String fits, String other) throws IOException {
    String index =
        """
        {"settings": {"analysis": {
           "char_filter": {"drop": {"type": "pattern_replace", "pattern": "%s"}},
           "normalizer": {"own": {"char_filter": ["drop"], "filter": ["lowercase", "%s"]}}}},
         "mappings": {"properties": {"k": {"type": "keyword", "normalizer": "own"}}}}
        """
            .formatted(dropped, filter);
    var two =
        new SmallCluster(
            Schema.parse(Schema.define(index.getBytes(UTF_8))),
            Stream.of(fits, other).map("{\"k\": \"%s\"}"::formatted).toList(),
            1);

    String search = "{\"query\": {\"wildcard\": {\"k\": \"%s\"}}}".formatted(pattern);
    assertThat(two.search(search).findValuesAsText("_id")).containsExactly("0");
  }
}
