package io.evenkeel.simulate;

import io.evenkeel.placement.Rule;

/** A way of placing listings: the product's, hashing, or the product's with one part left out. */
enum Method {
  EVENKEEL("Evenkeel"),
  HASHING("Hashing"),

  /** With no weight on a chooser's own choices, it makes no difference who chooses. */
  ROUTERS_CHOOSE("Routers choose"),

  FIXED_LIST("Fixed word list"),
  NO_MOVES("No moves"),
  WHOLE_SHARES("Whole shares");

  final String label;

  Method(String label) {
    this.label = label;
  }

  /** The given rule, less what this method leaves out. */
  Rule applyTo(Rule rule) {
    return switch (this) {
      case EVENKEEL -> rule;
      case FIXED_LIST -> rule.withoutWaits();
      case ROUTERS_CHOOSE -> rule.withHerdingWeight(0).withoutLevelling();
      case HASHING, NO_MOVES, WHOLE_SHARES -> rule.withoutLevelling();
    };
  }
}
