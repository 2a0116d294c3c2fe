package io.evenkeel.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.schema.analysis.TextLibraries;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.Codec;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each edition of an index has one analysis, whichever node reads it. */
class AnalysisVersionsTest {
  private static final String STORED_BY_AN_EARLIER_RELEASE =
      """
      {"format":1,"settings":{"analysis":{"analyzer":{"own":{"type":"jobs"}}}},\
      "mappings":{"properties":{"t":{"type":"text","analyzer":"jobs"}}}}""";
  private static final Schema OLD = Schema.parse(STORED_BY_AN_EARLIER_RELEASE);
  private static final Schema NEW =
      Schema.parse(
          Schema.define(STORED_BY_AN_EARLIER_RELEASE.replace("\"format\":1,", "").getBytes(UTF_8)));
  private static final Redefinition.End SWITCH =
      new Redefinition.End(Redefinition.Outcome.SWITCHED, 0, 0, "");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "waitress waitresses",
        "mechanic mechanics",
        "nurse nurses",
        "year years",
        "resource resources",
        "facility facilities",
        "guideline guidelines",
        "credential credentials",
        "filing filings",
        "sale sales",
        "toolbox toolboxes",
        "fax faxes",
        "dish dishes",
        "coach coaches",
        "niche niches",
        "cache caches",
        "movie movies",
        "techie techies",
        "caddy caddies",
        "retiree retirees",
        "bus buses",
        "campus campuses",
        "lens lenses",
        "atlas atlases",
        "hero heroes",
        "shoe shoes",
        "chef chefs",
        "midwife midwives",
        "shelf shelves",
        "foreman foremen",
        "saleswoman saleswomen",
        "salesperson salespeople",
        "child children",
        "analysis analyses",
        "criterion criteria",
        "quiz quizzes",
        "specimen specimens",
        "rn rns",
        "api apis",
        "logistical logistics"
      })
  void aPluralHasTheTermOfItsSingular(String pair) {
    String[] words = pair.split(" ", 2);
    assertThat(term(NEW, words[1])).isEqualTo(term(NEW, words[0]));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "new news", "good goods", "custom customs", "mean means", "doe does", "queen queens",
        "leed leeds", "corp corps", "aw aws", "io ios", "canva canvas", "person people",
        "raman ramen", "rev reversible", "busy business"
      })
  void wordsThatOnlyLookSoStayApart(String pair) {
    String[] words = pair.split(" ", 2);
    assertThat(term(NEW, words[1])).isNotEqualTo(term(NEW, words[0]));
  }

  @Test
  void anEarlierIndexKeepsItsTermsThroughChangesThatBuildNothing() {
    Schema grown =
        Schema.parse(Editions.withMappings(OLD, json("{'properties':{'n':{'type':'long'}}}"), 2));
    Schema applied = begin(OLD, "{'mappings':{'_meta':{'a':1}}}", 17);
    Schema cancelled =
        Schema.parse(
            Editions.end(
                begin(OLD, "{}", 17),
                new Redefinition.End(Redefinition.Outcome.CANCELLED, 0, 0, ""),
                3));

    assertThat(applied.next()).isNull();
    assertThat(List.of(OLD, grown, applied, cancelled))
        .allSatisfy(each -> assertThat(term(each, "Waitresses")).isEqualTo("waitresse"));
  }

  @Test
  void aRedefinitionSwitchesToTheNewestAnalysisAtOnce() {
    Schema building = begin(OLD, "{}", 17);

    assertThat(term(building, "Waitresses")).isEqualTo("waitresse");
    assertThat(term(building.next(), "Waitresses")).isEqualTo("waitress");
    assertThat(term(Schema.parse(Editions.end(building, SWITCH, 3)), "Waitresses"))
        .isEqualTo("waitress");
  }

  @Test
  void nothingNewIsDefinedWhileANodeMayLackIt() {
    assertThat(NEW.changed().atFeatureLevel(16)).isEqualTo(STORED_BY_AN_EARLIER_RELEASE);
    assertThat(Editions.begin(OLD, json("{}"), 2, 0, 16)).doesNotContain(Schema.ANALYSIS_VERSION);
    assertThat(term(Schema.parse(NEW.changed().atFeatureLevel(17)), "Waitresses"))
        .isEqualTo("waitress");
  }

  @Test
  void aVersionOfALaterReleaseIsNotGuessedAt() {
    String later = NEW.definition().put(Schema.ANALYSIS_VERSION, 99).toString();

    assertThat(Schema.parse(later).problem()).contains("analysis version [99]");
  }

  @Test
  void aNodeTakesOnlyAnalysesOfItsOwnJavaAndLucene() {
    byte[] source = "{\"t\":\"nurse\"}".getBytes(UTF_8);
    AnalysedListing other = NEW.analyse("{\"t\":\"purse\"}".getBytes(UTF_8), 1);
    var later = new AnalysisPacker(TextLibraries.stamp(99, 10, 6, 1));
    byte[] ofLater = later.pack(other, source.length);

    assertThat(NEW.analyse(source, 1, ofLater).words(0).hashes())
        .containsExactly(NEW.keyOf("nurse"));
    assertThat(later.unpack(ofLater).words(0).hashes()).containsExactly(NEW.keyOf("purse"));
    assertThat(AnalysisPacker.OF_PROCESS.unpack(Codec.of(AnalysedListing.class).encode(other)))
        .as("an earlier release's, with no stamp")
        .isNull();
    var ownAsEarlierReadsIt = new ByteReader(NEW.pack(other, source.length));
    Codec.of(AnalysedListing.class).read(ownAsEarlierReadsIt);
    assertThat(ownAsEarlierReadsIt.readInt()).isNotEqualTo(TextLibraries.STAMP);
    assertThat(AnalysisPacker.OF_PROCESS.unpack(NEW.pack(other, source.length))).isNotNull();
  }

  private static Schema begin(Schema schema, String request, int featureLevel) {
    return Schema.parse(Editions.begin(schema, json(request), 2, 0, featureLevel));
  }

  private static JsonNode json(String text) {
    return StrictJson.stored(text.replace('\'', '"'));
  }

  /**
   * The one term that the word has, in listings and in queries, by each way to name the analyzer.
   */
  private static String term(Schema schema, String word) {
    var field = (FieldType.Text) schema.field("t").type();
    List<String> terms = new ArrayList<>();
    for (Analyzer each :
        List.of(
            field.analyzer(), field.searchAnalyzer(), schema.analyzers().searchAnalyzer("own"))) {
      Tokens.forEach(each, word, term -> terms.add(term.utf8ToString()));
    }
    assertThat(terms).hasSize(3).containsOnly(terms.getFirst());
    return terms.getFirst();
  }
}
