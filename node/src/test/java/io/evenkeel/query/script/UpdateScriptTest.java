package io.evenkeel.query.script;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.schema.json.StrictJson;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UpdateScriptTest {
  private static final UpdateScript.Context CONTEXT = new UpdateScript.Context("jobs", "1", 1, 0);

  @ParameterizedTest
  @ValueSource(strings = {"equalsIgnoreCase", "compareTo", "startsWith", "endsWith"})
  void comparingStringsCountsAsWork(String method) {
    String compare = "ctx._source.same = ctx._source.text.%s(ctx._source.text);".formatted(method);
    var script = new UpdateScript(new ScriptText(compare.repeat(20), StrictJson.newObject()));
    var listing = StrictJson.newObject().put("text", "a".repeat(100));

    assertThatThrownBy(() -> script.run(listing, CONTEXT, 1000))
        .hasMessageContaining("at most 1000 characters");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "p.spaces.trim();",
        "x = p.spaces == p.spaces;",
        "p.containsKey(p.spaces);",
        "p.list.remove(0);",
        "x = p.decimal;",
        "p.list.add(Long.MAX_VALUE); p.list.add(0.1); p.list.add(0.2);",
        "p.sigmas.toLowerCase();"
      })
  void everyBuiltInPaysForWhatItWalks(String statement) {
    ObjectNode params = StrictJson.newObject().put("spaces", " ".repeat(100));
    params.put("sigmas", "Σ".repeat(20)).put("decimal", new BigDecimal("0." + "1".repeat(100)));
    IntStream.range(0, 2000).forEach(params.putArray("list")::add);
    String source = "def x; def p = params; def list = p.list;" + statement.repeat(20);
    var script = new UpdateScript(new ScriptText(source.replace("p.list.", "list."), params));

    assertThatThrownBy(() -> script.run(StrictJson.newObject(), CONTEXT, 1000))
        .hasMessageContaining("at most 1000 characters");
  }

  @Test
  void aLongWordOfSigmasIsRefusedBeforeItIsConverted() {
    assertThatThrownBy(() -> result("ctx._source.r = '" + "Σ".repeat(4000) + "'.toLowerCase()"))
        .hasMessageContaining("characters and elements");
  }

  @Test
  void caseChangesAsInJava() {
    String[] letters = "Σ Σ Α σ ß İ I a 1 . ' \u0301 \uD801\uDC00 \uD801\uDC28 ŉ".split(" ", -1);
    var random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      var text = new StringBuilder();
      int first = 2 * random.nextInt(2);
      for (int i = random.nextInt(200); i > 0; i--) {
        text.append(letters[random.nextInt(first, letters.length)]);
        text.append(random.nextInt(9) == 0 ? " \n\t".charAt(random.nextInt(3)) : "");
      }
      String given = text.toString();
      var frame = new Frame(0, DocValues.NONE, UpdateScript.MOST_WORK);

      assertThat(LetterCase.lower(given, frame)).isEqualTo(given.toLowerCase(Locale.ROOT));
      assertThat(LetterCase.upper(given, frame)).isEqualTo(given.toUpperCase(Locale.ROOT));
    }
  }

  @Test
  void anyFailureIsTheScriptsOwnAndShowsNoValue() {
    assertThatThrownBy(() -> result("ctx._source.r = Instant.parse('" + Instant.MAX + "')"))
        .isInstanceOf(ScriptException.class)
        .hasMessage("the script has failed with a [DateTimeException]");
  }

  /** Each result is that of OpenSearch 3.5. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '"',
      textBlock =
          """
          s.r = ZonedDateTime.parse(s.posted) => 2026-03-01T10:00:00.123456+02:00
          s.r = Instant.ofEpochMilli(0) => 1970-01-01T00:00:00.000Z
          s.r = ZonedDateTime.parse(s.posted); s.r = s.r.year => 2026
          s.r = [ZonedDateTime.parse(s.posted)].contains(ZonedDateTime.parse(s.posted)) => true
          s.r = s.pay.empty => false
          s.r = s.none.empty => true
          s.r = s.posted.equalsIgnoreCase(s.missing) => false
          s.remove('ref'); s.r = s.containsKey('ref') => false
          s.r = s.put('ref', 1) => 12345678901234567890
          """)
  void itGivesWhatPainlessGives(String source, String expected) {
    assertThat(result("def s = ctx._source; " + source)).isEqualTo(expected);
  }

  private static String result(String source) {
    ObjectNode listing =
        StrictJson.stored(
            """
            {"posted":"2026-03-01T10:00:00.123456+02:00","pay":{"min":1},"none":{},
             "ref":12345678901234567890}
            """);
    var script = new UpdateScript(new ScriptText(source, StrictJson.newObject()));
    return script.run(listing, CONTEXT, UpdateScript.MOST_WORK).source().path("r").asText();
  }
}
