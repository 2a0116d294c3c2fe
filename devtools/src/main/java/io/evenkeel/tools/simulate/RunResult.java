package io.evenkeel.tools.simulate;

import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * One method's run of one scenario.
 *
 * @param ratios the worst tracked word's busiest server over its mean, second by second
 * @param filling the seconds in which a server was filling, so that the cluster was not green
 * @param tracked the number of tracked words at the end
 */
record RunResult(
    String method,
    List<Double> ratios,
    Set<Integer> filling,
    int tracked,
    long moved,
    String note) {

  static final double PROMISE = 1.3;

  static final String TABLE_HEAD =
      """
      | Scenario | Method | Peak | End | Seconds above 1.3x | While filling | Of | Tracked | Moved | Note |
      |---|---|---|---|---|---|---|---|---|---|""";

  double peak() {
    return ratios.stream().mapToDouble(Double::doubleValue).max().orElse(0);
  }

  long secondsAbovePromise() {
    return ratios.stream().filter(ratio -> ratio > PROMISE).count();
  }

  String tableRow(String scenario) {
    return String.format(
        Locale.ROOT,
        "| %s | %s | %.3f | %.3f | %,d | %,d | %,d | %,d | %,d | %s |",
        scenario,
        method,
        peak(),
        ratios.getLast(),
        secondsAbovePromise(),
        filling.stream().filter(second -> ratios.get(second) > PROMISE).count(),
        ratios.size(),
        tracked,
        moved,
        note);
  }
}
