package io.evenkeel.replication.log;

import io.evenkeel.replication.Timing;
import io.evenkeel.store.Stamps;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * When a leader's last writes and noops were asked for. A deleted index's stamps go with its rows,
 * so this is what judges the requests that are still under way. It holds no object for a write, and
 * takes up to 320 KiB. Times are on the group's clock.
 */
final class RecentStamps {
  private static final int MOST_WRITES = 8_192;

  private static final int INDEX = 0;
  private static final int HASH = 1;
  private static final int ASKED_AT = 2;
  private static final int ROUTER = 3;
  private static final int ROUTER_NANOS = 4;
  private static final int WIDTH = 5;

  private final long leadsSince;

  /** By index, the latest {@code askedAt} of the writes that are forgotten. */
  private final Map<Long, Long> forgotten = new HashMap<>();

  private long[] ring = new long[WIDTH];
  private long count;

  RecentStamps(long leadsSince) {
    this.leadsSince = leadsSince;
  }

  void add(long indexId, long idHash, Stamps stamps) {
    int at = placeOf(count);
    if (count++ >= MOST_WRITES) {
      forgotten.merge(ring[at + INDEX], ring[at + ASKED_AT], Math::max);
    } else if (at == ring.length) {
      ring = Arrays.copyOf(ring, 2 * ring.length);
    }
    ring[at + INDEX] = indexId;
    ring[at + HASH] = idHash;
    ring[at + ASKED_AT] = stamps.askedAt();
    ring[at + ROUTER] = stamps.router();
    ring[at + ROUTER_NANOS] = stamps.routerNanos();
  }

  /** Of the id's last stamps, only what tells when it was asked for. */
  @Nullable Stamps last(long indexId, long idHash) {
    for (long number = count - 1; number >= Math.max(0, count - MOST_WRITES); number--) {
      int at = placeOf(number);
      if (ring[at + HASH] == idHash && ring[at + INDEX] == indexId) {
        return new Stamps(0, 0, ring[at + ASKED_AT], ring[at + ROUTER], ring[at + ROUTER_NANOS], 0);
      }
    }
    return null;
  }

  /** Whether it may lack a write to the index that was asked for after that time. */
  boolean mayLack(long indexId, long time, long now) {
    return time < leadsSince
        || now - time > Timing.LONGEST_REQUEST
        || forgotten.getOrDefault(indexId, time) > time;
  }

  void forgetOld(long now) {
    forgotten.values().removeIf(time -> now - time > Timing.LONGEST_REQUEST);
  }

  private static int placeOf(long number) {
    return (int) (number % MOST_WRITES) * WIDTH;
  }
}
