package io.evenkeel.fanout;

import io.evenkeel.runtime.Clock;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Where one frame's time on a server went. It is on one thread at a time. */
final class FrameTimes {
  enum Cause {
    /** Fetching the version of the map that the frame names. */
    MAP,
    /** Waiting for the index to show an edit, or for other members to promise it. */
    EDITS,
    /** Waiting for a search thread. */
    QUEUE,
    /** The CPU time of the search thread that did most of it. */
    SEARCHING,
    /** The collector's pauses, while it was being searched. */
    COLLECTOR,
    /** The rest of its time while open: waits for a core or a page, and help for older frames. */
    CORE
  }

  private static final List<GarbageCollectorMXBean> COLLECTORS =
      ManagementFactory.getGarbageCollectorMXBeans();

  private final Clock clock;
  private final Map<Cause, Long> nanos = new EnumMap<>(Cause.class);
  private final long arrivedNanos;
  private long markNanos;
  private long searchedNanos;
  private long pausedBeforeNanos;

  FrameTimes(Clock clock) {
    this.clock = clock;
    arrivedNanos = clock.nowNanos();
    markNanos = arrivedNanos;
  }

  /** Puts the time since the last call down to that cause. */
  void waitedFor(Cause cause) {
    nanos.merge(cause, lap(), Long::sum);
  }

  void searchBegan() {
    waitedFor(Cause.QUEUE);
    pausedBeforeNanos = pausedNanos();
  }

  void searched(long cpuNanos) {
    searchedNanos += cpuNanos;
  }

  void searchEnded() {
    long all = lap();
    long cpu = Math.min(all, searchedNanos);
    long paused = Math.min(all - cpu, pausedNanos() - pausedBeforeNanos);
    searchedNanos = 0;
    nanos.merge(Cause.SEARCHING, cpu, Long::sum);
    nanos.merge(Cause.COLLECTOR, paused, Long::sum);
    nanos.merge(Cause.CORE, all - cpu - paused, Long::sum);
  }

  long nanos(Cause cause) {
    return nanos.getOrDefault(cause, 0L);
  }

  long totalNanos() {
    return markNanos - arrivedNanos;
  }

  private long lap() {
    long before = markNanos;
    markNanos = clock.nowNanos();
    return markNanos - before;
  }

  private static long pausedNanos() {
    long millis = 0;
    for (GarbageCollectorMXBean collector : COLLECTORS) {
      millis += collector.getCollectionTime();
    }
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
