package io.evenkeel.placement.bank;

import io.evenkeel.placement.steering.SteeredWords;

/**
 * A <b>need</b> is one thing that a server can be short of, as one number: room under a word's cap,
 * which is the word's key, or credit for it, which is the key's complement.
 */
public final class Needs {
  /** What every claim lacks while a server has no terms or no counts, or does not answer. */
  public static final long ANY = SteeredWords.EVERY_LISTING;

  private Needs() {}

  public static long toLose(long word) {
    return ~word;
  }

  static boolean isCredit(long need) {
    return need < 0 && need != ANY;
  }

  public static long wordOf(long need) {
    return isCredit(need) ? ~need : need;
  }
}
