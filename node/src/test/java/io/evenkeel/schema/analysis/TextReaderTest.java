package io.evenkeel.schema.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.schema.json.StrictJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TextReaderTest {
  private static final Analyzers ANALYZERS =
      Analyzers.of(
          StrictJson.object(
              """
              {"filter": {"same": {"type": "synonym", "synonyms": ["rn, the nurses"]}},
               "analyzer": {
                 "html": {"char_filter": "html_strip", "tokenizer": "standard",
                   "filter": ["lowercase", "stop", "asciifolding", "kstem", "remove_duplicates"]},
                 "grams": {"tokenizer": "whitespace", "filter": ["stop", "edge_ngram"]},
                 "joined": {"tokenizer": "letter", "filter": "same"}}}
              """
                  .getBytes(UTF_8),
              "test"),
          AnalysisVersion.NEWEST);

  private static final String[] PARTS =
      "the|nurses|Rn|C|+|#|.|net|'|l'|s|1|,|_|é|调|ก|\u0301|\u200d|😀|𝐍|<b>|<p>|&amp;|&lt;/p&gt;|\n|\t| | | | "
          .split("\\|", -1);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "standard",
        "english",
        "french",
        "jobs",
        "simple",
        "stop",
        "whitespace",
        "keyword",
        "html",
        "grams",
        "joined"
      })
  void givesWhatTheAnalyzerGives(String name) throws IOException {
    var random = new Random(3);
    for (int round = 0; round < 5000; round++) {
      String text =
          random
              .ints(random.nextInt(20), 0, PARTS.length)
              .mapToObj(i -> PARTS[i])
              .collect(Collectors.joining());
      List<Object> expected = new ArrayList<>();
      List<Object> actual = new ArrayList<>();
      expected.add(TextReader.analyze(ANALYZERS.analyzer(name), text, into(expected)));
      actual.add(TextReader.of(ANALYZERS.analyzer(name)).read(text, into(actual)));
      assertThat(actual).as(text).isEqualTo(expected);
    }
  }

  private static TextReader.Sink into(List<Object> tokens) {
    return (term, position, start, end) ->
        tokens.add(List.of(term.utf8ToString(), position, start, end));
  }
}
