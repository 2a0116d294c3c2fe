package io.evenkeel.index.base;

/**
 * Numbers everything in a field that has postings: the terms, then each pair of the commonest
 * terms, then the slots with any value, then those with stacked terms.
 *
 * @param paired how many terms have pairs. Text is numbered from its commonest term down
 */
record Keys(int terms, int paired) {
  /**
   * A phrase that has a rarer word than these is quick to check listing by listing. See
   * journal/phrases.md for the other sizes.
   */
  private static final int MOST_PAIRED = Integer.getInteger("evenkeel.pairedTerms", 192);

  /** The pairs of a small base are kept to about one for each listing. */
  static Keys ofText(int terms, int slots) {
    return new Keys(terms, Math.min(terms, Math.min(MOST_PAIRED, (int) Math.sqrt(slots))));
  }

  int pair(int first, int second) {
    return terms + first * paired + second;
  }

  /** The pair's key if both are paired terms, and otherwise {@link #spare}. It has no branch. */
  int pairOrSpare(int first, int second) {
    int isPair = ((first - paired) & (second - paired) & ~(first | second)) >> 31;
    return (pair(first, second) & isPair) | (spare() & ~isPair);
  }

  int present() {
    return terms + paired * paired;
  }

  int stacked() {
    return present() + 1;
  }

  /** One past the last key. */
  int spare() {
    return present() + 2;
  }
}
