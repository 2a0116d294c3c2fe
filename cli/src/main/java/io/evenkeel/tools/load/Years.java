package io.evenkeel.tools.load;

import io.evenkeel.tools.load.FieldSurvey.Example;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Whether a field's dates are of the Gregorian calendar. March 2026 is in 2569 in Thailand, 2082 in
 * Nepal, 1404 in Iran and 1447 in Saudi Arabia, and such dates are spelled like any other.
 */
final class Years {
  private static final int FIRST_LIKELY = 1800;
  private static final int LAST_LIKELY = 2069;

  /** How programs write "never" and "no date". These say nothing of the calendar. */
  private static final Pattern NEVER =
      Pattern.compile(
          "9999|2079-06-06|(0001|1753|4712|20[7-9][05]|\\d\\d(00|01|99))-(01-01|12-3[01])");

  private long likely;
  private long unlikely;
  private @Nullable Example firstUnlikely;

  /** Takes a value that reads as that date. */
  void add(Example value, String iso) {
    int year = Integer.parseInt(iso, 0, iso.indexOf('-', 1), 10);
    if (FIRST_LIKELY <= year && year <= LAST_LIKELY) {
      likely++;
    } else if (!NEVER.matcher(iso).lookingAt() && unlikely++ == 0) {
      firstUnlikely = value;
    }
  }

  Optional<Example> unlikely() {
    return Optional.ofNullable(firstUnlikely);
  }

  /** The first unlikely date, if there are too many to be slips of the pen. */
  Optional<Example> ofAnotherCalendar() {
    return unlikely().filter(_ -> FieldPlan.DECIDED_BY_ONE * unlikely > likely);
  }
}
