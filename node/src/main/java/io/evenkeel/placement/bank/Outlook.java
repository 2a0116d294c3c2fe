package io.evenkeel.placement.bank;

import io.evenkeel.wire.Since;
import java.time.Duration;
import java.util.Objects;

/**
 * What the root says to all, besides the terms of each word.
 *
 * @param version that of the terms, or 0 until the term has any
 * @param settledBy a map version. The bank has debited every listing that had moved away by then,
 *     so its new server may pay it in
 * @param hurried whether writes are waiting or soon may be, so that all must report promptly
 * @param leavesOut whether the servers that are late are to be left out of the figures
 * @param listsAll whether every word that needs a bank is listed. It is not so at first, after all
 *     servers have restarted
 * @param unlistedCaps by word space, the cap of the words that are not listed
 * @param tripMillis how long new caps take to be acknowledged, or 0 while no claim is refused
 * @param leastGapNanos between a node's messages
 */
public record Outlook(
    int version,
    long settledBy,
    boolean hurried,
    boolean leavesOut,
    boolean listsAll,
    int[] unlistedCaps,
    int tripMillis,
    @Since(17) Long leastGapNanos) {
  static final Outlook NONE = new Outlook(0, 0, true, false, false, new int[0], 0, Beat.QUICK);

  public Outlook {
    leastGapNanos = Objects.requireNonNullElse(leastGapNanos, Beat.QUICK);
  }

  /**
   * That gap between a node's messages, or a small part of a trip. More of them would hardly
   * shorten it, and take the time of servers that have none to spare.
   */
  long gapFrom(long leastNanos) {
    return Math.max(leastNanos, Duration.ofMillis(tripMillis).toNanos() / 12);
  }
}
