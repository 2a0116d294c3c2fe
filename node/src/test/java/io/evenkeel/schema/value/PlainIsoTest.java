package io.evenkeel.schema.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PlainIsoTest {
  @Test
  void theShortCutReadsWhatTheGeneralParserReads() {
    var random = new Random(1);
    for (int i = 0; i < 5000; i++) {
      DateSpelling iso = CalendarSpelling.iso(i % 2 == 0);
      long millis = random.nextLong(-70_000_000_000_000L, 260_000_000_000_000L);
      var text =
          new StringBuilder(
              Instant.ofEpochMilli(random.nextBoolean() ? millis : millis / 1000 * 1000)
                  .toString());
      text.setLength(List.of(text.length(), text.length() - 1, 10).get(random.nextInt(3)));
      if (random.nextBoolean()) {
        text.setCharAt(random.nextInt(text.length()), "012469-+TZ.٣".charAt(random.nextInt(12)));
      }
      boolean roundUp = random.nextBoolean();

      assertThat(read(new PlainIso(iso), text.toString(), roundUp))
          .as("%s, rounding up: %s", text, roundUp)
          .isEqualTo(read(iso, text.toString(), roundUp));
    }
  }

  private static Long read(DateSpelling spelling, String text, boolean roundUp) {
    try {
      return spelling.parse(text, ZoneId.of("Asia/Tokyo"), roundUp);
    } catch (DateTimeException _) {
      return null;
    }
  }
}
