package io.evenkeel.replication.log;

import io.evenkeel.map.Replica;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Says who should lead a healthy group during a bulk load. That is usually its first member, which
 * spreads the leads evenly. But a load goes at the pace of its fullest machine, which does less as
 * a follower. See journal/a-wide-load.md.
 */
final class LeadChoice {
  // In percent of a machine. A lead comes back only well beyond where it left.
  private static final int FULL_BELOW_IDLE = 20;
  private static final int EASY_FROM_IDLE = 35;
  private static final int LEAVING_MARGIN = 20;
  private static final int STAYING_MARGIN = 10;

  /** Only new listings count, since busy ids would make steady traffic look like a load. */
  private static final double LOAD_FROM_PER_SECOND = 50;

  private LeadChoice() {}

  /** A load that has moved a lead lasts down to a quarter of the rate at which one begins. */
  static boolean isLoad(double addedPerSecond, boolean standingIn) {
    return addedPerSecond >= LOAD_FROM_PER_SECOND / (standingIn ? 4 : 1);
  }

  /**
   * Takes the leader, the peers that could take over, the one that would lead without a load, and
   * how idle each one's machine is.
   */
  static Replica inLoad(
      Replica self,
      List<Replica> able,
      Replica usual,
      Function<Replica, @Nullable Integer> idlePercent) {
    Integer own = idlePercent.apply(self);
    Integer usuals = idlePercent.apply(usual);
    if (own == null || usuals == null) {
      return usual;
    }
    boolean usualCopes = usuals >= EASY_FROM_IDLE || own < usuals + STAYING_MARGIN;
    if (!usual.equals(self) && usualCopes) {
      return usual;
    }
    Function<Replica, Integer> known =
        peer -> Objects.requireNonNullElse(idlePercent.apply(peer), 0);
    return able.stream()
        .filter(peer -> own < FULL_BELOW_IDLE && known.apply(peer) >= own + LEAVING_MARGIN)
        .max(Comparator.comparing(known))
        .orElse(self);
  }
}
