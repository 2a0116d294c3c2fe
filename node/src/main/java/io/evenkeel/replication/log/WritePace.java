package io.evenkeel.replication.log;

import io.evenkeel.replication.ClientMessage.Part;
import io.evenkeel.replication.Timing;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.runtime.Burst;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Rate;
import io.evenkeel.runtime.Tunable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has a server that is busy with searches admit the small parts of bulks together, on a
 * <b>beat</b>. In a large cluster a bulk gives each group a write or two, and each such part would
 * take its own messages, syncs and steps of three indexes, which cost far more than its writes.
 *
 * <p>A part is held before anything about it is decided, so to the rest of replication it has only
 * been read slowly. Each group's parts keep their order. Confined to the loop. See
 * journal/steady-write-messages.md.
 */
final class WritePace {
  /** The gap between beats on a machine that is {@link #BUSY_PERCENT} idle, or less. */
  private static final long LONGEST_GAP_NANOS =
      Math.min(Tunable.nanos("writeBeat", 200), Timing.RESEND / 2);

  private static final int BUSY_PERCENT = 25;

  /** A machine that is this idle has the time to admit each part as it comes. */
  private static final int CALM_PERCENT = 65;

  private static final double LEAST_SEARCHES_PER_SECOND = 100;

  /**
   * Writes that have waited at their router for a busy id count as a bulk only if they are more.
   */
  private static final int SMALL_PART_WRITES = 32;

  // So much is worth a beat of its own, so a load is not held back.
  private static final int MOST_WRITES = 64;
  private static final long MOST_BYTES = 512 << 10;

  /** How long nothing is held after holding was of no use. */
  private static final long REST_NANOS = 4 * Timing.SECOND;

  /** Bulks that come at random seldom wait alone for so many beats in a row. */
  private static final int MOST_LONE_BEATS = 3;

  /** A part that has been read for, and can be tried. */
  interface Ready {
    Part part();

    /** Whether it has already waited here, or been tried. No write waits for two beats. */
    boolean hasWaited();

    /** Hears that it is to wait for the beat. */
    void held();

    void admit();
  }

  private final Loop loop;
  private final Supplier<@Nullable Integer> idlePercent;
  private final List<Ready> held = new ArrayList<>();
  private final Rate searched;
  private LongSupplier searches = () -> 0;
  private long searchesSeen;
  private Loop.@Nullable Timer beat;
  private long beatNanos;
  private long restsUntilNanos;

  /** How many attempts have waited for the next beat. */
  private int attempts;

  private int loneBeats;

  WritePace(Loop loop, Supplier<@Nullable Integer> idlePercent) {
    this.loop = loop;
    this.idlePercent = idlePercent;
    searched = new Rate(Duration.ofSeconds(1), loop.nowNanos());
    beatNanos = loop.nowNanos() - LONGEST_GAP_NANOS;
    restsUntilNanos = loop.nowNanos();
  }

  /** Takes the count of the searches that this server has answered. */
  void yieldTo(LongSupplier count) {
    searches = count;
  }

  /** Whether an attempt with so many writes would now be held, if they are of bulks. */
  boolean mayHold(int writes) {
    return writes < MOST_WRITES && gapNanos() > 0;
  }

  /** Admits the parts of one attempt, now or on the next beat. */
  void submit(List<? extends Ready> parts) {
    loop.requireInLoop();
    if (!parts.stream().allMatch(WritePace::mayWait)) {
      admit(early -> parts.stream().anyMatch(it -> it.part().group() == early.part().group()));
      parts.forEach(Ready::admit);
      return;
    }
    held.addAll(parts);
    long waitNanos = beatNanos + gapNanos() - loop.nowNanos();
    if (waitNanos <= 0 || isFull()) {
      beat();
      return;
    }
    parts.forEach(Ready::held);
    attempts++;
    if (beat == null) {
      beat = loop.schedule(Duration.ofNanos(waitNanos), this::timeIsUp);
    }
  }

  private static boolean mayWait(Ready each) {
    int writes = each.part().ops().size();
    return each.part().bulk() && writes > 0 && writes <= SMALL_PART_WRITES && !each.hasWaited();
  }

  private boolean isFull() {
    int writes = 0;
    long bytes = 0;
    for (Ready each : held) {
      for (WriteOp op : each.part().ops()) {
        bytes += op.bytes();
        if (++writes >= MOST_WRITES || bytes >= MOST_BYTES) {
          return true;
        }
      }
    }
    return false;
  }

  private long gapNanos() {
    long now = loop.nowNanos();
    if (now - restsUntilNanos < 0 || searched.perSecond(now) < LEAST_SEARCHES_PER_SECOND) {
      return 0;
    }
    Integer idle = idlePercent.get();
    int shortfall = idle == null ? 0 : CALM_PERCENT - Math.clamp(idle, BUSY_PERCENT, CALM_PERCENT);
    return LONGEST_GAP_NANOS * shortfall / (CALM_PERCENT - BUSY_PERCENT);
  }

  /** A client that sends a bulk only once its last is answered would wait for nothing. */
  private void timeIsUp() {
    loneBeats = attempts == 1 ? loneBeats + 1 : 0;
    if (loneBeats >= MOST_LONE_BEATS) {
      rest();
    }
    beat();
  }

  private void beat() {
    if (beat != null) {
      beat.cancel();
      beat = null;
    }
    beatNanos = loop.nowNanos();
    attempts = 0;
    admit(_ -> true);
  }

  private void admit(Predicate<Ready> which) {
    if (!held.isEmpty()) {
      List<Ready> due = held.stream().filter(which).toList();
      held.removeIf(which);
      try (var _ = Burst.begin()) {
        due.forEach(Ready::admit);
      }
    }
  }

  /** Holds no further part for a while. */
  void rest() {
    restsUntilNanos = loop.nowNanos() + REST_NANOS;
  }

  void tick() {
    long count = searches.getAsLong();
    searched.add(loop.nowNanos(), (double) (count - searchesSeen));
    searchesSeen = count;
  }
}
