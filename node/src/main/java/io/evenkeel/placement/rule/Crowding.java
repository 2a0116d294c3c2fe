package io.evenkeel.placement.rule;

import static io.evenkeel.placement.steering.SteeredWords.TOTAL;

import io.evenkeel.placement.steering.Aim;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;

/**
 * Weighs a forced move by the room under the caps that it frees and takes. A long listing has
 * hundreds of words, so one that is moved blindly fills more caps than it frees, until nothing fits
 * anywhere.
 *
 * <p>A word's last place under its cap weighs 1, and each earlier place half as much as the next.
 * Places over it weigh more. A stuck word weighs more, and ever more while a server stays full of
 * it. So the moves that cost others least come first, and in the end any that fits. The lock of the
 * loads guards it.
 */
final class Crowding {
  private static final double STUCK_WEIGHT = 1.5;
  private static final long DOUBLES_IN_NANOS = Duration.ofMillis(700).toNanos();
  private static final int MOST_DOUBLINGS = 20;

  private final Loads loads;
  private final long nowNanos;

  /** Notes which stuck words these servers are full of now. */
  Crowding(Loads loads, List<ServerView> views, long nowNanos) {
    this.loads = loads;
    this.nowNanos = nowNanos;
    for (ServerView view : views) {
      var since = new HashMap<Long, Long>();
      for (int slot : loads.levels().aimed) {
        if (isFull(view, slot)) {
          since.put(wordAt(slot), view.fullSinceNanos.getOrDefault(wordAt(slot), nowNanos));
        }
      }
      view.fullSinceNanos = since;
    }
  }

  /** While a server is away or far from full, writes claim nothing and no move is forced. */
  boolean isFull(ServerView view, int slot) {
    Aim aim = loads.levels().aims[slot];
    return aim != null && loads.isPromised() && view.counts[slot] >= aim.full();
  }

  /** For how long the server has been full of the word, or 0. */
  long fullForNanos(ServerView view, int slot) {
    return nowNanos - view.fullSinceNanos.getOrDefault(wordAt(slot), nowNanos);
  }

  /** The weight of the room that a listing with these words frees by leaving. */
  double freed(ServerView view, int[] slots) {
    double sum = 0;
    for (int slot : slots) {
      int count = view.counts[slot] - view.losses[slot];
      Aim aim = loads.levels().aims[slot];
      if (aim != null && count >= aim.full() && !isWaived(slot)) {
        double doublings = (double) fullForNanos(view, slot) / DOUBLES_IN_NANOS;
        sum +=
            STUCK_WEIGHT
                * Math.max(1, weight(slot, count))
                * Math.pow(2, Math.min(doublings, MOST_DOUBLINGS));
      } else {
        sum += weight(slot, count);
      }
    }
    return sum;
  }

  /** The weight of the room that it takes by arriving. */
  double taken(ServerView view, int[] slots) {
    double sum = 0;
    for (int slot : slots) {
      sum += weight(slot, view.counts[slot] + view.gains[slot] + 1);
    }
    return sum;
  }

  private double weight(int slot, int place) {
    Aim aim = loads.levels().aims[slot];
    int over = place - Math.min(loads.levels().cap(slot), aim == null ? Aim.NOBODY : aim.full());
    return slot == TOTAL ? 0 : over > 0 ? 2 + over : Math.scalb(1.0, over);
  }

  /** Whether the word's cap is likely to keep a listing off the server. */
  boolean bars(ServerView view, int slot) {
    return loads.room(view, slot) <= 0 && !isWaived(slot);
  }

  private boolean isWaived(int slot) {
    return loads.means().waivers().freesMoves(wordAt(slot));
  }

  private long wordAt(int slot) {
    return loads.means().words().hashes()[slot];
  }
}
