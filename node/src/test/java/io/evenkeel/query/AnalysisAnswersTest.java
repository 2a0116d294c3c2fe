package io.evenkeel.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.schema.Schema;
import java.io.IOException;
import java.util.List;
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '^',
      textBlock =
          """
          {'multi_match':{'query':'night','fields':['t','off'],'lenient':%s}}
          {'simple_query_string':{'query':'night','fields':['t','off'],'lenient':%s}}
          {'query_string':{'query':'off:[a TO z] OR night','lenient':%s}}
          {'bool':{'must_not':{'match':{'off':{'query':'night','lenient':%s}}},'must':{'match':{'t':'night'}}}}
          """)
  void aLenientSearchPassesOverAFieldThatIsNotIndexed(String query) throws IOException {
    String index =
        """
        {"mappings": {"properties": {"t": {"type": "text"}, "off": {"type": "text", "index": false}}}}
        """;
    var two =
        new SmallCluster(
            Schema.parse(Schema.define(index.getBytes(UTF_8))),
            List.of("{\"t\": \"night\", \"off\": \"night\"}", "{\"off\": \"night\"}"),
            1);
    String search = "{\"query\":" + query.replace('\'', '"') + "}";

    assertThat(two.search(search.formatted(true)).findValuesAsText("_id")).containsExactly("0");
    assertThat(two.search(search.formatted(false)).toString()).contains("not indexed");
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
          elision      | #          | *l'or*  | L'Oreal  | Doctor
          elision      | #          | *l'or*  | A L'Or   | Doctor
          lowercase    | ^0+        | *007*   | 0071     | 17
          lowercase    | Ltd$       | *ALtd*  | ALtd     | Acme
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
