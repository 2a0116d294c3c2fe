package io.evenkeel.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.tools.client.ClientJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DefinitionsTest {
  private static final JsonNode EXPORTED =
      json("{'mappings': {'properties': {'pay': {'properties': {'from': {'type': 'long'}}}}}}");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'mappings': {}}                                                         | lacks the field 'pay'
          {'mappings': {'properties': {'pay': {'type': 'long'}}}}                  | 'pay' is
          {'mappings': {'properties': {'pay': {'properties': {'from': {}}}}}}      | 'pay.from' is
          {'settings': {'index': {'analysis': {'analyzer.default.type': 'stop'}}}} | analysis
          {'mappings': {'dynamic': 'false', 'properties': {'pay': {'properties': {'from': {'type': 'long'}}}}}} | dynamic
          """)
  void whateverChangesHowListingsAreIndexedIsADifference(String index, String said) {
    assertThat(Definitions.difference(EXPORTED, json(index))).get().asString().contains(said);
  }

  @Test
  void aFieldThatWasMappedDuringTheExportIsRestored(@TempDir Path folder) throws IOException {
    String export =
        ExportFormat.start(index(json("{'mappings': {}}")))
            + "\n"
            + ExportFormat.end(0, 0, index(EXPORTED));
    var survey = new FileSurvey();

    new ListingFile(Files.writeString(folder.resolve("backup"), export), UTF_8, Shape.DETECTED)
        .read("Reading", survey);

    assertThat(survey.exported()).isEqualTo(index(EXPORTED));
  }

  private static ExportFormat.Index index(JsonNode definition) {
    return new ExportFormat.Index("jobs", definition, ClientJson.object());
  }

  private static JsonNode json(String text) {
    return ClientJson.parse(text.replace('\'', '"').getBytes(UTF_8));
  }
}
