package io.evenkeel.schema.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

class DateFormatTest {
  private static String read(String format, String text, boolean roundUp) {
    try {
      return String.valueOf(DateFormat.of(format).parse(text, ZoneOffset.UTC, roundUp));
    } catch (IllegalArgumentException _) {
      return "-";
    }
  }

  @ParameterizedTest
  @CsvFileSource(resources = "dates.tsv", delimiter = '\t')
  void aDateSpansWhatItDoesInOpenSearch(String format, String text, String first, String last) {
    assertThat(read(format, text, false)).isEqualTo(first);
    assertThat(read(format, text, true)).isEqualTo(last);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          yyyy-MM-dd HH:mm:ss z        | 2026-07-05 12:00:00 BST              | 2026-07-05T11:00:00Z
          yyyy-MM-dd HH:mm:ss z        | 2026-01-05 12:00:00 bst              | 2026-01-05T11:00:00Z
          yyyy-MM-dd HH:mm z           | 2026-07-05 12:00 CST                 | 2026-07-05T18:00:00Z
          yyyy-MM-dd HH:mm zzzz        | 2026-07-05 12:00 British Summer Time | 2026-07-05T11:00:00Z
          yyyy-MM-dd HH:mm z           | 2026-07-05 12:00 Europe/Istanbul     | 2026-07-05T09:00:00Z
          yyyy-MM-dd HH:mmXXX VV       | 2026-10-25 01:30Z Europe/London      | 2026-10-25T01:30:00Z
          rfc3339_lenient              | 2027-03-01 10:11:12z                 | 2027-03-01T10:11:12Z
          """)
  void aZoneMeansItsOffset(String format, String text, Instant expected) {
    assertThat(DateFormat.of(format).parse(text)).isEqualTo(expected.toEpochMilli());
  }

  @Test
  void everyZoneNameGivesBackTheInstantOrIsRefused() {
    // These follow North America's or Europe's clocks, wherever else they are used.
    var namesakes = Pattern.compile("CST|CDT|PST|EST|[CE]ET|GMT");

    for (String pattern : List.of("yyyy-MM-dd HH:mm z", "yyyy-MM-dd HH:mm zzzz")) {
      for (String zone : ZoneId.getAvailableZoneIds()) {
        for (String day : List.of("2026-01-15T12:00:00Z", "2026-07-15T12:00:00Z")) {
          long millis = Instant.parse(day).toEpochMilli();
          String text = DateFormat.of(pattern).print(millis, ZoneId.of(zone));
          String name = text.substring("yyyy-MM-dd HH:mm ".length());
          if (!namesakes.matcher(name).matches()) {

            assertThat(read(pattern, text, false))
                .as("%s in %s", text, zone)
                .isEqualTo(name.equals("IST") ? "-" : String.valueOf(millis));
          }
        }
      }
    }
  }
}
