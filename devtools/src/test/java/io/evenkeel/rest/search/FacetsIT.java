package io.evenkeel.rest.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.TestCluster;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FacetsIT {
  private static final int LISTINGS = 24;
  private static final String MAPPINGS =
      """
      {'mappings': {'properties': {'status': {'type': 'keyword'}, 'city': {'type': 'keyword'},
        'employer': {'type': 'keyword'}, 'tags': {'type': 'keyword'},
        'revision': {'type': 'long'}}}}""";

  private final TestCluster cluster = TestCluster.shared();
  private final Jobs jobs = new Jobs(cluster);

  @Test
  void anAnswerShowsOneVersionOfEachListingThoughAllAreEditedAllTheTime() {
    whileAllAreEdited(
        """
        {'size': 50, 'query': {'term': {'status': 'open'}},
         'aggs': {'cities': {'terms': {'field': 'city'}}, 'sum': {'sum': {'field': 'revision'}},
                  'all': {'global': {}, 'aggs': {'open': {'filter': {'term': {'status': 'open'}}}}}}}""",
        answer -> {
          JsonNode facets = answer.get("aggregations");
          long total = answer.at("/hits/total/value").asLong();
          assertThat(answer.at("/hits/hits")).hasSize((int) total);
          assertThat(sum(facets.get("cities"), "doc_count")).isEqualTo(total);
          assertThat(facets.at("/sum/value").asLong())
              .isEqualTo(sum(answer.get("hits"), "revision"));
          assertThat(facets.at("/all/doc_count").asLong()).isEqualTo(LISTINGS);
          assertThat(facets.at("/all/open/doc_count").asLong()).isEqualTo(total);
        });
  }

  @Test
  void soDoItsTopHitsAndCollapsedHits() {
    whileAllAreEdited(
        """
        {'collapse': {'field': 'city', 'inner_hits': {'name': 'rest', 'size': 50}},
         'aggs': {'sum': {'sum': {'field': 'revision'}}, 'top': {'top_hits': {'size': 50}}}}""",
        answer -> {
          long sum = answer.at("/aggregations/sum/value").asLong();
          assertThat(sum(answer.at("/aggregations/top"), "revision")).isEqualTo(sum);
          assertThat(
                  answer.findValues("inner_hits").stream()
                      .mapToLong(hits -> sum(hits, "revision"))
                      .sum())
              .isEqualTo(sum);
        });
  }

  /** The first hits are never edited, so nothing but the inner hits shows an edit. */
  @Test
  void innerHitsAgreeWithTheFacetsThoughSingleListingsAreEdited() {
    jobs.send("PUT", "/jobs", MAPPINGS);
    String listing = "{'city': 'c%d', 'rank': %d, 'revision': %d}";
    jobs.load("jobs", "", 40, i -> listing.formatted(i % 4, i, 0));
    whileWriting(
        1,
        n -> jobs.send("PUT", "/jobs/_doc/" + (4 + n % 36), listing.formatted(n % 4, 9, n)),
        """
        {'sort': 'rank', 'collapse': {'field': 'city', 'inner_hits': {'name': 'all', 'size': 50}},
         'aggs': {'sum': {'sum': {'field': 'revision'}}}}""",
        answer ->
            assertThat(
                    answer.findValues("inner_hits").stream()
                        .mapToLong(hits -> sum(hits, "revision"))
                        .sum())
                .isEqualTo(answer.at("/aggregations/sum/value").asLong()));
  }

  @Test
  void aCollapsedPageIsFullThoughNewGroupsComeFirstAllTheTime() {
    jobs.send("PUT", "/jobs", MAPPINGS);
    jobs.load("jobs", "", 5, i -> "{'city': 'old%d', 'revision': 0}".formatted(i));
    whileWriting(
        4,
        n -> jobs.send("POST", "/jobs/_doc", "{'city': 'c%d', 'revision': %d}".formatted(n, n)),
        "{'size': 5, 'sort': {'revision': 'desc'}, 'collapse': {'field': 'city', 'inner_hits': {'name': 'all'}}}",
        answer ->
            assertThat(answer.at("/hits/hits"))
                .hasSize(5)
                .allMatch(
                    hit ->
                        hit.at("/inner_hits/all/hits/hits/0/_source").equals(hit.get("_source"))));
  }

  @Test
  void aCollapsedPageSkipsNoGroupThoughOthersLoseTheirBestAllTheTime() {
    jobs.send("PUT", "/jobs", MAPPINGS);
    jobs.load("jobs", "", 40, i -> "{'city': 'c%d', 'rank': %d}".formatted(i, i < 20 ? 1000 : 100));
    var random = new Random(1);
    whileWriting(
        8,
        _ -> {
          int city = random.nextInt(20);
          int rank = random.nextInt(4) == 0 ? 1 : 1000;
          jobs.send(
              "PUT", "/jobs/_doc/" + city, "{'city': 'c%d', 'rank': %d}".formatted(city, rank));
        },
        "{'size': 8, 'sort': 'rank', 'collapse': {'field': 'city', 'inner_hits': {'name': 'all'}}}",
        answer ->
            assertThat(answer.at("/hits/hits")).allMatch(hit -> hit.at("/sort/0").asInt() <= 100));
  }

  @Test
  void aCollapsedSearchWithNoMatchStillHasItsGlobalFacet() {
    jobs.send("PUT", "/jobs", MAPPINGS);
    jobs.load("jobs", "", 5, _ -> "{'city': 'Oslo'}");
    String body =
        """
        {'query': {'term': {'city': 'Rome'}}, 'aggs': {'all': {'global': {}}},
         'collapse': {'field': 'city', 'inner_hits': {'name': 'all'}}}""";

    assertThat(jobs.search("jobs", body).at("/aggregations/all/doc_count").asInt()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"city", "revision"})
  void aListingWithSeveralValuesIsAnInnerHitOfItsSmallestAlone(String field) {
    jobs.send("PUT", "/jobs", MAPPINGS);
    List<String> values = List.of("[2]", "[2, 1]", "[1]", "[3, 2]");
    jobs.load("jobs", "", 4, i -> "{'%s': %s}".formatted(field, values.get(i)));
    String body =
        "{'sort': '%s', 'collapse': {'field': '%s', 'inner_hits': {'name': 'all', 'sort': '_id'}}}"
            .formatted(field, field);

    assertThat(jobs.search("jobs", body).at("/hits/hits"))
        .map(hit -> hit.get("inner_hits").findValuesAsText("_id"))
        .containsExactly(List.of("1", "2"), List.of("0", "3"));
  }

  /** Each server holds under a hundred of the tags, and a page of hits holds more. */
  @Test
  void aFacetThatIsExactOnEveryServerStaysExact() {
    whileAllAreEdited(
        "{'size': 50, 'aggs': {'tags': {'terms': {'field': 'tags'}}}}",
        answer ->
            assertThat(answer.at("/aggregations/tags/doc_count_error_upper_bound").asLong())
                .isZero());
  }

  @Test
  void aPageOfThousandsAgreesWithItsFacetThoughItsListingsAreEdited() {
    jobs.send("PUT", "/jobs", MAPPINGS);
    jobs.load("jobs", "", 5000, _ -> "{'revision': 0}");
    var stop = new AtomicBoolean();
    var editor =
        CompletableFuture.runAsync(
            () -> {
              for (int n = 1; !stop.get(); n++) {
                cluster.send("PUT", "/jobs/_doc/" + n * 37 % 5000, "{\"revision\": " + n + "}");
              }
            });
    try {
      for (int search = 0; search < 3; search++) {
        String body = "{\"size\": 5000, \"aggs\": {\"sum\": {\"sum\": {\"field\": \"revision\"}}}}";
        JsonNode answer = cluster.send("POST", "/jobs/_search", body).json();
        assertThat(answer.at("/_shards/failed").asInt(-1)).isZero();
        assertThat(answer.at("/aggregations/sum/value").asLong())
            .isEqualTo(sum(answer.get("hits"), "revision"));
      }
    } finally {
      stop.set(true);
      editor.join();
    }
  }

  private void whileAllAreEdited(String search, Consumer<JsonNode> check) {
    jobs.send("PUT", "/jobs", MAPPINGS);
    edit(0);
    whileWriting(4, this::edit, search, check);
  }

  private void whileWriting(
      int writers, IntConsumer write, String search, Consumer<JsonNode> check) {
    var done = new AtomicBoolean();
    Runnable editing =
        () -> {
          for (int revision = 1; !done.get(); revision++) {
            write.accept(revision);
          }
        };
    List<CompletableFuture<Void>> editors =
        Stream.generate(() -> CompletableFuture.runAsync(editing, Thread::startVirtualThread))
            .limit(writers)
            .toList();
    try {
      for (int round = 0; round < 150; round++) {
        check.accept(jobs.search("jobs", search));
      }
    } finally {
      done.set(true);
      editors.forEach(CompletableFuture::join);
    }
  }

  private void edit(int revision) {
    jobs.write(
        revision == 0 ? "/jobs/_bulk?refresh" : "/jobs/_bulk",
        "",
        LISTINGS,
        i ->
            "{'status': '%s', 'city': 'c%d', 'revision': %d, 'tags': %s}"
                .formatted(
                    (i + revision) % 2 == 0 ? "open" : "closed",
                    i % 3,
                    revision,
                    IntStream.range(5 * i, 5 * i + 5).boxed().toList()));
  }

  private static long sum(JsonNode within, String field) {
    return within.findValues(field).stream().mapToLong(JsonNode::asLong).sum();
  }

  @Test
  void aCountThatIsLowHasABoundThatAdmitsItInEveryOrder() {
    jobs.send("PUT", "/jobs", MAPPINGS);
    // Every twentieth employer has eight listings, and the others one.
    jobs.load("jobs", "one", 400, i -> "{'employer': 'e%03d', 'city': 'Oslo'}".formatted(i));
    jobs.load(
        "jobs", "more", 140, i -> "{'employer': 'e%03d', 'city': 'Oslo'}".formatted(i % 20 * 20));

    for (String order : List.of("'_key': 'asc'", "'_key': 'desc'", "'_count': 'desc'")) {
      JsonNode facet =
          facet("'order': {%s}, 'min_doc_count': 2, 'size': 20, 'shard_size': 20".formatted(order));
      long bound = facet.path("doc_count_error_upper_bound").asLong();
      assertThat(facet.get("buckets").size() == 20 || bound > 0).as(order).isTrue();
      for (JsonNode bucket : facet.get("buckets")) {
        assertThat(bucket.path("doc_count").asLong() + bound).as(order).isGreaterThanOrEqualTo(8);
        JsonNode within = bucket.get("cities");
        assertThat(sum(within, "doc_count") + sum(within, "doc_count_error_upper_bound"))
            .as(order)
            .isGreaterThanOrEqualTo(8);
      }
    }
    assertThat(
            facet("'order': {'_key': 'asc'}, 'size': 20, 'shard_size': 20")
                .findValues("doc_count_error_upper_bound"))
        .as("the first keys are exact")
        .allMatch(bound -> bound.asLong() == 0);
  }

  private JsonNode facet(String options) {
    String body =
        """
        {'size': 0, 'aggs': {'a': {'terms': {'field': 'employer', %s},
                                   'aggs': {'cities': {'terms': {'field': 'city'}}}}}}"""
            .formatted(options);
    return jobs.search("jobs", body).at("/aggregations/a");
  }

  @Test
  void aRangeBeyondTheLongsHoldsNone() {
    jobs.load("jobs", "", 1, _ -> "{'ref': %d}".formatted(Long.MAX_VALUE));
    String ranges =
        "{'aggs': {'a': {'range': {'field': 'ref', 'ranges': [{'from': 0}, {'from': 1e19}]}}}}";

    assertThat(jobs.search("jobs", ranges).findValuesAsText("doc_count")).containsExactly("1", "0");
  }

  @Test
  void theLeastLongIsAGroupOfItsOwn() {
    long[] refs = {Long.MIN_VALUE, -1, 0, Long.MAX_VALUE};
    jobs.load("jobs", "", 50, i -> i % 5 < 4 ? "{'ref': %d}".formatted(refs[i % 5]) : "{}");

    JsonNode hits =
        jobs.search("jobs", "{'collapse': {'field': 'ref', 'inner_hits': {'name': 'all'}}}")
            .at("/hits/hits");

    assertThat(hits)
        .extracting(hit -> hit.at("/fields/ref/0").asText("none"))
        .containsExactlyInAnyOrder(
            "none", "-9223372036854775808", "-1", "0", "9223372036854775807");
    assertThat(hits).allMatch(hit -> hit.at("/inner_hits/all/hits/total/value").asInt() == 10);
  }

  @Test
  void theMappingThatOpenSearchGuessesForASlashedDateFitsTheOneGuessedHere() {
    jobs.load("jobs", "", 1, _ -> "{'posted': '2020/01/02'}");
    String guessed =
        """
        {'properties': {'posted': {'type': 'date', 'print_format': 'yyyy/MM/dd HH:mm:ss',
          'format': 'yyyy/MM/dd HH:mm:ss||yyyy/MM/dd||epoch_millis'}}}""";

    assertThat(jobs.reply("PUT", "/jobs/_mapping", guessed).status()).isEqualTo(200);
  }

  @Test
  void aDateIsReadByItsFormatAndShownByItsPrintFormat() {
    jobs.send(
        "PUT",
        "/jobs",
        "{'mappings': {'properties': {'posted': {'type': 'date', 'format': 'yyyy/MM/dd', 'print_format': 'dd.MM.yyyy'}}}}");
    jobs.load("jobs", "", 1, _ -> "{'posted': '2020/01/02'}");
    String facets =
        """
        {'query': {'term': {'posted': '2020/01/02'}}, 'aggs': {'last': {'max': {'field': 'posted'}},
          'days': {'date_histogram': {'field': 'posted', 'calendar_interval': 'day'}}}}""";

    JsonNode shown = jobs.search("jobs", facets).get("aggregations");

    assertThat(shown.at("/last/value_as_string").asText()).isEqualTo("02.01.2020");
    assertThat(shown.at("/days/buckets/0/key_as_string").asText()).isEqualTo("02.01.2020");
  }

  @ParameterizedTest
  @ValueSource(strings = {"early", "late"})
  void anIndexThatLacksAFieldAddsNothingToItsFacets(String lacking) {
    String listing =
        "{'city': 'Leeds', 'pay': 3, 'rate': 1.5, 'remote': true, 'posted': '2020/01/02'}";
    jobs.load("jobs", "", 2, _ -> listing);
    jobs.load(lacking, "", 1, _ -> "{'title': 'nurse'}");
    String facets =
        """
        {'size': 0, 'aggs': {'a': {'terms': {'field': 'city.keyword'}}, 'b': {'terms': {'field': 'pay'}},
          'c': {'terms': {'field': 'remote'}}, 'd': {'stats': {'field': 'pay'}},
          'e': {'range': {'field': 'rate', 'ranges': [{'to': 2}]}}, 'f': {'cardinality': {'field': 'pay'}},
          'g': {'date_histogram': {'field': 'posted', 'calendar_interval': 'day'}},
          'h': {'histogram': {'field': 'pay', 'interval': 2}}, 'i': {'max': {'field': 'posted'}},
          'j': {'avg': {'field': 'rate'}}}}""";

    assertThat(jobs.search("jobs," + lacking, facets).get("aggregations"))
        .isEqualTo(jobs.search("jobs", facets).get("aggregations"));
  }

  @Test
  void severalIndexesMergeWhateverTheirWeightsAndFilters() {
    jobs.load(
        "east", "e", 2, i -> "{'title': 'nurse', 'pay': %d, 'bonus': %d}".formatted(2 * i, i));
    jobs.load(
        "west", "w", 3, i -> "{'title': '%s', 'pay': 1}".formatted(i == 0 ? "nurse" : "cook"));
    String nurses = "'query': {'match': {'title': 'nurse'}}";

    assertThat(
            jobs.search("east,west", "{%s, 'sort': 'pay', 'track_scores': true}".formatted(nurses))
                .findValuesAsText("_id"))
        .containsExactly("e0", "w0", "e1");
    assertThat(
            jobs.search(
                    "east,west",
                    "{%s, 'sort': {'bonus': {'order': 'desc', 'unmapped_type': 'long'}}}"
                        .formatted(nurses))
                .findValuesAsText("_id"))
        .containsExactly("e1", "e0", "w0");
    assertThat(
            jobs.search("east,west", "{'aggs': {'a': {'filter': {'term': {'_index': 'west'}}}}}")
                .at("/aggregations/a/doc_count")
                .asInt())
        .isEqualTo(3);
  }
}
