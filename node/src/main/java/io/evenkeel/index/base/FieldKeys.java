package io.evenkeel.index.base;

/**
 * Numbers everything in a field that has postings: the terms, then each pair of the commonest
 * terms, then the slots with any value, then those with stacked terms.
 *
 * @param paired how many terms have pairs. Text is numbered from its commonest term down
 */
record FieldKeys(int terms, int paired) {
  /**
   * A phrase that has a rarer word than these is quick to check listing by listing. See
   * journal/phrases.md for the other sizes.
   */
  private static final int MOST_PAIRED = 192;

  /** The pairs of a small base are kept to about one for each listing. */
  static FieldKeys ofText(int terms, int slots) {
    return new FieldKeys(terms, Math.min(terms, Math.min(MOST_PAIRED, (int) Math.sqrt(slots))));
  }

  /** Whether that many paired terms are nearly as many as these, and no more than all the terms. */
  boolean canMakeDoWith(int otherPaired) {
    return 5 * otherPaired >= 4 * paired && otherPaired <= terms;
  }

  int pair(int first, int second) {
    return terms + first * paired + second;
  }

  /** 1 if both tokens are paired terms, and otherwise 0. */
  int arePaired(int first, int second) {
    return ((first - paired) & (second - paired) & ~(first | second)) >>> 31;
  }

  int present() {
    return terms + paired * paired;
  }

  int stacked() {
    return present() + 1;
  }

  int size() {
    return present() + 2;
  }
}
