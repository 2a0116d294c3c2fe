package io.evenkeel.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.schema.json.StrictJson;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestatedFieldsTest {
  private static String mappings(String field) {
    return "{'properties': {'all': {'type': 'text'}, 'f': {%s}}}"
        .formatted(field)
        .replace('\'', '"');
  }

  private static Schema defined(String field) {
    return Schema.parse(Schema.define(("{\"mappings\": " + mappings(field) + "}").getBytes(UTF_8)));
  }

  private static Schema restated(String first, String second) {
    return Schema.parse(
        defined(first)
            .changed()
            .withMappings(StrictJson.object(mappings(second).getBytes(UTF_8), "test"), 2));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
      'type': 'scaled_float', 'scaling_factor': 100.0; 'type': 'scaled_float', 'scaling_factor': 100
      'type': 'completion'; 'type': 'completion', 'analyzer': 'simple', 'preserve_separators': true, 'max_input_length': '50'
      'type': 'text', 'copy_to': ['all']; 'type': 'text', 'copy_to': 'all'
      'type': 'text'; 'type': 'text', 'store': false, 'norms': true, 'term_vector': 'no', 'analyzer': 'default'
      'type': 'keyword'; 'type': 'keyword', 'eager_global_ordinals': false, 'norms': false
      'type': 'date'; 'type': 'date', 'format': 'strict_date_optional_time||epoch_millis'
      'type': 'date', 'format': 'yyyy||epoch_millis'; 'type': 'date', 'format': 'yyyy||epoch_millis', 'print_format': 'yyyy'
      'type': 'double', 'null_value': 0.0; 'type': 'double', 'null_value': '0'
      'type': 'boolean', 'null_value': false; 'type': 'boolean', 'null_value': 'false'
      'type': 'rank_feature'; 'type': 'rank_feature', 'positive_score_impact': true
      'type': 'knn_vector', 'dimension': 2, 'space_type': 'cosinesimil'; 'type': 'knn_vector', 'dimension': 2, 'method': {'space_type': 'cosinesimil'}
      'type': 'object'; 'type': 'object', 'enabled': true
      'type': 'nested'; 'type': 'nested', 'include_in_root': false
      """)
  void anotherSpellingChangesNothing(String one, String other) {
    assertThat(restated(one, other).mappings()).isEqualTo(defined(one).mappings());
    assertThat(restated(other, one).mappings()).isEqualTo(defined(other).mappings());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
      scaling_factor; 'type': 'scaled_float', 'scaling_factor': 100; 'type': 'scaled_float', 'scaling_factor': 10
      analyzer; 'type': 'completion'; 'type': 'completion', 'analyzer': 'standard'
      max_input_length; 'type': 'completion'; 'type': 'completion', 'max_input_length': 9
      copy_to; 'type': 'text'; 'type': 'text', 'copy_to': 'all'
      store; 'type': 'text'; 'type': 'text', 'store': true
      print_format; 'type': 'date'; 'type': 'date', 'print_format': 'yyyy'
      null_value; 'type': 'keyword', 'null_value': '1'; 'type': 'keyword', 'null_value': '1.0'
      positive_score_impact; 'type': 'rank_feature'; 'type': 'rank_feature', 'positive_score_impact': false
      space_type; 'type': 'knn_vector', 'dimension': 2; 'type': 'knn_vector', 'dimension': 2, 'space_type': 'cosinesimil'
      enabled; 'type': 'object', 'enabled': false; 'type': 'object', 'enabled': true
      """)
  void anotherMeaningIsRefusedByName(String option, String one, String other) {
    assertThatThrownBy(() -> restated(one, other))
        .hasMessageContaining("Cannot update parameter [" + option + "]");
    assertThatThrownBy(() -> restated(other, one))
        .hasMessageContaining("Cannot update parameter [" + option + "]");
  }
}
