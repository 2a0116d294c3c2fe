package io.evenkeel.placement.bank;

import io.evenkeel.schema.WordKeys;

/**
 * The room that a server lends to one leader: for each word, how many writes that gain it and how
 * many that lose it may be logged without asking, and not be counted yet. The arrays must not be
 * changed.
 *
 * @param passedVersion that of a map. A listing that has moved since then must ask
 * @param bySlot the gains in the low half of each byte, and the losses in the high half
 * @param unlistedGains by word space
 */
public record Allowance(long listId, long passedVersion, byte[] bySlot, byte[] unlistedGains) {
  /** So many such writes may be uncounted in all. */
  public static final int MOST = 6;

  static byte of(int gains, int losses) {
    return (byte) (gains | losses << 4);
  }

  /** The slot is -1 for a word that is not listed. */
  public int gains(int slot, long word) {
    return slot < 0 ? unlistedGains[WordKeys.spaceOf(word)] : bySlot[slot] & 0xF;
  }

  public int losses(int slot) {
    return slot < 0 ? MOST : bySlot[slot] >> 4;
  }
}
