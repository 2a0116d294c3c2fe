package io.evenkeel.schema.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.miscellaneous.ConcatenateGraphFilter;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenPathsTest {
  private static final Schema SCHEMA =
      Schema.parse(
          Schema.define(
              bytes(
                  """
                  {'settings':{'analysis':{
                    'filter':{
                      'same':{'type':'synonym_graph','synonyms':['ab, b a, a the ba','a, aa']},
                      'runs':{'type':'shingle','max_shingle_size':4},
                      'grams':{'type':'ngram','min_gram':1,'max_gram':2}},
                    'analyzer':{
                      'gaps':{'tokenizer':'whitespace','filter':['stop']},
                      'same':{'tokenizer':'whitespace','filter':['same','stop']},
                      'parts':{'tokenizer':'whitespace','filter':['runs','grams']}}}},
                   'mappings':{'properties':{'typed':{'type':'completion','analyzer':'parts',
                     'max_input_length':250,'preserve_separators':false}}}}
                  """)));

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(strings = {"simple", "keyword", "gaps", "same", "parts"})
  void itSpellsWhatLuceneDoesInTheSameOrder(String name) throws IOException {
    Analyzer analyzer = SCHEMA.analyzers().analyzer(name);
    List<String> words =
        List.of("a", "b", "ab", "ba", "the", "é", "看", "a\u001fb", "a\u001eb", "!");
    for (int round = 0; round < 1000; round++) {
      String text =
          random
              .ints(random.nextInt(6), 0, words.size())
              .mapToObj(words::get)
              .collect(joining(" "));
      boolean separated = random.nextBoolean();
      boolean gaps = random.nextBoolean();
      List<String> expected = new ArrayList<>();
      try (var joined =
          new ConcatenateGraphFilter(
              analyzer.tokenStream("", text),
              separated ? ConcatenateGraphFilter.DEFAULT_TOKEN_SEPARATOR : null,
              gaps,
              1_000_000)) {
        var term = joined.getAttribute(TermToBytesRefAttribute.class);
        for (joined.reset(); expected.size() < 64 && joined.incrementToken(); ) {
          expected.add(term.getBytesRef().utf8ToString());
        }
      } catch (AssertionError _) {
        continue; // Lucene trips an assertion of its own on some graphs with gaps.
      }
      try (TokenStream tokens = analyzer.tokenStream("", text)) {
        assertThat(TokenPaths.first(64, tokens, separated, gaps))
            .as("[%s], separated %s, gaps %s", text, separated, gaps)
            .isEqualTo(expected);
      }
    }
  }

  @Test
  void spellingCountsAgainstAListingsSteps() {
    String input =
        Stream.generate(() -> Integer.toBinaryString(256 + random.nextInt(256)))
            .limit(25)
            .collect(joining(" ", "'", "'"));

    assertThat(SCHEMA.check(bytes("{'typed':" + input + "}"))).isNotNull();
    assertThatThrownBy(
            () -> SCHEMA.check(bytes("{'typed':" + Collections.nCopies(600, input) + "}")))
        .hasMessageContaining("100,000,000 steps");
  }

  private static byte[] bytes(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
