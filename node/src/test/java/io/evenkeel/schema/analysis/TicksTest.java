package io.evenkeel.schema.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.junit.jupiter.api.Test;

class TicksTest {
  private static final List<String> PARTS =
      List.of(
          "a", "a", "b", "1", ".", "(", "(", ")", ")", "|", "?", "*", "+", "{", "}", "{2}", "{0,2}",
          "[", "]", "^", "$", "-", "&&", "\\", "\\Q", "\\E", "\\c", "\\b", "\\1", "\\w", "\\p{L}",
          "\\pL", "\\x{61}", "\\x6", "\\R", "\\G", "(?:", "(?=", "(?!", "(?<=", "(?<!", "(?>",
          "(?<n>", "\\k<n>", "(?i)", "(?x)", "(?x:", "(?-x)", "(?d)", " ", "#", "\n", "\r", "😀");
  private static final List<String> STARTS =
      List.of("", "", "", "(?x)", "(?x)", ".*", "(.*)", "(?s).+");
  private static final List<String> TEXTS =
      List.of("", "aab1 ab", "a(b)|?*+{2}[]^$-&\\#\n\r 😀A", "aaaa11bb");

  @Test
  void ticksChangeNoMatch() {
    var random = new Random(1);
    int valid = 0;
    while (valid < Integer.getInteger("patterns", 100_000)) {
      var source = new StringBuilder(STARTS.get(random.nextInt(STARTS.size())));
      random.ints(1 + random.nextInt(8), 0, PARTS.size()).forEach(i -> source.append(PARTS.get(i)));
      Pattern plain;
      try {
        plain = Pattern.compile(source.toString());
      } catch (PatternSyntaxException _) {
        continue;
      }
      valid++;
      var metered = new MeteredPattern(source.toString());
      for (String text : TEXTS) {
        assertThat(spans(metered.matcher(Budget.current(), text)))
            .as("%s in %s", source, text)
            .isEqualTo(spans(plain.matcher(text)))
            .isEqualTo(spans(metered.pattern().matcher(text)));
      }
    }
  }

  private static String spans(Matcher matcher) {
    var spans = new StringBuilder();
    while (matcher.find()) {
      for (int group = 0; group <= matcher.groupCount(); group++) {
        spans.append(matcher.start(group)).append('-').append(matcher.end(group)).append(' ');
      }
    }
    return spans.toString();
  }
}
