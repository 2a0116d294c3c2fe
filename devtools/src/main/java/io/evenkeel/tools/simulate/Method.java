package io.evenkeel.tools.simulate;

import java.util.Locale;

/** A way of placing listings: the product's, hashing, or the product's with parts left out. */
enum Method {
  EVENKEEL("Evenkeel", true),
  HASHING("Hashing", false),
  /** With no weight on a chooser's own choices, it makes no difference who chooses. */
  ROUTERS_CHOOSE("Routers choose", false),
  FIXED_LIST("Fixed word list", true),
  NO_WAITS("No waits", true),
  NO_MOVES("No moves", false),
  WHOLE_SHARES("Whole shares", false);

  final String label;

  /** Whether listings move for balance, besides off a leaving server. */
  final boolean levels;

  Method(String label, boolean levels) {
    this.label = label;
    this.levels = levels;
  }

  /** The name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
