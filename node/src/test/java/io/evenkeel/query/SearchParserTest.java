package io.evenkeel.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.query.parse.ParseContext;
import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.Glob;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SearchParserTest {
  private static final long NOW = Instant.parse("2026-03-29T00:30:00Z").toEpochMilli();

  private final SearchParser parser =
      new SearchParser("jobs", Fixture.schema(), new NoStatistics(), NOW);

  private SearchRequest parse(String body) {
    return parser.search(body.replace('\'', '"').getBytes(UTF_8), Map.of());
  }

  private static String patterns(int count, String type, String pattern) {
    return IntStream.range(0, count)
        .mapToObj(i -> "{'%s':{'city':'%d%s'}}".formatted(type, i, pattern))
        .collect(Collectors.joining(",", "{'query':{'bool':{'should':[", "]}}}"));
  }

  static Stream<Arguments> refusals() {
    String term = "{'term':{'city':'Austin'}}";
    return Stream.of(
        Arguments.of(patterns(120, "wildcard", "*a??????????"), "8 MiB of automata"),
        Arguments.of(patterns(1, "wildcard", "*a" + "?".repeat(30)), "8 MiB of automata"),
        Arguments.of(patterns(1000, "prefix", "abcdefghij".repeat(49)), "8 MiB of automata"),
        Arguments.of(patterns(100, "fuzzy", "abcdefghij".repeat(9)), "8 MiB of automata"),
        Arguments.of("{'script_fields':{}}", "[script_fields]"),
        Arguments.of(
            "{'collapse':{'field':'city'},'sort':'n','search_after':[3]}", "[search_after]"),
        Arguments.of(
            "{'size':999,'collapse':{'field':'city','inner_hits':{'name':'a','size':99}}}",
            "10000 hits"),
        Arguments.of("{'query':{'span_term':{'city':'A'}}}", "[span_term]"),
        Arguments.of("{'query':{'function_score':{'script_score':{}}}}", "[script]"),
        Arguments.of("{'aggs':{'a':{'extended_stats':{'field':'n'}}}}", "[extended_stats]"),
        Arguments.of("{'aggs':{'a':{'terms':{'field':'n','missing':1.5}}}}", "whole numbers"),
        Arguments.of("{'aggs':{'a':{'terms':{'field':'n','include':'1.*'}}}}", "[include]"),
        Arguments.of("{'aggs':{'a':{'global':{},'aggs':{'b':{'global':{}}}}}}", "[global]"),
        Arguments.of("{'highlight':{'type':'fvh','fields':{'body':{}}}}", "[fvh]"),
        Arguments.of("{'size':1,'size':2}", "Duplicate"),
        Arguments.of("{'aggs':{'a':{'sum':{'field':'_id'}}}}", "[_id]"),
        Arguments.of("{'query':{'term':{'_seq_no':1}}}", "[_seq_no]"),
        Arguments.of("{'query':{'exists':{'field':'_ignored'}}}", "[_ignored]"),
        Arguments.of("{} {}", "Trailing"),
        Arguments.of("{'from':10000}", "Result window"),
        Arguments.of(
            "{'query':" + "{'bool':{'must':".repeat(21) + term + "}}".repeat(21) + "}", "nested"),
        Arguments.of("{'query':" + "[".repeat(100_000), "nesting depth"),
        Arguments.of(
            "{'query':{'bool':{'should':[" + (term + ",").repeat(1024) + term + "]}}}",
            "1024 clauses"),
        Arguments.of("{'query':{'match':{'body':'" + "a ".repeat(9000) + "'}}}", "1024 clauses"),
        Arguments.of(
            "{'query':{'bool':{'must':["
                + "{'match_phrase_prefix':{'body':'a b'}},".repeat(33)
                + "{'match_all':{}}]}}}",
            "32 phrase prefixes"),
        Arguments.of(
            "{'query':{'simple_query_string':{'query':'" + "(".repeat(9000) + "'}}}", "brackets"),
        Arguments.of("{'query':{'ids':{'values':[" + "1,".repeat(65_536) + "1]}}}", "65536 values"),
        Arguments.of(
            "{'aggs':{'a':{'terms':{'field':'city','include':'((a{999}){999}){999}'}}}}",
            "repeats"),
        Arguments.of(" ".repeat(SearchParser.MAX_BODY_BYTES + 1), "bytes"));
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("refusals")
  void refusesWhatItCannotHonourAndNamesIt(String body, String cause) {
    assertThatThrownBy(() -> parse(body))
        .hasMessageContaining(cause)
        .isInstanceOfSatisfying(ApiException.class, e -> assertThat(e.status()).isEqualTo(400));
  }

  @Test
  void urlParametersOverrideTheBody() {
    var parameters =
        Map.of("size", "3", "sort", "posted:desc,n", "_source", "title", "timeout", "2s");
    SearchRequest request = parser.search("{\"size\":7,\"from\":2}".getBytes(UTF_8), parameters);

    assertThat(request.plan().topN()).isEqualTo(5);
    assertThat(request.plan().sort()).extracting(SortKey::descending).containsExactly(true, false);
    assertThat(request.source().includes()).containsExactly(new Glob("title"));
    assertThat(request.timeout()).hasSeconds(2);
  }

  @Test
  void onlyPatternsAndFuzzyTermsAnnounceThatTheyMayTakeLong() {
    var announced = new AtomicInteger();
    SearchParser counting = parser.beforeEachAutomaton(announced::incrementAndGet);

    counting.search(new byte[0], Map.of("q", "title:(staff nurse) AND n:[1 TO 5]"));
    assertThat(announced).hasValue(0);
    counting.search(new byte[0], Map.of("q", "title:(sta* n?rse nigth~1)"));
    assertThat(announced).hasValue(3);
  }

  @Test
  void theDeepestQueryThatIsAcceptedReachesTheServers() throws IOException {
    String words =
        IntStream.range(0, 20)
            .mapToObj(i -> i % 2 == 0 ? " | night" : " + the")
            .collect(Collectors.joining());
    String query =
        "{'simple_query_string':{'fields':['body','title'],'query':'nurse" + words + "'}}";
    for (int depth = 1; depth < ParseContext.MAX_DEPTH; depth++) {
      query = "{'bool':{'should':{'match':{'body':'java'}},'must':" + query + "}}";
    }

    assertThat(total(new SmallCluster(Fixture.schema(), Fixture.listings(), 1), query))
        .isPositive();
  }

  @Test
  void theParameterQIsAQueryString() {
    var parameters = Map.of("q", "Nurse", "df", "title");
    assertThat(parser.count(new byte[0], parameters).plan().query())
        .isEqualTo(new Node.TermSet("title", List.of("nurse")));
  }

  @Test
  void todayIsTheZonesDayEvenWhenTheClocksChange() {
    Plan plan =
        parse(
                "{'size':0,'query':{'range':{'posted':{'gte':'now/d','lte':'now/d','time_zone':'Europe/Paris'}}}}")
            .plan();

    long start = Instant.parse("2026-03-28T23:00:00Z").toEpochMilli();
    assertThat(plan.query())
        .isEqualTo(
            new Node.NumberRange("posted", start, start + Duration.ofHours(23).toMillis() - 1));
  }

  @Test
  void aPlanWithoutScoresIsAFlatListOfFilters() {
    Plan plan =
        parse(
                "{'sort':'n','query':{'bool':{'must':{'match':{'body':{'query':'a b','operator':'and'}}},'should':{'match':{'body':'c'}}}}}")
            .plan();

    List<Node> filters =
        List.of(new Node.TermSet("body", List.of("a")), new Node.TermSet("body", List.of("b")));
    assertThat(plan.query()).isEqualTo(new Node.Bool(List.of(), List.of(), filters, List.of(), 0));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'_geo_distance':{'place':[-80,35],'unit':'mi'}}",
        "{'rate':'desc'}",
        "'remote'",
        "'tags'",
        "'_score'",
        "'posted'"
      })
  void pagingByCursorShowsEveryListingOnce(String key) throws IOException {
    var cluster = new SmallCluster(Fixture.schema(), Fixture.listings(), 3);
    ObjectNode body =
        Fixture.json(
            ("{'size':3,'query':{'bool':{'filter':{'match_all':{}},'should':{'match':{'body':'night'}}}},'sort':["
                    + key
                    + ",'_id']}")
                .replace('\'', '"'));
    List<String> seen = new ArrayList<>();
    for (int page = 0; page < 20; page++) {
      for (JsonNode hit : cluster.search(body.toString()).at("/hits/hits")) {
        seen.add(hit.get("_id").asText());
        body.set("search_after", hit.get("sort"));
      }
    }
    assertThat(seen).doesNotHaveDuplicates().hasSameSizeAs(Fixture.listings());
  }

  @Test
  void aTruncatedFacetIsWithinItsErrorBound() throws IOException {
    var cluster = new SmallCluster(Fixture.schema(), Fixture.listings(), 4);
    String facet = "{\"aggs\":{\"a\":{\"terms\":{\"field\":\"title.raw\",%s}}}}";
    JsonNode exact = cluster.search(facet.formatted("\"size\":50")).at("/aggregations/sterms#a");
    JsonNode cut =
        cluster.search(facet.formatted("\"size\":2,\"shard_size\":2")).at("/aggregations/sterms#a");

    Map<String, Long> truth = new HashMap<>();
    exact
        .get("buckets")
        .forEach(b -> truth.put(b.get("key").asText(), b.get("doc_count").asLong()));
    long bound = cut.get("doc_count_error_upper_bound").asLong();
    long counted = cut.get("sum_other_doc_count").asLong();
    for (JsonNode bucket : cut.get("buckets")) {
      long count = bucket.get("doc_count").asLong();
      assertThat(truth.get(bucket.get("key").asText())).isBetween(count, count + bound);
      counted += count;
    }
    assertThat(exact.get("doc_count_error_upper_bound").asLong()).isZero();
    assertThat(bound).isPositive();
    assertThat(counted).isEqualTo(Fixture.listings().size());
  }

  @Test
  void unfinishedAndFuzzyWordsMatchEveryTermThatFits() throws IOException {
    List<String> listings =
        IntStream.range(0, 600)
            .mapToObj(i -> "{\"body\":\"%s word%03d\"}".formatted(i % 2 == 0 ? "any" : "other", i))
            .toList();
    var cluster = new SmallCluster(Fixture.schema(), listings, 1);

    assertThat(total(cluster, "{'match_phrase_prefix':{'body':'any wor'}}")).isEqualTo(300);
    assertThat(
            total(
                cluster, "{'fuzzy':{'body':{'value':'word1xx','fuzziness':2,'prefix_length':5}}}"))
        .isEqualTo(100);
  }

  private static long total(SmallCluster cluster, String query) throws IOException {
    return cluster
        .search("{\"query\":" + query.replace('\'', '"') + "}")
        .at("/hits/total/value")
        .asLong();
  }

  @Test
  void anUnfinishedPhraseIsMarkedOnlyWhereItStands() throws IOException {
    byte[] source =
        "{\"title\":\"Staff nurse needed now, no nights. New staff welcome\"}".getBytes(UTF_8);
    SearchRequest request =
        parse(
            "{'query':{'match_phrase_prefix':{'all':'staff n'}},'highlight':{'fields':{'all':{}}}}");

    assertThat(request.highlighter().highlight(source).get("all"))
        .containsExactly("<em>Staff</em> <em>nurse</em> needed now, no nights. New staff welcome");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {"'field':'salary' | [missing]", "'field':'n','factor':-1 | negative"})
  void aFieldThatGivesNoScoreFailsTheSearch(String options, String cause) throws IOException {
    var cluster = new SmallCluster(Fixture.schema(), Fixture.listings(), 1);

    String body = "{'query':{'function_score':{'field_value_factor':{" + options + "}}}}";

    assertThat(cluster.search(body.replace('\'', '"')).path("reason").asText()).contains(cause);
  }

  @Test
  void aFilteredSourceKeepsItsValuesByteForByte() {
    byte[] source =
        " { \"a\" : 1.50 ,\n\"b\":\"x\",\"c.d\": [1e3, {\"e\":null}],\"é\\\"\":\"\\u00e9\" } "
            .getBytes(UTF_8);

    assertThat(
            new String(
                parse("{'_source':{'excludes':['b','c.d.e']}}").source().apply(source), UTF_8))
        .isEqualTo("{\"a\" : 1.50,\"c.d\": [1e3],\"é\\\"\":\"\\u00e9\"}");
  }

  @Test
  void aNullIncludesNoBound() {
    String range = "{'query':{'range':{'n':{'gt':9%s}}}}";

    assertThat(parse(range.formatted(",'include_lower':null")).plan().query())
        .isEqualTo(parse(range.formatted("")).plan().query());
  }
}
