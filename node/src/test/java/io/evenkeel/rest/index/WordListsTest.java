package io.evenkeel.rest.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.rest.Limits;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WordListsTest {
  @TempDir Path home;
  private Path folder;

  @BeforeEach
  void files() throws IOException {
    folder = Files.createDirectories(home.resolve("lists/analysis")).getParent();
    Files.writeString(
        folder.resolve("analysis/same.txt"), "\uFEFF# Roles\r\nrn, nurse\r\n\r\n sr => señor \n");
    Files.write(folder.resolve("latin.txt"), new byte[] {(byte) 0xF1});
    Files.writeString(folder.resolve("large.txt"), "a\n".repeat(Limits.JSON_BODY_BYTES));
    Files.createSymbolicLink(
        folder.resolve("link.txt"), Files.writeString(home.resolve("outside.txt"), "private"));
    Files.createSymbolicLink(folder.resolve("dangling.txt"), Path.of("absent.txt"));
    Files.createSymbolicLink(folder.resolve("loop.txt"), Path.of("loop.txt"));
  }

  private JsonNode inlined(String settings) {
    JsonNode request =
        StrictJson.object(
            ("{'settings':" + settings + "}").replace('\'', '"').getBytes(UTF_8), "test");
    new WordLists(folder).inline(request);
    return request;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'analysis':{'filter':{'same':{'type':'synonym','synonyms_path':'analysis/same.txt'}}}}",
        "{'index':{'analysis.filter.same.type':'synonym','analysis.filter.same.synonyms_path':'analysis/same.txt'}}"
      })
  void theDefinitionKeepsTheLinesInPlaceOfTheName(String settings) {
    Schema schema = Schema.parse(Schema.define(inlined(settings).toString().getBytes(UTF_8)));
    assertThat(schema.settings().at("/analysis/filter/same"))
        .hasToString("{\"type\":\"synonym\",\"synonyms\":[\"rn, nurse\",\"sr => señor\"]}");
  }

  @Test
  void inlineRulesMayHaveComments() {
    JsonNode request =
        inlined(
            "{'analysis':{'char_filter':{'signs':{'type':'mapping','mappings':['# Names','# => sharp']}},"
                + "'filter.split.type':'word_delimiter','filter.split.type_table':['# Signs','+ => ALPHA']}}");

    Schema schema = Schema.parse(Schema.define(request.toString().getBytes(UTF_8)));

    assertThat(schema.settings().toString()).contains("[\"# => sharp\"]", "[\"+ => ALPHA\"]");
  }

  @ParameterizedTest
  @CsvSource({
    "absent.txt, not a readable file",
    "analysis, not a readable file",
    "../outside.txt, not a readable file",
    "HOME/outside.txt, not a readable file",
    "link.txt, not a readable file",
    "dangling.txt, a link that leads to none",
    "loop.txt, a link that leads to none",
    "dangling.txt/a, not a readable file",
    "latin.txt/a, not a readable file",
    "latin.txt, not in UTF-8",
    "large.txt, past"
  })
  void anyOtherFileIsRefused(String name, String reason) {
    assertThatThrownBy(
            () ->
                inlined(
                    "{'analysis.filter.dull.stopwords_path':'"
                        + name.replace("HOME", home.toString())
                        + "'}"))
        .isInstanceOf(ApiException.class)
        .hasMessageContaining(reason);
  }
}
