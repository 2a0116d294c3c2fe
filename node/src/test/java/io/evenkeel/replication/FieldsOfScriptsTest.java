package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.query.script.ScriptText;
import io.evenkeel.query.script.UpdateScript;
import io.evenkeel.schema.json.StrictJson;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which late scripts a leader may still apply. */
class FieldsOfScriptsTest {
  private static Fields of(String source) {
    var script =
        new UpdateScript(new ScriptText(source, StrictJson.stored("{\"by\": 2, \"text\": \"a\"}")));
    var listing = StrictJson.stored("{\"a\": 1, \"b\": 2, \"o\": {\"n\": 3}}");
    var context = new UpdateScript.Context("jobs", "1", 1, 0);
    return Fields.touched(script.run(listing, context, 1000).touched(), script.family());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ctx._source.a++               | ctx._source.a -= params.by    | false
          ctx._source.a *= 2            | ctx._source.a *= 2            | false
          ctx._source.a = 0             | ctx._source.b = 0             | false
          ctx._source.a++               | ctx._source.a *= 2            | true
          ctx._source.a++               | ctx._source.a = params.text   | true
          ctx._source.a++               | ctx._source.b += ctx._source.a | true
          ctx._source.a = 0             | def s = ctx._source; s.a = 1  | true
          ctx._source.a = 0             | ctx._source = [:]             | true
          ctx._source.a = 0             | ctx._source.b = ctx._version  | true
          """)
  void scriptsOverlapIfTheirOrderCanMatter(String one, String other, boolean overlap) {
    assertThat(of(one).overlap(of(other))).isEqualTo(overlap);
    assertThat(of(other).overlap(of(one))).isEqualTo(overlap);
  }

  @Test
  void aScriptOverlapsAnUpdateWithinAnObjectThatItTouches() {
    Fields update = Fields.of(StrictJson.stored("{\"o\": {\"n\": 0}}"));

    assertThat(of("ctx._source.o.n++").overlap(update)).isTrue();
    assertThat(update.overlap(of("ctx._source.o.n++"))).isTrue();
    assertThat(update.overlap(of("ctx._source.a++"))).isFalse();
  }

  @Test
  void anIncrementDoesNotMakeTheLeaderForgetAnEarlierAssignment() {
    assertThat(of("ctx._source.a++").includes(of("ctx._source.a = 0"))).isFalse();
    assertThat(of("ctx._source.a = 0").includes(of("ctx._source.a++"))).isFalse();
    assertThat(of("ctx._source.a++").includes(of("ctx._source.a--"))).isTrue();
  }
}
