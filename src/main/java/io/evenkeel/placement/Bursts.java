package io.evenkeel.placement;

/**
 * Tells the words that a leader keeps meeting from those that it has met by chance. Only for the
 * former are other leaders likely to be making the same choice at the same time. To weight the rest
 * too would only add noise to their loads.
 */
final class Bursts {
  private static final int BURSTING_FROM = 3;

  private int[] uses = new int[1];

  boolean isBursting(int slot) {
    return uses[slot] >= BURSTING_FROM;
  }

  void note(int[] slots) {
    for (int slot : slots) {
      uses[slot]++;
    }
  }

  /** Halves the past. It is called about once for each round of reports. */
  void fade() {
    for (int slot = 0; slot < uses.length; slot++) {
      uses[slot] >>= 1;
    }
  }

  /** Follows a change of list, given each new slot's old one, or -1. */
  void relist(int[] oldSlots) {
    int[] before = uses;
    uses = new int[oldSlots.length];
    for (int slot = 0; slot < uses.length; slot++) {
      uses[slot] = oldSlots[slot] < 0 ? 0 : before[oldSlots[slot]];
    }
  }
}
