package io.evenkeel.rest;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.evenkeel.testing.TestCluster;
import io.evenkeel.tools.client.Request;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A definition that only an earlier release could have stored, as a restore sends it. */
class HugeDefinitionIT {
  @Test
  void itsRestoreRefusesNoWriteToAnotherIndex() {
    String rules = each(1200, rule -> "'" + each(30, word -> "w" + rule + "x" + word) + "'");
    String definition =
        "{'settings': {'analysis': {'filter': {'same': {'type': 'synonym_graph', 'synonyms': [%s]}}, 'analyzer': {%s}}}, 'mappings': {'properties': {%s}}}"
            .formatted(
                rules,
                each(100, "'a%d': {'tokenizer': 'standard', 'filter': ['same']}"::formatted),
                each(
                    100,
                    "'f%1$d': {'type': 'text', 'analyzer': 'standard', 'search_analyzer': 'a%1$d'}"
                        ::formatted))
            .replace('\'', '"');
    try (var cluster = TestCluster.start(3, 1)) {
      cluster.send("PUT", "/other/_doc/1", "{}").orThrow();

      var restore =
          cluster.client().sendAsync(Request.of("PUT", "/jobs?restored=true", definition));

      for (int after = 0; after < 20; after += restore.isDone() ? 1 : 0) {
        assertThatCode(() -> cluster.send("PUT", "/other/_doc/1", "{}").orThrow())
            .doesNotThrowAnyException();
      }
    }
  }

  private static String each(int count, IntFunction<String> part) {
    return IntStream.range(0, count).mapToObj(part).collect(joining(", "));
  }
}
