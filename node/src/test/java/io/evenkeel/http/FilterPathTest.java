package io.evenkeel.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FilterPathTest {
  @Test
  void anEscapedDotIsPartOfAName() throws IOException {
    var text = new StringWriter();
    try (JsonGenerator json =
        FilterPath.of(List.of("a\\.1.b")).wrap(Json.MAPPER.createGenerator(text))) {
      Json.MAPPER.writeValue(json, Map.of("a.1", Map.of("b", 1, "c", 2)));
    }

    assertThat(text).hasToString("{\"a.1\":{\"b\":1}}");
  }
}
