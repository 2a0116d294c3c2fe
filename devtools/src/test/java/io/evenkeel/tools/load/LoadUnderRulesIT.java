package io.evenkeel.tools.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an index says of new fields, and of the tables that it was loaded from, is obeyed. */
class LoadUnderRulesIT {
  private static final String RULES =
      """
      {'mappings': {'dynamic_templates': [
        {'points': {'match': '*_at', 'match_mapping_type': 'object', 'mapping': {'type': 'geo_point'}}},
        {'lists': {'match': 'shifts', 'mapping': {'type': 'nested', 'properties': {'day': {'type': 'keyword'}}}}},
        {'raw': {'match': 'raw', 'mapping': {'type': 'object', 'enabled': false}}},
        {'codes': {'match': '*_key', 'mapping': {'type': 'keyword'}}},
        {'english': {'path_match': '*.en', 'mapping': {'type': 'text', 'analyzer': 'english'}}},
        {'counts': {'match_mapping_type': 'long', 'mapping': {'type': 'integer'}}},
        {'fractions': {'match_mapping_type': 'double', 'mapping': {'type': '{dynamic_type}', 'index': false}}},
        {'days': {'match_mapping_type': 'date', 'mapping': {'index': false}}}]}}
      """;

  private final TestCluster cluster = TestCluster.shared();

  @TempDir Path folder;

  /** On the shared cluster it would map the fields of every later test. */
  @AfterEach
  void deleteIndexTemplate() {
    assertThat(cluster.send("DELETE", "/_index_template/all", "").status()).isIn(200, 404);
  }

  @Test
  void everyKindOfValueMeetsTheSameTemplateAsInABulk() throws Exception {
    String listing =
        "{'based_at': [13.4, 52.5], 'met_at': {'lat': 1.5, 'lon': 2.5}, 'shifts': [{'day': 'Mon', 'hours': 8}],"
            + " 'raw': {'a': 1}, 'unit_key': 7, 'text': {'en': 'running'}, 'fte': 0.5, 'posted': '2030-01-31'}";
    send("PUT", "/jobs", RULES);
    send("PUT", "/written", RULES);
    send("PUT", "/written/_doc/1", listing);

    load(listing, "--rows=.");

    assertThat(fieldsOf("jobs")).isEqualTo(fieldsOf("written"));
  }

  @Test
  void aCellIsSpelledForTheTemplatesTypeUnlessAnotherIsAskedFor() throws Exception {
    send("PUT", "/_index_template/all", "{'index_patterns': ['jobs'], 'template': " + RULES + "}");

    load(
        "id,unit_key,other_key,staff,posted\n1,12.50,3,'1,200,000',31/01/2030\n",
        "--type=other_key=long");

    assertThat(send("GET", "/jobs/_source/1", "").toString().replace('"', '\''))
        .isEqualTo(
            "{'id':'1','unit_key':'12.50','other_key':3,'staff':1200000,'posted':'2030-01-31'}");
    assertThat(fieldsOf("jobs").at("/staff/type").asText()).isEqualTo("integer");
    assertThat(fieldsOf("jobs").at("/other_key/type").asText()).isEqualTo("long");
  }

  @ParameterizedTest
  @ValueSource(strings = {"long", "double"})
  void aTemplateSeesANumberAsTheFilesDecimalMarkReadsIt(String kind) throws Exception {
    String rule = "{'match_mapping_type': '" + kind + "', 'mapping': {'store': true}}";
    send("PUT", "/jobs", "{'mappings': {'dynamic_templates': [{'numbers': " + rule + "}]}}");

    load("id;hours;km;staff\n1;38,5;1,250;45.000\n");

    assertThat(fieldsOf("jobs").at("/km/store").asBoolean()).isEqualTo(kind.equals("double"));
    assertThat(fieldsOf("jobs").at("/staff/store").asBoolean()).isEqualTo(kind.equals("long"));
    assertThat(
            send("POST", "/jobs/_search", "{'query': {'range': {'km': {'gt': 1.2, 'lt': 1.3}}}}")
                .findValuesAsText("_id"))
        .containsExactly("1");
  }

  @Test
  void datesAreNotDetectedIfTheMappingSaysSo() throws Exception {
    send("PUT", "/jobs", "{'mappings': {'date_detection': false}}");

    load("id,posted\n1,2030-01-31\n");

    assertThat(fieldsOf("jobs").at("/posted/type").asText()).isEqualTo("text");
  }

  @Test
  void columnsFillARangeAndOneWithoutBoundsMatchesNothing() throws Exception {
    send("PUT", "/jobs", "{'mappings': {'properties': {'pay': {'type': 'long_range'}}}}");

    load("id,pay.gte,pay.lte\n1,'30,000','1,040,000'\n2,NaN,NaN\n3,1,2\n");

    assertThat(
            send("POST", "/jobs/_search", "{'query': {'term': {'pay': 35000}}}")
                .findValuesAsText("_id"))
        .containsExactly("1");
  }

  @Test
  void aFeedKeepsTheDialectThatItsFirstFileShowed() throws Exception {
    String headings = "id\ttitle\tnote\n";
    load(headings + "1\t'Star' cook\t\\N\n");

    load(headings + "2\tVet\tUp\\nearly\n");
    assertThatThrownBy(() -> load(headings + "3\t'Baker'\tx\n"))
        .hasMessageContaining("--no-quotes");
    load(headings + "3\t'Baker'\tx\n", "--no-quotes");
    load(headings + "4\t'Porter'\tx\n");

    assertThat(send("GET", "/jobs/_source/2", "").path("note").asText()).isEqualTo("Up\nearly");
    assertThat(send("GET", "/jobs/_source/4", "").path("title").asText()).isEqualTo("\"Porter\"");
  }

  @Test
  void datesAreSpelledForAFormatThatTakesOnlyIso() throws Exception {
    String rule =
        "{'match_mapping_type': 'date', 'mapping': {'format': 'strict_date_optional_time||epoch_millis'}}";
    send("PUT", "/jobs", "{'mappings': {'dynamic_templates': [{'days': " + rule + "}]}}");

    load("id,posted\n1,31/01/2030\n");
    load("id,posted\n2,'March 5th, 2030'\n");

    assertThat(send("GET", "/jobs/_source/2", "").path("posted").asText()).isEqualTo("2030-03-05");
  }

  @Test
  void anIdsFormerSpellingTakesNoOtherListingsPlace() throws Exception {
    String id = "/jobs/_doc/HR%5C%5C1";
    send("PUT", id, "{'title': 'Surgeon', 'city': 'York'}");
    String dump = "id\ttitle\tcity\tpay\nHR\\\\1\tCook\tYork\t\\N\n";

    assertThatThrownBy(() -> load(dump, "--id-field=id")).hasMessageContaining("--append");
    load(dump, "--id-field=id", "--append");

    assertThat(send("GET", id, "").at("/_source/title").asText()).isEqualTo("Surgeon");
    assertThat(send("GET", "/jobs/_count", "").path("count").asInt()).isEqualTo(2);
  }

  private void load(String text, String... options) throws Exception {
    var arguments = new ArrayList<Object>(List.of(options));
    arguments.add(Files.writeString(folder.resolve("feed"), text.replace('\'', '"')));
    arguments.addAll(List.of("--url=" + cluster.url(), "--index=jobs"));
    assertThat(InProcess.run(new LoadCommand(), arguments.toArray())).isZero();
  }

  private JsonNode fieldsOf(String index) {
    return send("GET", "/" + index + "/_mapping", "").at("/" + index + "/mappings/properties");
  }

  private JsonNode send(String method, String path, String body) {
    return cluster.send(method, path, body.replace('\'', '"')).orThrow().json();
  }
}
