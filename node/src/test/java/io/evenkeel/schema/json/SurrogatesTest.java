package io.evenkeel.schema.json;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SurrogatesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void onlyHalvesAreMendedInATextOfAnyLength(int words) {
    String start = "café? ".repeat(words);

    assertThat(Surrogates.mended(start)).isEqualTo(start);
    assertThat(Surrogates.mended(start + "\ud83d\ude00")).isEqualTo(start + "\ud83d\ude00");
    assertThat(Surrogates.mended(start + "\ud83d")).isEqualTo(start + "\ufffd");
  }
}
