package io.evenkeel.schema.json;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class GlobTest {
  private final Random random = new Random(1);

  @Test
  void itAgreesWithARegularExpression() {
    for (int round = 0; round < 100_000; round++) {
      var glob = new Glob(text("ab.*", 6));
      String path = text("ab.", 9);
      String regex = glob.pattern().replace(".", "\\.").replace("*", ".*");

      assertThat(glob.matches(path)).as("%s matches %s", glob, path).isEqualTo(path.matches(regex));
      assertThat(glob.covers(path))
          .as("%s covers %s", glob, path)
          .isEqualTo(path.matches(regex + "(\\..*)?"));
    }
  }

  /** One pass takes milliseconds, and a pass for each dot would take hours. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aNameIsReadOnceHoweverManyDotsItHas() {
    assertThat(new Glob("*b*c").covers("a.".repeat(5_000_000))).isFalse();
  }

  private String text(String signs, int longest) {
    return random
        .ints(random.nextInt(longest), 0, signs.length())
        .mapToObj(at -> signs.substring(at, at + 1))
        .collect(joining());
  }
}
