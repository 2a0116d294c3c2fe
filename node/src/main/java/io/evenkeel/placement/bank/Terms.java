package io.evenkeel.placement.bank;

/** The columns of a bulletin: what the root says of one word. */
final class Terms {
  /** It is 0 while the word is not listed. */
  static final int CAP = 0;

  /**
   * The credit that each server should keep. It pays in what is over, and asks for what is short.
   */
  static final int KEEP = 1;

  /** The mean, in parts of a listing. */
  static final int MEAN = 2;

  /** {@link #EXACT} and {@link #CLOSED}, as bits. */
  static final int MARKS = 3;

  static final int WIDTH = 4;

  static final float PARTS = 8;

  /** What is kept of a word whose cap needs no bank. */
  static final int ALL = 1 << 20;

  /** The word is short of room somewhere, so every change is to be reported. */
  static final int EXACT = 1;

  /**
   * The word is untracked and over its cap, as it can be after a failure. No write may add it,
   * since that could make it tracked before moves have levelled it.
   */
  static final int CLOSED = 2;

  private Terms() {}
}
