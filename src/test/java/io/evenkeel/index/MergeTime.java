package io.evenkeel.index;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/** The CPU time of Lucene's merge threads, which come and go, sampled every 5 ms. */
final class MergeTime {
  private final Map<Long, Long> nanosByThread = new ConcurrentHashMap<>();
  private long discountedNanos;

  MergeTime() {
    Thread.ofPlatform().daemon().start(this::sample);
  }

  private void sample() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    while (true) {
      for (ThreadInfo thread : threads.getThreadInfo(threads.getAllThreadIds())) {
        if (thread != null && thread.getThreadName().startsWith("Lucene Merge")) {
          long id = thread.getThreadId();
          nanosByThread.merge(id, Math.max(0, threads.getThreadCpuTime(id)), Math::max);
        }
      }
      LockSupport.parkNanos(5_000_000);
    }
  }

  void reset() {
    discountedNanos += nanos();
  }

  long nanos() {
    return nanosByThread.values().stream().mapToLong(Long::longValue).sum() - discountedNanos;
  }
}
