package io.evenkeel.placement.steering;

/**
 * What the steward orders for a word that holds up writes or is over its limit. The bank and the
 * moves both obey it.
 *
 * @param full a server with this many passes listings to any member with fewer, whatever that costs
 *     other words within their caps. It is {@link #NOBODY} while no such move is called for
 * @param cap the most that a server may have
 * @param excused whether that cap is above the word's limit, since moves cannot keep it within that
 */
public record Aim(int full, int cap, boolean excused) {
  public static final int NOBODY = Integer.MAX_VALUE;

  public boolean forcesMoves() {
    return full != NOBODY;
  }
}
