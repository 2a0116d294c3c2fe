package io.evenkeel.index.kernel;

/** Says that a search is to be left to Lucene. It never leaves this package. */
final class Declined extends Exception {
  private static final long serialVersionUID = 1;

  Declined(String reason) {
    super(reason, null, false, false);
  }
}
