package io.evenkeel.placement.steward;

import io.evenkeel.placement.steering.Waivers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Finds the word spaces that need {@link Waivers}. Writes that claimed no room, or a new edition,
 * can leave hundreds of words over their limits. Every long listing then has some word of which
 * each other member is full, so the caps bar the very moves that would restore them.
 */
final class Gridlocks {
  private static final int MANY_WORDS = 16;

  /** The last words are levelled within the caps, so no move is in flight past one at the end. */
  private static final int FEW_WORDS = 4;

  /** Moves that can be made cure a quarter of the words well within this time. */
  private static final long STUCK_NANOS = Duration.ofSeconds(3).toNanos();

  /**
   * While writes change the listings by this part, they flow, and the bank's figures trail them.
   */
  private static final double FLOWING_PART = 0.01;

  private record Best(long words, long listings, long atNanos, boolean waived) {}

  private final Map<Integer, Best> bySpace = new TreeMap<>();

  /**
   * Takes a review.
   *
   * @param over by space, how many words are over their limits with no excuse
   * @param listings those of the whole cluster
   * @param unsearched tells the spaces of next editions, which carry no promise yet
   */
  Waivers see(Map<Integer, Long> over, long listings, IntPredicate unsearched, long nowNanos) {
    bySpace
        .entrySet()
        .removeIf(
            each ->
                over.getOrDefault(each.getKey(), 0L)
                    < (each.getValue().waived ? FEW_WORDS : MANY_WORDS));
    over.forEach(
        (space, words) -> {
          Best best = bySpace.get(space);
          if (words < MANY_WORDS || (best != null && best.waived)) {
            return;
          }
          if (best == null
              || 4 * words <= 3 * best.words
              || Math.abs(listings - best.listings) > FLOWING_PART * (double) listings) {
            bySpace.put(space, new Best(words, listings, nowNanos, unsearched.test(space)));
          } else if (nowNanos - best.atNanos >= STUCK_NANOS) {
            bySpace.put(space, new Best(words, listings, nowNanos, true));
          }
        });
    List<Integer> waived =
        bySpace.entrySet().stream()
            .filter(each -> each.getValue().waived)
            .map(Map.Entry::getKey)
            .toList();
    return new Waivers(waived, waived.stream().filter(unsearched::test).toList());
  }
}
