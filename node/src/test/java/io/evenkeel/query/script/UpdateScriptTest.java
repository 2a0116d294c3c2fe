package io.evenkeel.query.script;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.schema.json.StrictJson;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpdateScriptTest {
  @ParameterizedTest
  @ValueSource(strings = {"equalsIgnoreCase", "compareTo", "startsWith", "endsWith"})
  void comparingStringsCountsAsWork(String method) {
    String compare = "ctx._source.same = ctx._source.text.%s(ctx._source.text);".formatted(method);
    var script = new UpdateScript(new ScriptText(compare.repeat(20), StrictJson.newObject()));
    var listing = StrictJson.newObject().put("text", "a".repeat(100));

    assertThatThrownBy(() -> script.run(listing, new UpdateScript.Context("jobs", "1", 1, 0), 1000))
        .hasMessageContaining("at most 1000 characters");
  }
}
