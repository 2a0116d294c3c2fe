package io.evenkeel.replication.client;

import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.Clock;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The ids that a router has lately updated, or had a late write of. Only for those do plain writes
 * and bulks' counters take places in line from the start, so that a load pays for none. It is a
 * table of hashes, and can be wrong either way. Any thread may use it.
 */
final class ContestedIds {
  private static final int SLOTS = 4096;
  private static final int LIFE_SECONDS = 60;

  private final Clock clock;

  /** Each holds a hash above the second in which it was noted. */
  private final AtomicLongArray slots = new AtomicLongArray(SLOTS);

  ContestedIds(Clock clock) {
    this.clock = clock;
  }

  void note(long indexId, String id) {
    int hash = hashOf(indexId, id);
    slots.set(hash & (SLOTS - 1), (long) hash << Integer.SIZE | Integer.toUnsignedLong(second()));
  }

  boolean contains(long indexId, String id) {
    int hash = hashOf(indexId, id);
    long slot = slots.get(hash & (SLOTS - 1));
    return (int) (slot >> Integer.SIZE) == hash && second() - (int) slot <= LIFE_SECONDS;
  }

  private int second() {
    return (int) (clock.nowNanos() / Timing.SECOND);
  }

  private static int hashOf(long indexId, String id) {
    return 31 * id.hashCode() + Long.hashCode(indexId);
  }
}
