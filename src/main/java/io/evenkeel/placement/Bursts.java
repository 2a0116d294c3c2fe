package io.evenkeel.placement;

/**
 * Tells the words that a leader keeps meeting from those that it has met by chance. Only for the
 * former are other leaders likely to be making the same choice at the same time. To weight the rest
 * too would only add noise to their loads.
 */
final class Bursts {
  private static final int BURSTING_FROM = 3;

  private static final float RARE_SHARE = 0.05f;
  private static final float BEYOND_CHANCE = 4;
  private static final int LEAST_RECURRING = 8;

  private int[] uses = new int[1];

  boolean isBursting(int slot) {
    return uses[slot] >= BURSTING_FROM;
  }

  /** Whether the leader has lately met most of a listing's rare words far more than by chance. */
  boolean isNearCopy(int[] slots, float[] means) {
    float total = means[SteeredWords.TOTAL];
    int rare = 0;
    int recurring = 0;
    for (int slot : slots) {
      if (means[slot] < RARE_SHARE * total) {
        rare++;
        recurring += uses[slot] * total > BEYOND_CHANCE * means[slot] * uses[SteeredWords.TOTAL] ? 1 : 0;
      }
    }
    return recurring >= LEAST_RECURRING && 2 * recurring > rare;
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
