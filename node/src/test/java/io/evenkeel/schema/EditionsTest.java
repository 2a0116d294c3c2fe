package io.evenkeel.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.redefine.RedefinitionTask;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.StrictJson;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EditionsTest {
  private static final Schema FIRST =
      Schema.parse(
          Schema.define(
              bytes(
                  """
      {'settings': {'analysis': {
         'filter': {'same': {'type': 'synonym', 'synonyms': ['rn, nurse']}, 'alike': {'type': 'synonym', 'synonyms': ['a, b']}},
         'analyzer': {'listings': {'tokenizer': 'standard', 'filter': 'same'}, 'queries': {'tokenizer': 'standard', 'filter': ['alike']}}}},
       'mappings': {'properties': {
         'title': {'type': 'text', 'analyzer': 'listings', 'search_analyzer': 'queries'},
         'pay': {'type': 'keyword', 'ignore_above': 9},
         'places': {'properties': {'city': {'type': 'keyword'}}}}}}
      """)));
  private static final String PAY_AS_NUMBER =
      "{'mappings': {'properties': {'pay': {'type': 'long'}}}}";

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }

  private static JsonNode json(String text) {
    return StrictJson.object(bytes(text), "test");
  }

  private static Schema begun(Schema schema, String request) {
    return Schema.parse(Editions.begin(schema, json(request), 5, 0, 17));
  }

  private static Schema ended(Schema schema, Redefinition.Outcome outcome) {
    return Schema.parse(Editions.end(schema, new Redefinition.End(outcome, 1, 0, ""), 9));
  }

  @Test
  void aNamedFieldIsReplacedWholeAndAnObjectKeepsItsOtherFields() {
    Schema building =
        begun(
            FIRST,
            "{'mappings': {'properties': {'pay': {'type': 'long'}, 'places': {'type': 'nested'}, 'places.zip': {'type': 'keyword'}}}}");
    Schema switched = ended(building, Redefinition.Outcome.SWITCHED);

    assertThat(building.mappings()).isEqualTo(FIRST.mappings());
    assertThat(switched.edition()).isEqualTo(5);
    assertThat(switched.mappings().at("/properties/pay")).isEqualTo(json("{'type': 'long'}"));
    assertThat(switched.mappings().at("/properties/places"))
        .isEqualTo(
            json(
                "{'type': 'nested', 'properties': {'city': {'type': 'keyword'}, 'zip': {'type': 'keyword'}}}"));
    assertThat(
            begun(switched, "{'mappings': {'properties': {'places': {'type': 'object'}}}}")
                .next()
                .nestedAbove("places.city"))
        .isEmpty();
  }

  @Test
  void aCancelledEditionLeavesTheIndexAsItWas() {
    Schema cancelled = ended(begun(FIRST, PAY_AS_NUMBER), Redefinition.Outcome.CANCELLED);

    assertThat(cancelled.next()).isNull();
    assertThat(cancelled.edition()).isZero();
    assertThat(cancelled.mappings()).isEqualTo(FIRST.mappings());
  }

  @Test
  void whileOneIsBuiltAWriteMustFitBothDefinitions() {
    Schema building = begun(FIRST, PAY_AS_NUMBER);

    assertThat(building.check(bytes("{'pay': '12'}")).newFields()).isNull();
    for (String listing : List.of("{'pay': 'plenty'}", "{'pay': 'plenty', 'new': 1}")) {
      assertThatThrownBy(() -> building.check(bytes(listing)))
          .hasMessageContainingAll("changing to", "[pay] of type [long]");
    }
  }

  @Test
  void fieldsThatAreAddedMeanwhileOutlastTheSwitchUnlessItNamesThem() {
    Schema building = begun(FIRST, "{'mappings': {'properties': {'posted': {'type': 'keyword'}}}}");
    JsonNode found =
        building.check(bytes("{'posted': '2027-01-01', 'places': {'floor': 3}}")).newFields();

    Schema switched =
        ended(
            Schema.parse(building.changed().withDynamicFields(found, 6)),
            Redefinition.Outcome.SWITCHED);

    assertThat(switched.field("posted").type()).isInstanceOf(FieldType.Keyword.class);
    assertThat(switched.field("posted").since()).isZero();
    assertThat(switched.field("places.floor").since()).isEqualTo(6);
  }

  @Test
  void aFieldThatIsStatedMeanwhileBeginsTheEditionAgainAndAppliesToEveryListing() {
    JsonNode town = json("{'properties': {'town': {'type': 'keyword'}}}");
    Schema grown = Schema.parse(Editions.withMappings(begun(FIRST, "{}"), town, 6));

    Schema switched = ended(grown, Redefinition.Outcome.SWITCHED);

    assertThat(switched.analyse(bytes("{'town': 'Leeds'}"), 1).tokens()).hasSize(1);
    assertThat(switched.edition()).isEqualTo(6);
    assertThat(switched.redefinition().number()).isEqualTo(5);
    assertThat(Schema.parse(Editions.withMappings(grown, town, 7)).next().edition()).isEqualTo(6);
  }

  @Test
  void aWriteMapsAFieldThatOnlyTheNextEditionTakes() {
    Schema closed = Schema.parse(FIRST.changed().withMappings(json("{'dynamic': false}"), 2));
    Schema building = begun(closed, "{'mappings': {'dynamic': true}}");
    byte[] listing = bytes("{'floor': 3}");

    Schema grown =
        Schema.parse(building.changed().withDynamicFields(building.check(listing).newFields(), 6));

    assertThat(grown.has("floor")).isFalse();
    assertThat(grown.next().has("floor")).isTrue();
    assertThat(grown.check(listing).newFields()).isNull();
  }

  @Test
  void aChangeOfMappingsIsBuiltWhileListingsMayLackAStatedField() {
    String ofQueries = "{'settings': {'analysis.filter.alike': {'type': 'stop'}}}";
    JsonNode town = json("{'properties': {'town': {'type': 'keyword'}}}");
    Schema stated = Schema.parse(Editions.withMappings(FIRST, town, 2));
    Schema rebuilt = ended(begun(stated, "{}"), Redefinition.Outcome.SWITCHED);

    assertThat(begun(stated, "{'mappings': {'_meta': {'a': 1}}}").next()).isNotNull();
    assertThat(begun(rebuilt, ofQueries).next()).isNull();
    assertThat(begun(Schema.parse(FIRST.changed().withDynamicFields(town, 2)), ofQueries).next())
        .isNull();
  }

  @Test
  void anOutcomeIsKnownThoughAnotherRedefinitionHasBegun() {
    Schema building = begun(FIRST, PAY_AS_NUMBER);
    var task =
        RedefinitionTask.of(new IndexInfo(1, "jobs", building.definition().toString(), 5, 0));
    String again =
        Editions.begin(ended(building, Redefinition.Outcome.SWITCHED), json("{}"), 10, 2, 17);
    var indexes = List.of(new IndexInfo(1, "jobs", again, 10, 0));

    RedefinitionTask found = task.in(new ClusterMap(1, List.of(), List.of(), indexes, List.of()));

    assertThat(found.response().get("result").asText()).isEqualTo("switched");
  }

  @Test
  void aNewEditionReadsOldListingsByFieldsThatWereAddedAfterThem() {
    Schema grown =
        Schema.parse(
            FIRST.changed().withMappings(json("{'properties': {'n': {'type': 'long'}}}"), 2));

    assertThat(grown.analyse(bytes("{'n': 1}"), 1).numbers()).isEmpty();
    assertThat(begun(grown, "{}").next().analyse(bytes("{'n': 1}"), 1).numbers()).hasSize(1);
  }

  @Test
  void whatARouterAnalysedBeforeTheSwitchIsAnalysedAgain() {
    Schema building = begun(FIRST, PAY_AS_NUMBER);
    byte[] source = bytes("{'pay': '12'}");

    AnalysedListing values =
        ended(building, Redefinition.Outcome.SWITCHED)
            .analyse(source, 8, building.check(source).analysis());

    assertThat(values.tokens()).isEmpty();
    assertThat(values.numbers().getFirst().values()).containsExactly(12);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {'settings': {'analysis.filter.alike': {'type': 'stop'}}}                                     | false
      {'settings': {'analysis.analyzer.unused': {'tokenizer': 'letter'}}}                           | false
      {'settings': {'analysis.analyzer.default_search': {'tokenizer': 'letter'}}}                   | false
      {'mappings': {'properties': {'title': {'type': 'text', 'analyzer': 'listings'}}}}             | false
      {'settings': {'analysis.filter.same': {'type': 'stop'}}}                                      | true
      {'settings': {'analysis.tokenizer.standard': {'type': 'letter'}}}                             | true
      {'settings': {'analysis.analyzer.default': {'tokenizer': 'letter'}}}                          | true
      {'mappings': {'properties': {'pay': {'type': 'keyword'}}}}                                    | true
      {}                                                                                            | true
      """)
  void onlyAChangeToHowListingsAreReadIsBuilt(String request, boolean built) {
    Schema begun = begun(FIRST, request);

    assertThat(begun.next() != null).isEqualTo(built);
    assertThat(begun.redefinition().end() == null).isEqualTo(built);
    assertThat(
            begun.mappings().equals(FIRST.mappings()) && begun.settings().equals(FIRST.settings()))
        .isEqualTo(built);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {'mappings': {'properties': {'pay': {'type': 'money'}}}}                 | [money]
      {'settings': {'analysis.analyzer.listings': {'tokenizer': 'absent'}}}    | [absent]
      {'settings': {'analysis.analyzer.queries': {'tokenizer': 'absent'}}}     | [absent]
      {'aliases': {}}                                                          | [aliases]
      """)
  void aDefinitionThatCannotWorkIsRefusedAtOnce(String request, String named) {
    assertThatThrownBy(() -> begun(FIRST, request))
        .isInstanceOf(ApiException.class)
        .hasMessageContaining(named);
  }

  @Test
  void aChangedFilterIsBuiltHoweverItsAnalyzerListsIt() {
    for (String kind : List.of("filter", "char_filter")) {
      String part =
          kind.equals("filter")
              ? "{'type': 'stop', 'stopwords': ['%s']}"
              : "{'type': 'mapping', 'mappings': ['%s => x']}";
      String first = kind.equals("filter") ? "lowercase" : "html_strip";
      Schema schema =
          Schema.parse(
              Schema.define(
                  bytes(
                      """
              {'settings': {'analysis': {'%s': {'own': %s}, 'analyzer': {'a': {'tokenizer': 'standard', '%s': '%s, own'}}}},
               'mappings': {'properties': {'title': {'type': 'text', 'analyzer': 'a'}}}}
              """
                          .formatted(kind, part.formatted("rn"), kind, first))));

      Schema changed =
          begun(
              schema,
              "{'settings': {'analysis': {'%s': {'own': %s}}}}"
                  .formatted(kind, part.formatted("lpn")));

      assertThat(changed.next()).as(kind).isNotNull();
    }
  }

  private static Schema after(Schema building, String listing) {
    return Schema.parse(
        building.changed().withDynamicFields(building.check(bytes(listing)).newFields(), 6));
  }

  @Test
  void aWriteDuringTheBuildDoesNotAlterWhatWasAskedFor() {
    for (String mappings :
        List.of(
            "{'properties': {'at': {'type': 'geo_point'}}}",
            "{'properties': {'at': {'type': 'completion'}}}",
            "{'properties': {'at': {'type': 'text'}}}",
            "{'dynamic': false}")) {
      Schema building = begun(FIRST, "{'mappings': " + mappings + "}");

      assertThat(after(building, "{'at': '41.1,-71.3'}").next().mappings())
          .isEqualTo(building.next().mappings());
    }
  }

  @Test
  void aFieldFoundDuringTheBuildFollowsTheNextEditionsDateDetection() {
    Schema building = begun(FIRST, "{'mappings': {'date_detection': false}}");

    Schema grown = after(building, "{'shift': {'code': '2027-01-01'}}");

    assertThat(grown.field("shift.code").type().name()).isEqualTo("date");
    assertThat(grown.next().field("shift.code").type().name()).isEqualTo("text");
  }

  @Test
  void aNestedObjectChangesItsTypeOnlyIfOneIsStated() {
    Schema nested =
        ended(
            begun(FIRST, "{'mappings': {'properties': {'places': {'type': 'nested'}}}}"),
            Redefinition.Outcome.SWITCHED);
    String request = "{'mappings': {'properties': {'places': %s}}}";

    assertThat(
            begun(nested, request.formatted("{'dynamic': 'strict'}")).next().nestedAbove("places"))
        .containsExactly("places");
    assertThat(
            begun(
                    nested,
                    request.formatted(
                        "{'type': 'object', 'properties': {'zip': {'type': 'long'}}}"))
                .next()
                .nestedAbove("places"))
        .isEmpty();
  }

  @Test
  void aWriteDuringTheBuildMustFitTheNextEditionsStrictness() {
    Schema building = begun(FIRST, "{'mappings': {'dynamic': 'strict'}}");

    assertThatThrownBy(() -> building.check(bytes("{'unheard_of': 1}")))
        .hasMessageContainingAll("changing to", "unheard_of");
  }

  @Test
  void aChangeThatOnlyQueriesReadNeedsNoBuildAfterAnAddedField() {
    Schema amended =
        Schema.parse(
            Editions.withMappings(
                FIRST,
                StrictJson.object(bytes("{'properties': {'later': {'type': 'long'}}}"), "test"),
                3));

    assertThat(begun(amended, "{'settings': {'max_result_window': 50}}").next()).isNull();
  }
}
