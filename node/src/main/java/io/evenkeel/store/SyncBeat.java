package io.evenkeel.store;

import java.time.Duration;
import java.time.InstantSource;
import java.util.function.DoubleSupplier;

/**
 * Says how long a log entry waits for its sync. On a busy machine, a stream of small entries is
 * synced on a <em>beat</em>. What is synced together is also reported, committed, applied and
 * indexed together, and each of those steps costs mostly its wake-up and its cold caches.
 *
 * <p>Beats fall on multiples of the wall clock, so that a group's members sync at the same moment,
 * and a write waits for one beat and not for the latest of three. A wrong clock costs only that.
 * See journal/steady-write-cost.md. Confined to the loop of the store's logs.
 */
public final class SyncBeat {
  static final long BEAT_MILLIS = 40;

  /** Each period's entries decide whether the next one has beats. */
  static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

  /** Fewer entries in a period would seldom share a beat. */
  private static final int LEAST_ENTRIES = 64;

  /** More edits or bytes in a period are a load, which fills its batches without waiting. */
  private static final int MOST_EDITS = 1500;

  private static final long MOST_BYTES = 8 << 20;

  /** With more of the machine idle, the CPU that is saved is not worth the wait. */
  private static final double MOST_IDLE = 0.6;

  /**
   * After so many beats in a row with one entry each, the period has no more. Their writer probably
   * sends each write only when the last is answered.
   */
  private static final int MOST_LONE_BEATS = 3;

  private final DoubleSupplier idlePart;
  private final InstantSource wallClock;
  private long periodBeganNanos;
  private int entries;
  private long edits;
  private long bytes;
  private boolean beating;
  private long lastBeat;
  private int loneBeats;

  /** {@code idlePart} tells how much of the machine was idle since it was last asked, or NaN. */
  public SyncBeat(DoubleSupplier idlePart, InstantSource wallClock) {
    this.idlePart = idlePart;
    this.wallClock = wallClock;
  }

  /** Notes an entry that is being logged, and returns how long its sync may wait. */
  Duration waitOf(Entry entry, long nowNanos) {
    if (entry.receipt() == null || entry.edits().isEmpty()) {
      return Duration.ZERO; // A new epoch or a move, which many requests may be waiting for.
    }
    count(entry, nowNanos);
    if (!beating || isLoad()) {
      return Duration.ZERO;
    }
    long millis = wallClock.millis();
    long beat = Math.floorDiv(millis, BEAT_MILLIS) + 1;
    loneBeats = beat == lastBeat ? -1 : loneBeats + 1;
    lastBeat = beat;
    beating = loneBeats < MOST_LONE_BEATS;
    return beating ? Duration.ofMillis(beat * BEAT_MILLIS - millis) : Duration.ZERO;
  }

  private void count(Entry entry, long nowNanos) {
    long passedNanos = nowNanos - periodBeganNanos;
    if (entries == 0 || passedNanos >= PERIOD_NANOS) {
      beating =
          entries >= LEAST_ENTRIES
              && passedNanos < 2 * PERIOD_NANOS
              && !isLoad()
              && idlePart.getAsDouble() <= MOST_IDLE;
      periodBeganNanos = nowNanos;
      entries = 0;
      edits = 0;
      bytes = 0;
      loneBeats = -1;
    }
    entries++;
    edits += entry.edits().size();
    bytes += entry.bytes();
  }

  private boolean isLoad() {
    return edits > MOST_EDITS || bytes > MOST_BYTES;
  }
}
