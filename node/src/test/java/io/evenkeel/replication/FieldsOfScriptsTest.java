package io.evenkeel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.query.script.ScriptText;
import io.evenkeel.query.script.UpdateScript;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.wire.Hashes;
import java.util.List;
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
    return Fields.of(
        script.run(listing, context, 1000).touched(), script.onlyAdds(), Hashes.of(source));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ctx._source.a++   | ctx._source.a -= params.by     | true
          ctx._source.a *= 2 | ctx._source.a *= 2            | true
          ctx._source.a = 0 | ctx._source.b = 0              | true
          ctx._source.a++   | ctx._source.a *= 2             | false
          ctx._source.a++   | ctx._source.a = params.text    | false
          ctx._source.a++   | ctx._source.b += ctx._source.a | false
          ctx._source.a = 0 | def s = ctx._source; s.a = 1   | false
          ctx._source.a = 0 | ctx._source = [:]              | false
          ctx._source.a = 0 | ctx._source.b = ctx._version   | false
          """)
  void scriptsCommuteOnlyIfTheirOrderCannotMatter(String one, String other, boolean commute) {
    assertThat(of(one).commutesWith(of(other))).isEqualTo(commute);
    assertThat(of(other).commutesWith(of(one))).isEqualTo(commute);
  }

  @Test
  void aScriptDoesNotCommuteWithAnUpdateWithinAnObjectThatItTouches() {
    Fields update = Fields.of(List.of("o.n"), false, null);

    assertThat(of("ctx._source.o.n++").commutesWith(update)).isFalse();
    assertThat(update.commutesWith(of("ctx._source.o.n++"))).isFalse();
    assertThat(update.commutesWith(of("ctx._source.a++"))).isTrue();
  }

  @Test
  void anIncrementDoesNotMakeTheLeaderForgetAnEarlierAssignment() {
    assertThat(of("ctx._source.a++").standsFor(of("ctx._source.a = 0"))).isFalse();
    assertThat(of("ctx._source.a = 0").standsFor(of("ctx._source.a++"))).isFalse();
    assertThat(of("ctx._source.a++").standsFor(of("ctx._source.a--"))).isTrue();
  }
}
