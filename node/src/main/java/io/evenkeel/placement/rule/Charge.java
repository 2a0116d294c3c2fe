package io.evenkeel.placement.rule;

import org.jspecify.annotations.Nullable;

/** One change to one server that a leader has decided, and that no report includes yet. */
public final class Charge {
  final int group;
  final int server;
  final WordChange change;

  /** How much of the group a report must include, or null until the change is logged. */
  Report.@Nullable Progress at;

  Charge(int group, int server, WordChange change) {
    this.group = group;
    this.server = server;
    this.change = change;
  }
}
