package io.evenkeel.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.query.plan.PlanCodec;
import io.evenkeel.query.plan.TermStatistics;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Whatever is read straight from bytes, the full parser accepts too, and gives the same plan. */
class CommonQueriesTest {
  private static final SearchParser PARSER =
      new SearchParser("jobs", Fixture.schema(), new Counts(), 1_780_000_123_456L);

  private static final List<String> PAGES =
      List.of(
          "\"size\":10",
          "\"size\":0",
          "\"sort\":[\"_score\",\"_id\"]",
          "\"sort\":[\"posted\"]",
          "\"post_filter\":{\"match\":{\"body\":\"\"}}");

  private final Random random = new Random(1);
  private int accepted;

  private record Counts() implements TermStatistics {
    @Override
    public long docCount(String field) {
      return 1_000;
    }

    @Override
    public long sumTotalTermFreq(String field) {
      return 5_000L * field.length();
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

  @Test
  void randomQueries() {
    for (int i = 0; i < 60_000; i++) {
      check(clause(0), PAGES.get(random.nextInt(PAGES.size())));
    }

    assertThat(accepted).isGreaterThan(10_000);
  }

  @Test
  void damagedQueries() {
    for (int i = 0; i < 100_000; i++) {
      String whole = clause(1);
      int at = random.nextInt(whole.length());
      String put =
          any("", "\"", "{", "}", "[", "]", ",", ":", "\\", " ", "\t", "\f", "0", "-", "e");
      check(whole.substring(0, at) + put + whole.substring(at + random.nextInt(2)), "\"size\":1");
    }

    assertThat(accepted).isGreaterThan(1_000);
  }

  @Test
  void theLimitsOnDepthAndClausesHold() {
    for (String leaf : List.of("{\"term\":{\"tags\":1}}", "{\"bool\":{\"must\":{\"ids\":{}}}}")) {
      for (int depth = 15; depth < 25; depth++) {
        check("{\"bool\":{\"must\":".repeat(depth) + leaf + "}}".repeat(depth), "\"size\":1");
      }
    }
    for (int words = 1_020; words < 1_030; words++) {
      check("{\"match\":{\"body\":\"" + "a ".repeat(words) + "\"}}", "\"size\":1");
    }

    assertThat(accepted).isEqualTo(5 + 4 + 5);
  }

  private void check(String query, String page) {
    byte[] body = ("{\"query\":" + query + "," + page + "}").getBytes(UTF_8);
    QuerySpan span = QuerySpan.in(body);
    Template template = span == null ? null : PARSER.template(span.rest(body));
    SearchParser.Read read = template == null ? null : PARSER.readCommon(body, span, template);
    if (read != null) {
      accepted++;
      SearchRequest full = PARSER.search(body, Map.of());
      assertThat(PlanCodec.encode(read.request().plan()))
          .as(query)
          .isEqualTo(PlanCodec.encode(full.plan()));
      assertThat(read.request().basis()).as(query).isEqualTo(full.basis());
      assertThat(full.extras()).as(query).isNull();
      assertThat(read.isShareable())
          .as(query)
          .isEqualTo(PARSER.read(SearchBody.ofSearch(body, Map.of()), null).isShareable());
    }
  }

  private String clause(int depth) {
    return switch (random.nextInt(depth < 3 ? 12 : 9)) {
      case 0 ->
          of(
              "multi_match",
              entry("query", value()),
              maybe("fields", () -> list(() -> quoted(field() + any("", "", "^3", "^0.5", "*")))),
              maybe("operator", this::operator),
              maybe(
                  "type",
                  () -> quoted(any("phrase", "most_fields", "cross_fields", "bool_prefix"))));
      case 1, 2 ->
          of(
              any("match", "match_phrase"),
              entry(
                  field(),
                  any(
                      value(),
                      object(entry("query", value()), maybe("operator", this::operator)))));
      case 3 -> of("term", entry(field(), any(value(), object(entry("value", value())))));
      case 4 -> of("terms", entry(field(), list(this::value)));
      case 5, 6 ->
          of(
              "range",
              entry(
                  any("posted", "salary", field()),
                  object(
                      maybe(any("gt", "gte", "from"), this::value),
                      maybe(any("lt", "lte", "gte"), this::value))));
      case 7 ->
          of(
              "geo_distance",
              entry("distance", any("\"25km\"", "\"3mi\"", "\"40km\"", value())),
              entry(
                  any("place", "place", field()),
                  object(entry("lat", number()), entry("lon", number()))));
      case 8 ->
          any(
              of("exists", entry("field", quoted(field()))),
              of("prefix", entry("tags", value())),
              "{\"function_score\":{\"random_score\":{}}}",
              "{\"function_score\":{\"gauss\":{\"posted\":{\"scale\":\"1d\"}}}}");
      default -> {
        Supplier<String> clauses =
            () -> random.nextBoolean() ? clause(depth + 1) : list(() -> clause(depth + 1));
        yield of(
            "bool",
            maybe("must", clauses),
            maybe("should", clauses),
            maybe(any("filter", "must_not", "must"), clauses),
            maybe("minimum_should_match", () -> any("1", "2", "\"1\"", "-1", "\"50%\"", "1.0")));
      }
    };
  }

  private String field() {
    return random.nextInt(4) > 0
        ? any("title", "body", "tags", "title.parts", "title.raw")
        : any(
            "n", "salary", "remote", "posted", "place", "none", "_id", "_index", "boost", "_name");
  }

  private String operator() {
    return quoted(any("and", "and", "or", "AND", "And", "xor"));
  }

  private String number() {
    return any("0", "-0", "-0.0", "7", "42.483736", "-71.063147", "0.10", "91", "1e1", "07", "1.");
  }

  private String value() {
    return switch (random.nextInt(8)) {
      case 0 -> number();
      case 1 -> any("true", "false", "null", "12345678901234567890", "0.30000000000000004");
      case 2 -> quoted(any("now-7d", "now/d", "2026-05-25T00:00:00Z", "2026-05-25"));
      case 3 -> quoted(any("", "the", "caf\u00e9", "a\\\"b", "\\u006eurse", "wi-fi 6"));
      default ->
          quoted(
              Stream.generate(() -> any("night", "nurse", "Nurses", "of", "icu", "driver"))
                  .limit(1 + random.nextInt(4))
                  .collect(Collectors.joining(" ")));
    };
  }

  private String of(String type, String... entries) {
    return object(entry(type, object(entries)));
  }

  /** Now and then it has an option that only the full parser knows, or a key twice. */
  private String object(String... entries) {
    String more = random.nextInt(40) > 0 ? null : any("\"boost\":2", "\"_name\":\"a\"", entries[0]);
    return Stream.concat(Stream.of(entries), Stream.of(more))
        .filter(Objects::nonNull)
        .collect(Collectors.joining(any(",", " ,\n"), any("{", "{ "), "}"));
  }

  private String list(Supplier<String> element) {
    return Stream.generate(element)
        .limit(random.nextInt(4))
        .collect(Collectors.joining(",", "[", any("]", " ]")));
  }

  private String maybe(String key, Supplier<String> value) {
    return random.nextBoolean() ? entry(key, value.get()) : null;
  }

  private String entry(String key, String value) {
    return quoted(key) + any(":", ": ") + value;
  }

  private static String quoted(String text) {
    return '"' + text + '"';
  }

  private String any(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
