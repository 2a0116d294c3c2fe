package io.evenkeel.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.query.parse.Circumstances;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.plan.PlanCodec;
import io.evenkeel.query.plan.TermStatistics;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.Schema;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A search is read the same, whatever came before it. */
class RecentSearchesTest {
  private static final Schema SCHEMA = Fixture.schema();
  private static final long NOW = 1_780_000_000_000L;
  private static final TermStatistics COUNTS = new Counts(1_000);
  private static final SearchParser PARSER = new SearchParser("jobs", SCHEMA, COUNTS, NOW);

  private static final Map<String, String> REGISTRY = Map.of();

  private final RecentSearches recent = new RecentSearches();

  private record Counts(long listings) implements TermStatistics {
    @Override
    public long docCount(String field) {
      return listings;
    }

    @Override
    public long sumTotalTermFreq(String field) {
      return 20_000;
    }

    @Override
    public long docFreq(String field, String term) {
      return term.length();
    }

    @Override
    public Collection<String> terms(String field) {
      return List.of();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "nested/"})
  void anyQueryInAnyPageAsTimeStatisticsAndSchemaChange(String fixture) {
    var random = new Random(1);
    List<ObjectNode> searches =
        Fixture.searches(fixture + "searches.txt").stream().map(Fixture::json).toList();
    List<ObjectNode> asking = searches.stream().filter(each -> each.has("query")).toList();
    List<Schema> schemas = List.of(Fixture.schema(fixture), Fixture.schema("nested/"), SCHEMA);
    List<TermStatistics> counts = List.of(COUNTS, new Counts(50));
    for (ObjectNode page : searches) {
      for (int query = 0; query < 4; query++) {
        ObjectNode body = page.deepCopy();
        if (query > 0) {
          body.set("query", asking.get(random.nextInt(asking.size())).get("query"));
        }
        for (int again = 0; again < 5; again++) {
          boolean other = again > 2;
          check(
              new SearchParser(
                  "jobs",
                  schemas.get(other ? random.nextInt(5) / 2 : 0),
                  counts.get(other ? random.nextInt(2) : 0),
                  NOW + again * 40L * 86_400_000L),
              random.nextBoolean() ? body.toString() : body.toPrettyString());
        }
      }
    }
  }

  @Test
  void aDamagedBodyGetsTheSameError() {
    String whole =
        """
        {"size":3, "query" : {"term":{"query":"a\\"}{\\\\"}},"_source":["query"],"from":1}""";
    for (int at = 0; at < whole.length(); at++) {
      for (String put : List.of("", "\"", "{", "}", "]", ",", "\\", ",\"query\":{}")) {
        for (int again = 0; again < 3; again++) {
          check(PARSER, whole);
          check(PARSER, whole.substring(0, at) + put + whole.substring(at + 1));
          check(PARSER, whole.substring(0, at));
        }
      }
    }
  }

  @Test
  void anAliasOrAParameterIsHeeded() {
    String body = "{\"query\":{\"match_all\":{}}}";
    var filter = Fixture.json("{\"ids\":{\"values\":[\"1\"]}}");
    Circumstances none = Circumstances.NONE;
    for (int again = 0; again < 3; again++) {
      check(PARSER, body);
    }

    check(
        PARSER.under(
            new Circumstances(
                filter,
                none.pipelines(),
                List.of(),
                List.of(),
                none.purpose(),
                false,
                null,
                Map.of())),
        body);
    assertThat(recent.read(PARSER, REGISTRY, body.getBytes(UTF_8), Map.of("size", "4")).size())
        .isEqualTo(4);
  }

  /** A collection may come between any two reads, but not between each two. */
  @Test
  @SuppressWarnings("ReferenceEquality")
  void whatComesAgainIsSharedUntilTheRegistryChanges() {
    String page = "{\"query\":{\"ids\":{\"values\":[\"%d\"]}},\"_source\":[\"title\"]}";
    int wholes = 0;
    int pages = 0;
    for (int id = 0; id < 20; id++) {
      SearchRequest first = read(REGISTRY, page.formatted(id));
      SearchRequest second = read(REGISTRY, page.formatted(id));
      pages += first.source() == second.source() ? 1 : 0;
      wholes += read(REGISTRY, page.formatted(id)) == second ? 1 : 0;
      assertThat(read(Map.of("script", "" + id), page.formatted(id)).source())
          .isNotSameAs(second.source());
    }

    assertThat(wholes).isPositive();
    assertThat(pages).isPositive();
  }

  private SearchRequest read(Map<String, String> registry, String body) {
    return recent.read(PARSER, registry, body.getBytes(UTF_8), Map.of());
  }

  private void check(SearchParser parser, String body) {
    byte[] bytes = body.getBytes(UTF_8);
    assertThat(outcome(() -> recent.read(parser, REGISTRY, bytes, Map.of())))
        .as(body)
        .isEqualTo(outcome(() -> parser.search(bytes, Map.of())));
  }

  private static List<?> outcome(Supplier<SearchRequest> reading) {
    try {
      SearchRequest read = reading.get();
      return Arrays.asList(
          bytesOf(read.plan()),
          bytesOf(read.nextToRun().plan()),
          read.from(),
          read.size(),
          read.source(),
          read.shown().details() == null ? read.shown() : "details",
          read.sortFields().size(),
          read.aggregations().plans().size(),
          read.highlighter() == null,
          read.timeout(),
          read.extras() == null,
          read.basis());
    } catch (ApiException e) {
      return List.of(e.type(), e.reason());
    }
  }

  private static String bytesOf(Plan plan) {
    return HexFormat.of().formatHex(PlanCodec.encode(plan));
  }
}
