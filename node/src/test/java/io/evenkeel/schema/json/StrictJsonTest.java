package io.evenkeel.schema.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.SpelledDecimals;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StrictJsonTest {
  private static final byte[] SAMPLE =
      """
      {"a":[1,-0,3000000000,99999999999999999999,1.50,-0.0,2e3,[],{}],
       "e":{"a":true,"e":false,"n":null},"n":"é\\n"} \
      """
          .getBytes(UTF_8);

  @Test
  void readsAndRefusesDamagedTextsAsTheMapperDoes() {
    var random = new Random(1);
    int read = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] json =
          Arrays.copyOf(SAMPLE, i % 5 == 0 ? 1 + random.nextInt(SAMPLE.length) : SAMPLE.length);
      json[random.nextInt(json.length)] = SAMPLE[random.nextInt(SAMPLE.length)];
      JsonNode expected = byMapper(json);
      JsonNode actual = strictly(json);

      assertThat(actual).as(new String(json, UTF_8)).isEqualTo(expected);
      assertThat(String.valueOf(actual)).isEqualTo(String.valueOf(expected));
      read += actual == null ? 0 : 1;
    }
    assertThat(read).isBetween(1_000, 10_000);
  }

  private static @Nullable JsonNode strictly(byte[] json) {
    try {
      return StrictJson.object(json, "parsing_exception");
    } catch (ApiException refusal) {
      assertThat(refusal.status()).isEqualTo(400);
      return null;
    }
  }

  private static @Nullable JsonNode byMapper(byte[] json) {
    try (JsonParser parser = StrictJson.MAPPER.createParser(json)) {
      JsonNode tree = StrictJson.MAPPER.readTree(new SpelledDecimals(parser));
      return tree != null && tree.isObject() ? tree : null;
    } catch (IOException | NumberFormatException _) {
      return null;
    }
  }
}
