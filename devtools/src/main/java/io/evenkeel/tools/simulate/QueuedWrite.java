package io.evenkeel.tools.simulate;

/** A write in its group's queue. It picks its listing when it is first tried. */
final class QueuedWrite {
  enum Verb {
    ADD,
    EDIT,
    DELETE
  }

  final Verb verb;
  final TickWrites traffic;

  /** Whether it is one of the traffic's share that has its kind. */
  final boolean special;

  int at = -1;

  /** When it first found no room, or -1. */
  long refusedAtNanos = -1;

  QueuedWrite(Verb verb, TickWrites traffic, boolean special) {
    this.verb = verb;
    this.traffic = traffic;
    this.special = special;
  }
}
