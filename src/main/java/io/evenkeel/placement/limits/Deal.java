package io.evenkeel.placement.limits;

import java.util.List;

/**
 * What a census allows every server. The arrays are by slot, and must not be changed.
 *
 * @param round that of the stakes which it adds to
 * @param caps the most that a server may have
 * @param unlistedCaps the same for the words that have no slot, by word space
 * @param grants how much more credit all servers together get, or {@link #FREE}
 * @param allowances how much they may keep in all. Whoever has more than its part gives that up
 * @param closed the untracked words that are over their caps, as they can be after a failure. No
 *     write may add one, since that could make it tracked before moves have levelled it
 * @param starved the servers that lacked credit, in the order in which they share a small one
 * @param losers how many claims wanted to take words away, on all those servers
 * @param absent the servers whose stakes did not reach the census. The means are not over them, so
 *     none may take the deal
 */
public record Deal(
    Round round,
    int[] caps,
    int[] unlistedCaps,
    int[] grants,
    int[] allowances,
    List<Long> closed,
    List<Integer> starved,
    int servers,
    long losers,
    List<Integer> absent) {
  /**
   * The highest cap, as a multiple of the mean. The hundredth up to the promise is for whoever
   * audits it, and cannot count all servers at one instant.
   */
  public static final double LIMIT = 1.29;

  /** More than can be used between two deals. */
  static final int FREE = 1 << 30;

  /** A server that had no deletes is still dealt credit as if it had so many. */
  private static final int USUAL_LOSERS = 4;

  /** The cap of a word whose mean is sure to stay at least that. */
  public static int capAt(double mean) {
    return (int) (LIMIT * mean);
  }

  /**
   * A server's credit for a word after this deal.
   *
   * @param place the server's in {@link #starved}, or -1
   */
  int creditAfter(int slot, int before, long ownLosers, int place) {
    if (grants[slot] == FREE) {
      return FREE;
    }
    int allowed = partOf(allowances[slot], ownLosers, place);
    return Math.min(before + partOf(grants[slot], ownLosers, place), allowed);
  }

  /**
   * One server's part of some credit. Each gets one listing if all can, and the rest goes where the
   * deletes are. Less than that goes to the servers that asked, in one order for all words, since a
   * delete needs credit for all of its words on one server.
   */
  private int partOf(int all, long ownLosers, int place) {
    if (all < servers) {
      return place < 0 ? 0 : (all + starved.size() - 1 - place) / starved.size();
    }
    long weight = ownLosers + USUAL_LOSERS;
    return 1 + (int) ((all - servers) * weight / (losers + (long) USUAL_LOSERS * servers));
  }
}
