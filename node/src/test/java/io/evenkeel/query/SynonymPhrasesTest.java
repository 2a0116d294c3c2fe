package io.evenkeel.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.schema.Schema;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SynonymPhrasesTest {
  private static final Schema SCHEMA =
      Schema.parse(
          Schema.define(
              """
              {"settings": {"analysis": {
                 "filter": {"same": {"type": "synonym_graph", "synonyms":
                   ["vp, vice president", "nyc, new york, new york city", "cos, chief of staff"]}},
                 "analyzer": {"same": {"tokenizer": "standard", "filter": ["same", "stop"]}}}},
               "mappings": {"properties": {
                 "t": {"type": "text", "analyzer": "stop", "search_analyzer": "same"}}}}
              """
                  .getBytes(UTF_8)));

  private static JsonNode hits(String type, String phrase, String... texts) throws IOException {
    List<String> listings = Stream.of(texts).map("{\"t\": \"%s\"}"::formatted).toList();
    return new SmallCluster(SCHEMA, listings, 1)
        .search("{\"query\": {\"%s\": {\"t\": \"%s\"}}}".formatted(type, phrase))
        .at("/hits/hits");
  }

  /** OpenSearch 3.5 misses the first listing of each row, although it has the very words. */
  @ParameterizedTest
  @CsvSource({
    "vp of sales, vp of sales, vp sales",
    "chief of staff, chief of staff, chief staff",
    "in nyc, nyc jobs, new jobs",
    "senior new york city nurse, senior new york city nurse, senior new york night nurse"
  })
  void aPhraseFindsItsOwnWords(String phrase, String found, String other) throws IOException {
    for (String type : List.of("match_phrase", "match_phrase_prefix")) {
      assertThat(hits(type, phrase, found, other).findValuesAsText("_id")).containsExactly("0");
    }
  }

  @Test
  void aMatchCountsOnceHoweverManyWaysItCanEnd() throws IOException {
    for (String type : List.of("match_phrase", "match_phrase_prefix")) {
      List<String> scores =
          hits(type, "senior nyc", "senior new york city", "senior new york nurse")
              .findValuesAsText("_score");
      assertThat(scores).containsExactly(scores.getFirst(), scores.getFirst());
    }
  }
}
