package io.evenkeel.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Response;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What has no recorded answer: {@code hybrid}, which is held to its documented formulas, random
 * scores, and searches whose scores or limits differ from OpenSearch's by design.
 */
class HybridIT {
  private static final String WORDS = "{'match':{'body':'night chef'}}";
  private static final String MEANING = "{'knn':{'cos':{'vector':[1,0.5,-1],'k':6}}}";

  private static TestCluster cluster;

  @BeforeAll
  static void load() {
    cluster = LoadedFixture.of("boards/");
    send("PUT", "/fixture/_alias/swedish", "{'filter':{'term':{'country':'se'}}}").orThrow();
  }

  private static Response send(String method, String path, String body) {
    return cluster.send(method, path, body.replace('\'', '"'));
  }

  /** By id, best first. */
  private static Map<String, Double> scores(String path, String fields) {
    Map<String, Double> scores = new LinkedHashMap<>();
    send("POST", path, "{'size':99," + fields + "}")
        .orThrow()
        .json()
        .at("/hits/hits")
        .forEach(hit -> scores.put(hit.get("_id").asText(), hit.get("_score").asDouble()));
    return scores;
  }

  private static Map<String, Double> scores(String query) {
    return scores("/fixture/_search", "'query':" + query);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '^',
      textBlock =
          """
          min_max | 0.5 | 0.5 |
          min_max | 0.3 | 0.7 | {'normalization-processor':{'combination':{'technique':'arithmetic_mean','parameters':{'weights':[0.3,0.7]}}}}
          l2      | 0.5 | 0.5 | {'normalization-processor':{'normalization':{'technique':'l2'}}}
          rrf     | 1   | 1   | {'score-ranker-processor':{'combination':{'technique':'rrf','rank_constant':40}}}
          """)
  void aHybridScoreIsTheWeightedSumOfItsPartsNormalizedScores(
      String technique, double ofWords, double ofMeaning, String processor) {
    Map<String, Double> expected = new HashMap<>();
    Map.of(WORDS, ofWords, MEANING, ofMeaning)
        .forEach(
            (part, weight) -> {
              Map<String, Double> own = scores(part);
              List<String> ids = List.copyOf(own.keySet());
              double least = Collections.min(own.values());
              double length =
                  Math.sqrt(own.values().stream().mapToDouble(score -> score * score).sum());
              own.forEach(
                  (id, score) ->
                      expected.merge(
                          id,
                          weight
                              * switch (technique) {
                                case "l2" -> score / length;
                                case "rrf" -> 1.0 / (41 + ids.indexOf(id));
                                default ->
                                    score == least
                                        ? 0.001
                                        : (score - least) / (own.get(ids.getFirst()) - least);
                              },
                          Double::sum));
            });

    Map<String, Double> found =
        scores(
            "/fixture/_search",
            "'query':{'hybrid':{'queries':[%s,%s]}},'search_pipeline':{'phase_results_processors':[%s]}"
                .formatted(WORDS, MEANING, Objects.toString(processor, "")));

    assertThat(found.keySet()).hasSizeGreaterThan(6).isEqualTo(expected.keySet());
    found.forEach((id, score) -> assertThat(score).isCloseTo(expected.get(id), within(1e-6)));
  }

  @Test
  void theNearestAreChosenWithinTheFilterOfAnAliasOrAHybrid() {
    Map<String, Double> expected =
        scores(MEANING.replace("'k'", "'filter':{'term':{'country':'se'}},'k'"));
    assertThat(scores("/swedish/_search", "'query':" + MEANING)).hasSize(6).isEqualTo(expected);
    assertThat(
            scores("{'hybrid':{'filter':{'term':{'country':'se'}},'queries':[" + MEANING + "]}}")
                .keySet())
        .containsExactlyElementsOf(expected.keySet());
  }

  @Test
  void aStoredPipelineIsNamedByTheSearchOrByTheIndex() {
    String pipeline = "{'phase_results_processors':[{'score-ranker-processor':{}}]}";
    String query = "'query':{'hybrid':{'queries':[%s,%s]}}".formatted(WORDS, MEANING);
    Map<String, Double> expected =
        scores("/fixture/_search", query + ",'search_pipeline':" + pipeline);
    send("PUT", "/_search/pipeline/ranks", pipeline).orThrow();
    assertThat(scores("/fixture/_search?search_pipeline=ranks", query)).isEqualTo(expected);
    send("PUT", "/fixture/_settings", "{'search.default_pipeline':'ranks'}").orThrow();
    assertThat(scores("/fixture/_search", query)).isEqualTo(expected);
    send("PUT", "/fixture/_settings", "{'search.default_pipeline':null}").orThrow();
    assertThat(scores("/fixture/_search", query)).isNotEqualTo(expected);
    send("DELETE", "/_search/pipeline/ranks", "").orThrow();
    assertThat(send("GET", "/fixture/_search?search_pipeline=ranks", "").status()).isEqualTo(400);
  }

  @Test
  void explainKnowsWhichListingsAreAmongTheNearest() {
    List<String> ids = List.copyOf(scores(MEANING.replace("6", "7")).keySet());
    assertThat(
            ids.stream()
                .map(
                    id ->
                        send("POST", "/fixture/_explain/" + id, "{'query':" + MEANING + "}")
                            .json()
                            .get("matched")
                            .asBoolean()))
        .containsExactly(true, true, true, true, true, true, false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"_delete_by_query?refresh", "_update_by_query", "_search?scroll=1m"})
  void nothingPagesThroughMatchesThatEachPageWouldChooseAfresh(String endpoint) {
    Response response = send("POST", "/fixture/" + endpoint, "{'query':" + MEANING + "}");
    assertThat(response.status()).isEqualTo(400);
    assertThat(response.json().toString()).contains("[knn]");
    assertThat(scores("{'match_all':{}}")).hasSize(36);
  }

  @Test
  void aScrollKeepsTheFilterThatItsAliasHadAtFirst() {
    send("PUT", "/fixture/_alias/moving", "{'filter':{'term':{'country':'se'}}}").orThrow();
    JsonNode page = send("POST", "/moving/_search?scroll=1m&size=3", "").orThrow().json();
    send("PUT", "/fixture/_alias/moving", "{}").orThrow();
    List<String> ids = new ArrayList<>();
    while (!page.at("/hits/hits").isEmpty()) {
      ids.addAll(page.findValuesAsText("_id"));
      page =
          send("POST", "/_search/scroll", "{'scroll_id':" + page.get("_scroll_id") + "}")
              .orThrow()
              .json();
    }
    assertThat(ids)
        .containsExactlyInAnyOrderElementsOf(scores("{'term':{'country':'se'}}").keySet());
  }

  @Test
  void randomScoresFollowTheSeedAlone() {
    String seeded = "{'function_score':{'random_score':{'seed':%s,'field':'_seq_no'}}}";
    Map<String, Double> first = scores(seeded.formatted(7));
    cluster
        .send("PUT", "/fixture/_doc/0?refresh", Fixture.listings("boards/").getFirst())
        .orThrow();
    assertThat(first.values())
        .doesNotHaveDuplicates()
        .allMatch(score -> score >= 0 && score < 1)
        .anyMatch(score -> score < 0.2)
        .anyMatch(score -> score > 0.8);
    assertThat(scores(seeded.formatted(7))).isEqualTo(first);
    assertThat(List.copyOf(scores(seeded.formatted("'other'")).keySet()))
        .isNotEqualTo(List.copyOf(first.keySet()));
  }

  @Test
  void anExampleIsFoundOutsideTheFilterOfAnAliasOrAHybrid() {
    String swedish = "{'term':{'country':'se'}}";
    String like =
        "{'more_like_this':{'fields':['body'],'like':{'_id':'%s'},'min_term_freq':1}}"
            .formatted(scores("{'term':{'country':'no'}}").keySet().iterator().next());
    Map<String, Double> expected =
        scores("{'bool':{'must':%s,'filter':%s}}".formatted(like, swedish));
    assertThat(scores("/swedish/_search", "'query':" + like)).isNotEmpty().isEqualTo(expected);
    assertThat(scores("{'hybrid':{'queries':[%s],'filter':%s}}".formatted(like, swedish)))
        .containsOnlyKeys(expected.keySet());
  }

  @Test
  void anAliasAddsNothingToItsHits() {
    String nested = "{'nested':{'path':'o','query':{'match_all':{}},'inner_hits':{},'_name':'%s'}}";
    send(
            "PUT",
            "/plain",
            "{'mappings':{'properties':{'o':{'type':'nested'}}},'aliases':{'board':{'filter':%s}}}"
                .formatted(nested.formatted("board")))
        .orThrow();
    send("PUT", "/plain/_doc/1?refresh", "{'o':{'n':1}}").orThrow();
    JsonNode bare = send("GET", "/board/_search", "").json().at("/hits/hits/0");
    JsonNode own =
        send("POST", "/board/_search", "{'query':" + nested.formatted("own") + "}")
            .json()
            .at("/hits/hits/0");
    send("DELETE", "/plain", "").orThrow();
    assertThat(bare.fieldNames())
        .toIterable()
        .containsExactly("_index", "_id", "_score", "_source");
    assertThat(own.path("matched_queries").toString()).isEqualTo("[\"own\"]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"in-*,-in-no", "in-*,-in-n*", "fixture,in-*,-in-no"})
  void excludingAFilteredAliasLeavesTheOthers(String names) {
    for (String country : List.of("no", "se")) {
      send(
              "PUT",
              "/fixture/_alias/in-" + country,
              "{'filter':{'term':{'country':'%s'}}}".formatted(country))
          .orThrow();
    }
    assertThat(scores("/" + names + "/_search", "'from':0"))
        .containsOnlyKeys(scores("{'term':{'country':'se'}}").keySet());
  }

  @Test
  void aQueryThatIsRepeatedPastTheLimitIsRefused() {
    String ids = IntStream.range(0, 1000).mapToObj("'%0500d'"::formatted).collect(joining(","));
    IntFunction<Response> withLists =
        count ->
            send(
                "POST",
                "/fixture/_search",
                "{'query':{'ids':{'values':['0',%s]}},'aggs':{%s}}"
                    .formatted(
                        ids,
                        IntStream.range(0, count)
                            .mapToObj("'a%d':{'top_hits':{}}"::formatted)
                            .collect(joining(","))));
    assertThat(withLists.apply(30).json().at("/aggregations/a29/hits/hits/0/_id").asText())
        .isEqualTo("0");
    Response refused = withLists.apply(40);
    assertThat(refused.status()).isEqualTo(400);
    assertThat(refused.text()).contains("16 MiB");
  }
}
