package io.evenkeel;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class FormatVersionsTest {
  private static final Pattern ROW =
      Pattern.compile("\\| (\\d+) \\|.*\\| `([\\w.]+)\\.(\\w+)` \\|");

  @Test
  void theManualNamesTheVersionsThatTheCodeWrites()
      throws IOException, ReflectiveOperationException {
    String page = Files.readString(Path.of("docs/formats.md"));
    List<MatchResult> rows = ROW.matcher(page).results().toList();

    assertThat(rows).isNotEmpty();
    for (MatchResult row : rows) {
      Field constant = Class.forName("io.evenkeel." + row.group(2)).getDeclaredField(row.group(3));
      constant.setAccessible(true);
      assertThat(constant.getInt(null)).as(row.group(2)).isEqualTo(Integer.parseInt(row.group(1)));
    }
  }
}
