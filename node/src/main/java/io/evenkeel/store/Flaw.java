package io.evenkeel.store;

/** What is known to be wrong with a copy of a group. One with a flaw is never in sync. */
public enum Flaw {
  NONE,
  /** Some listings could not be read from a damaged store. The others and the log are right. */
  HOLES,
  /** It may lack writes that it had synced, or hold wrong listings. */
  UNTRUSTED
}
