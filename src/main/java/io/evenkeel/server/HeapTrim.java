package io.evenkeel.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * Gives back the heap that a busy spell took. A bulk load needs all of it, or the collector marks
 * all the time, while a calm server has under 100 MB live. G1 shrinks the heap only after marking,
 * which on a calm server with a large heap it hardly ever starts by itself.
 */
public final class HeapTrim {
  private static final Duration PERIOD = Duration.ofSeconds(15);

  /** A heap of this size is left alone. */
  private static final long SMALL_BYTES = 208 << 20;

  /** Searches cause about one collection a second, and a bulk load ten. */
  private static final long CALM_COLLECTIONS = 3 * PERIOD.toSeconds();

  /** The most that a heap which will not shrink waits between tries. */
  private static final int MOST_PERIODS = 32;

  private static final String MOST_FREE = "MaxHeapFreeRatio";
  private static final int MOST_FREE_WHEN_TRIMMED = 45;

  private HeapTrim() {}

  /** Starts it for the whole process. It ends if a collection would stop every thread. */
  public static void start() {
    Thread.ofPlatform().name("heap-trim").daemon().start(HeapTrim::run);
  }

  private static void run() {
    try {
      Thread.sleep(PERIOD); // A start has no CPU to spare.
      var vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
      boolean concurrent =
          vm.getVMOption("UseG1GC").getValue().equals("true")
              && vm.getVMOption("ExplicitGCInvokesConcurrent").getValue().equals("true");
      if (!concurrent) {
        return;
      }
      for (int periods = 1; ; ) {
        long before = collections();
        Thread.sleep(PERIOD.multipliedBy(periods));
        long size = Runtime.getRuntime().totalMemory();
        boolean due = size > SMALL_BYTES && collections() - before < periods * CALM_COLLECTIONS;
        if (due) {
          trim(vm);
        }
        boolean inVain = due && Runtime.getRuntime().totalMemory() >= size;
        periods = inVain ? Math.min(2 * periods, MOST_PERIODS) : 1;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void trim(HotSpotDiagnosticMXBean vm) {
    String usual = vm.getVMOption(MOST_FREE).getValue();
    int leastFree = Integer.parseInt(vm.getVMOption("MinHeapFreeRatio").getValue());
    vm.setVMOption(MOST_FREE, Integer.toString(Math.max(leastFree, MOST_FREE_WHEN_TRIMMED)));
    System.gc();
    vm.setVMOption(MOST_FREE, usual);
  }

  private static long collections() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionCount)
        .sum();
  }
}
