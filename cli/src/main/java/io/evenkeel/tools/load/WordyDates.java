package io.evenkeel.tools.load;

import io.evenkeel.runtime.ZoneNames;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Dates with the words that feeds and programs add: weekdays, ordinals and the names of zones. They
 * are rewritten to a plain spelling, which is then read.
 */
final class WordyDates {
  private static final String TIME = "\\d\\d?:\\d\\d(?::\\d\\d(?:\\.\\d+)?)?(?: [ap]m)?";

  /** With a colon, or west of every inhabited zone, it could be the end of a shift. */
  private static final String OFFSET = "(?!-1[2-8])[-+]\\d{4}";

  private static final List<Rewrite> REWRITES =
      List.of(
          new Rewrite("\\h+", " "),
          new Rewrite(
              "^(?:mon|tues?|wed(?:nes)?|thu(?:rs?)?|fri|sat(?:ur)?|sun)(?:day)?\\.?,? ", ""),
          new Rewrite("(?<=\\d)(?:st|nd|rd|th)\\b(?: of)?", ""),
          new Rewrite("\\b(?:(sep)t\\b\\.?|([a-z]{3})\\.)", "$1$2"),
          new Rewrite("(?<=[a-z]), (?=\\d{4})|(?:,|,? at) (?=\\d\\d?:)", " "),
          new Rewrite("(?<=:\\d\\d) ?([ap])\\.?m\\b\\.?", " $1m"),
          // JavaScript, mail and Java name the zone after its offset.
          new Rewrite("(" + OFFSET + "|(?:GMT|UTC)[-+\\d:]*)(?: \\(.*\\)| [a-z]{3,5})$", "$1"),
          new Rewrite("(?<=[-+]\\d\\d:\\d\\d|Z)\\[[\\w/+-]+]$", ""),
          // The year comes last in Unix's date and in Java's.
          new Rewrite("^([a-z]{3} \\d\\d?) (" + TIME + ".*) (\\d{4})$", "$1 $3 $2"));

  private static final Pattern ZONED =
      Pattern.compile("(?i)(.*" + TIME + ") \\(?([a-z].*?|" + OFFSET + ")\\)?");

  private static final Pattern FROM_GREENWICH =
      Pattern.compile("(?i)(?:GMT|UTC) ?([-+])(\\d\\d?)(?::?(\\d\\d))?");

  /** The names that mean a region, and that {@link ZoneId} does not know. */
  private static final Map<String, String> REGIONS =
      Map.of(
          "ET",
          "America/New_York",
          "EST",
          "America/New_York",
          "EDT",
          "America/New_York",
          "CT",
          "America/Chicago",
          "PT",
          "America/Los_Angeles",
          "UT",
          "UTC");

  private record Rewrite(Pattern from, String to) {
    Rewrite(String from, String to) {
      this(Pattern.compile(from, Pattern.CASE_INSENSITIVE), to);
    }
  }

  private WordyDates() {}

  /** Returns the date in ISO 8601, given what reads a plain spelling so. */
  static Optional<String> toIso(String text, Function<String, Optional<String>> plain) {
    String bare = text;
    for (Rewrite rewrite : REWRITES) {
      bare = rewrite.from().matcher(bare).replaceAll(rewrite.to());
    }
    Matcher zoned = ZONED.matcher(bare);
    return plain
        .apply(bare)
        .or(
            () ->
                zoned.matches()
                    ? plain.apply(zoned.group(1)).flatMap(local -> inZone(local, zoned.group(2)))
                    : Optional.empty());
  }

  /** There is none if the name is no zone's, or that of several, as IST is. */
  private static Optional<String> inZone(String local, String name) {
    String known = name.contains("/") ? name : name.toUpperCase(Locale.ROOT);
    try {
      ZonedDateTime time = LocalDateTime.parse(local).atZone(zone(known));
      // Of an hour that comes twice, the second is in standard time.
      boolean standard = known.matches("EST|[CEW]ET");
      return Optional.of(
          DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
              standard ? time.withLaterOffsetAtOverlap() : time));
    } catch (DateTimeException _) {
      return Optional.empty();
    }
  }

  private static ZoneId zone(String name) {
    Matcher offset = FROM_GREENWICH.matcher(name);
    if (offset.matches()) {
      String minutes = offset.group(3) == null ? "00" : offset.group(3);
      return ZoneOffset.of(
          "%s%02d%s".formatted(offset.group(1), Integer.parseInt(offset.group(2)), minutes));
    }
    return ZoneId.of(Objects.requireNonNullElse(ZoneNames.asOffsets(name), ""), REGIONS);
  }
}
