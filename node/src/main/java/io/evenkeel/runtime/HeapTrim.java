package io.evenkeel.runtime;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * Gives back the heap that a load or a rebuild took. G1 shrinks a heap only after marking, when it
 * is at its fullest, and so hardly ever. This never goes below the heap's first size, nor so far
 * that collections would come often: a busy server keeps what it has.
 */
public final class HeapTrim {
  private static final Duration PERIOD = Duration.ofSeconds(15);

  /** The most collections in a period that the smaller heap may be expected to need. */
  private static final int CALM_COLLECTIONS = 10;

  /** The most that a heap which will not shrink waits between tries. */
  private static final int MOST_PERIODS = 64;

  /** With less free, the old generation would be marked all the time. */
  private static final int LEAST_FREE_PERCENT = 60;

  private static final String MOST_FREE = "MaxHeapFreeRatio";

  /** G1 spreads its compacting over eight collections, which follow one that prepares it. */
  private static final int MOST_ROUNDS = 10;

  private static final int GARBAGE_BYTES = 512 << 10;
  private static final int LEAST_GAIN_BYTES = 4 << 20;

  @SuppressWarnings("unused") // It keeps the compiler from dropping the garbage.
  private static volatile byte[] garbage = {};

  private HeapTrim() {}

  /** Starts it for the whole process. It ends if a collection would stop every thread. */
  public static void start() {
    Thread.ofPlatform().name("heap-trim").daemon().start(() -> run(PERIOD));
  }

  static void run(Duration period) {
    try {
      Thread.sleep(period); // A start has no CPU to spare.
      var vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
      if (!isOn(vm, "UseG1GC") || !isOn(vm, "ExplicitGCInvokesConcurrent")) {
        return;
      }
      long first = Long.parseLong(vm.getVMOption("InitialHeapSize").getValue());
      for (int periods = 1; ; ) {
        long before = collections();
        Thread.sleep(period.multipliedBy(periods));
        long size = Runtime.getRuntime().totalMemory();
        double expected = (double) (collections() - before) * size / first / periods;
        boolean due = size > first + first / 4 && expected <= CALM_COLLECTIONS;
        if (due) {
          trim(vm, first);
        }
        boolean inVain = due && Runtime.getRuntime().totalMemory() >= size;
        periods = inVain ? Math.min(2 * periods, MOST_PERIODS) : 1;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static boolean isOn(HotSpotDiagnosticMXBean vm, String option) {
    return Boolean.parseBoolean(vm.getVMOption(option).getValue());
  }

  /** Each call marks the heap, beside the other threads. The first finds what is in use. */
  private static void trim(HotSpotDiagnosticMXBean vm, long leastBytes)
      throws InterruptedException {
    System.gc();
    long used = compact();
    long leastFree = Long.parseLong(vm.getVMOption("MinHeapFreeRatio").getValue());
    long free = Math.max(Math.max(leastFree, LEAST_FREE_PERCENT), 100 - 100 * used / leastBytes);
    String usual = vm.getVMOption(MOST_FREE).getValue();
    vm.setVMOption(MOST_FREE, Long.toString(free));
    System.gc();
    vm.setVMOption(MOST_FREE, usual);
  }

  /**
   * G1 empties half-dead regions only in the young collections that follow marking, and a calm
   * server has none. So this brings them on. It returns the bytes that are then in use.
   */
  private static long compact() throws InterruptedException {
    long used = Long.MAX_VALUE;
    for (int inVain = 0, round = 0; inVain < 2 && round < MOST_ROUNDS; round++) {
      for (long before = collections(); collections() == before; Thread.sleep(1)) {
        garbage = new byte[GARBAGE_BYTES];
      }
      long now = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
      inVain = now > used - LEAST_GAIN_BYTES ? inVain + 1 : 0;
      used = Math.min(used, now);
    }
    return used;
  }

  private static long collections() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionCount)
        .sum();
  }
}
