package io.evenkeel.placement.bank;

/** The columns of a statement: what a server, or all under a branch, say of one word. */
final class Figures {
  /** All that they have paid in. Less all that they were granted, it is their part of the bank. */
  static final int PAID = 0;

  /**
   * All the credit that they have asked for, so that a wish which crosses its grant counts once.
   */
  static final int ASKED = 1;

  /** Roughly the sum of their counts. No promise rests on it. */
  static final int SUM = 2;

  /** Roughly the most that one has or has granted. It is never too low if that is over the cap. */
  static final int MOST = 3;

  /** {@link #CAPPED} and {@link #STARVED}, as bits. */
  static final int SHORT = 4;

  static final int WIDTH = 5;

  /** The cap has just stopped a claim. */
  static final int CAPPED = 1;

  /** A lack of credit has. */
  static final int STARVED = 2;

  private Figures() {}
}
