package io.evenkeel.index;

import io.evenkeel.index.base.IndexRoom;
import io.evenkeel.runtime.DiskSpace.Level;
import io.evenkeel.runtime.SpareMemory;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sets what a server's open indexes need against its memory, and gives that a disk's levels. An
 * index needs all that a search would make it take, so also what is paged out or uninverted.
 * Thread-safe.
 *
 * <p>The level is full while any of the reserve would be used. Bases may still take half of that,
 * for the writes that are under way, and the level is exhausted halfway there.
 */
final class MemoryGauge {
  private static final long QUARTER_BYTES = SpareMemory.RESERVE_BYTES / 4;

  /** Memory is low unless the indexes can grow by this part, and by half of the reserve. */
  private static final int GROWTH_ONE_IN = 10;

  private static final long FRESH_NANOS = Duration.ofMillis(100).toNanos();

  private final Map<Edition, Long> needs = new HashMap<>();
  private long neededBytes;

  /** The least that was needed since it last fitted. */
  private long fittedBytes;

  private @Nullable IndexRoom room;
  private long readNanos;
  private volatile Level level = Level.AMPLE;

  Level level() {
    return level;
  }

  /**
   * Notes what an index needs now. Returns false if it must close, since it goes on growing in
   * memory that is not there. None closes only because another process has taken the memory.
   */
  synchronized boolean need(Edition edition, long bytes, long nowNanos) {
    long growth = bytes - needs.getOrDefault(edition, 0L);
    needs.compute(edition, (_, _) -> bytes == 0 ? null : bytes);
    neededBytes += growth;
    if (IndexRoom.assures(neededBytes)) {
      fittedBytes = neededBytes;
      level = Level.AMPLE;
      return true;
    }
    IndexRoom now = room(nowNanos);
    long free = now.bytes() - neededBytes;
    fittedBytes = free >= 0 ? neededBytes : Math.min(fittedBytes, neededBytes);
    level = levelOf(free, now.spareBytes());
    return growth <= 0 || neededBytes <= fittedBytes + QUARTER_BYTES;
  }

  private Level levelOf(long freeBytes, long spareBytes) {
    long toGrow = freeBytes - 2 * QUARTER_BYTES;
    if (freeBytes < QUARTER_BYTES) {
      return Level.EXHAUSTED;
    } else if (toGrow < 0 || spareBytes < 0) {
      return Level.FULL;
    }
    return toGrow < Math.max(neededBytes / GROWTH_ONE_IN, 2 * QUARTER_BYTES)
        ? Level.LOW
        : Level.AMPLE;
  }

  /** Whether one more index of that size would leave the memory short of full. */
  synchronized boolean hasRoomFor(long bytes, long nowNanos) {
    if (IndexRoom.assures(neededBytes + bytes)) {
      return true;
    }
    IndexRoom now = room(nowNanos);
    return Math.min(now.bytes() - neededBytes, now.spareBytes()) - bytes >= 2 * QUARTER_BYTES;
  }

  private IndexRoom room(long nowNanos) {
    IndexRoom known = room;
    if (known == null || nowNanos - readNanos >= FRESH_NANOS) {
      known = IndexRoom.now();
      room = known;
      readNanos = nowNanos;
    }
    return known;
  }
}
