package io.evenkeel.tools.demo;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.Launcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class DemoIT {
  @Test
  void showsHitsCheckedAnswersAndBetterBalanceThanHashing() {
    String page = Launcher.succeed("demo", "--servers", 3, "--listings", 2_400, "--seconds", 2);

    assertThat(page)
        .contains("Registered Nurse")
        .containsPattern("([1-9]\\d*) of \\1 complete and correct");
    assertThat(worstRatio(page, "Evenkeel, as counted"))
        .isLessThanOrEqualTo(1.3)
        .isLessThan(worstRatio(page, "plain hashing, computed"));
  }

  private static double worstRatio(String page, String row) {
    var ratios = Pattern.compile(row + " +[\\d.]+x +([\\d.]+)x").matcher(page);
    assertThat(ratios.find()).as(page).isTrue();
    return Double.parseDouble(ratios.group(1));
  }
}
