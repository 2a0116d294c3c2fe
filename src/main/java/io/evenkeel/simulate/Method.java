package io.evenkeel.simulate;

import io.evenkeel.placement.rule.Gate.Mode;
import java.util.Locale;

/** A way of placing listings: the product's, hashing, or the product's with parts left out. */
enum Method {
  EVENKEEL("Evenkeel", Mode.GUARDED, true),
  HASHING("Hashing", Mode.BLIND, false),
  /** With no weight on a chooser's own choices, it makes no difference who chooses. */
  ROUTERS_CHOOSE("Routers choose", Mode.BLIND, false),
  FIXED_LIST("Fixed word list", Mode.OPEN, true),
  NO_WAITS("No waits", Mode.OPEN, true),
  NO_MOVES("No moves", Mode.OPEN, false),
  WHOLE_SHARES("Whole shares", Mode.OPEN, false);

  final String label;
  final Mode mode;

  /** Whether listings move for balance, besides off a leaving server. */
  final boolean levels;

  Method(String label, Mode mode, boolean levels) {
    this.label = label;
    this.mode = mode;
    this.levels = levels;
  }

  /** The name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
