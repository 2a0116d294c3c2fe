package io.evenkeel.schema.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.evenkeel.schema.Schema;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Filters that take far more for one long word than the tokens that they give would suggest. */
class LongWordsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'dictionary_decompounder','word_list':['aa','aaa','aaaa'] | a | 150000 | 32 MiB",
        "'word_delimiter' | a- | 140000 | 32 MiB",
        "'ngram','min_gram':1,'max_gram':1 | a | 19000 | steps"
      })
  void whatAFilterTakesIsCounted(String filter, String part, int copies, String limit) {
    String definition =
        """
        {'settings':{'analysis':{'filter':{'it':{'type':%s}},
          'analyzer':{'default':{'tokenizer':'keyword','filter':'it'}}}},
         'mappings':{'properties':{'f':{'type':'text'}}}}
        """;
    Schema schema = Schema.parse(Schema.define(bytes(definition.replace("%s", filter))));
    String words = ("'" + part.repeat(copies) + "',").repeat(150_000 / copies);

    assertThatCode(() -> schema.check(bytes("{'f':'" + part.repeat(2000) + "'}")))
        .doesNotThrowAnyException();
    assertThatCode(() -> schema.check(bytes("{'f':[" + words + "'']}")))
        .hasMessageContaining(limit);
  }

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
