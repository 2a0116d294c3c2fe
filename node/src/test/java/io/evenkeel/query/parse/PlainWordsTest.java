package io.evenkeel.query.parse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.schema.Mapped;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlainWordsTest {
  private static final List<String> WORDS =
      List.of("the", "of", "Nurse", "nurse", "rn", "night", "shifts", "C++", "調理師", "-", "\ud800");
  private static final String DEFINITION =
      """
      {"mappings": {"properties": {"title": {"type": "text"}}},
       "settings": {"analysis": {
         "filter": {"same": {"type": "synonym_graph", "synonyms": ["rn, registered nurse"]}},
         "analyzer": {"graph": {"tokenizer": "standard", "filter": ["lowercase", "same"]}}}}}""";

  @ParameterizedTest
  @ValueSource(strings = {"standard", "english", "jobs", "keyword", "whitespace", "graph"})
  void theShortCutMakesTheNodesThatLucenesBuilderDoes(String analyzer) {
    Schema schema = Schema.parse(Schema.define(DEFINITION.getBytes(UTF_8)));
    Mapped.Leaf field = schema.field("title");
    var random = new Random(1);
    for (int i = 0; i < 500; i++) {
      var json =
          StrictJson.newObject()
              .put("analyzer", analyzer)
              .put("operator", random.nextBoolean() ? "and" : "or")
              .put("minimum_should_match", random.nextBoolean() ? "2" : null)
              .put("slop", random.nextInt(2))
              .put(
                  "query",
                  random
                      .ints(random.nextInt(6), 0, WORDS.size())
                      .mapToObj(WORDS::get)
                      .collect(Collectors.joining(" ")));
      var kind = random.nextBoolean() ? Match.Kind.WORDS : Match.Kind.PHRASE;
      var context =
          new ParseContext(
              "jobs",
              schema,
              new NoStatistics(),
              0,
              () -> {},
              List.of(),
              List.of(),
              Circumstances.NONE);
      var match = new Match(context, kind, ParseContext.options(json, "match"), false);
      var leaves =
          new TextLeaves(context, "title", Fuzziness.fixed(0, 0, true, Fuzziness.ALL_TERMS), 2);

      assertThat(match.analyzed(field, leaves))
          .as("%s %s", kind, json)
          .isEqualTo(match.built(field, leaves));
    }
  }
}
