package io.evenkeel.tools.load;

import io.evenkeel.tools.load.FieldSurvey.Example;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a field's dates could as well be days with a shift's hours: {@code 2026-03-15
 * 06:00:00-11:00} may be six in the morning in Samoa, or from six to eleven.
 */
final class ShiftHours {
  private static final Pattern TWO_TIMES =
      Pattern.compile("[Tt ](\\d\\d?):\\d\\d(?::00)? ?-(\\d\\d):\\d\\d$");

  /** How programs write an instant: RFC 3339, or the start of a day. */
  private static final Pattern INSTANT = Pattern.compile("[Tt]\\d\\d:\\d\\d:\\d\\d-| 00:00:00");

  private static final Pattern ISO_ZONE = Pattern.compile("T.*[-+Z]");
  private static final int LONGEST_SHIFT_HOURS = 16;

  private @Nullable Example first;
  private boolean zoned;

  /** Takes a value that reads as that date. */
  void add(Example value, String iso) {
    if (zoned || !ISO_ZONE.matcher(iso).find()) {
      return;
    }
    Matcher times = TWO_TIMES.matcher(value.text());
    zoned = !times.find();
    if (!zoned && first == null && !INSTANT.matcher(value.text()).find()) {
      int hours = Integer.parseInt(times.group(2)) - Integer.parseInt(times.group(1));
      first = Math.floorMod(hours, 24) <= LONGEST_SHIFT_HOURS ? value : null;
    }
  }

  /** The first value that reads both ways, unless another has what can only be a zone. */
  Optional<Example> ambiguous() {
    return Optional.ofNullable(zoned ? null : first);
  }
}
