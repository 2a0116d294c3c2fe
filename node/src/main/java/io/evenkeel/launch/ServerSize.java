package io.evenkeel.launch;

import io.evenkeel.runtime.SpareMemory;
import io.evenkeel.runtime.SystemThreads;
import java.util.ArrayList;
import java.util.List;

/** Tells {@code bin/evenkeel} the JVM options that suit a server's cores and memory. */
public final class ServerSize {
  /** What {@code conf/jvm/server.options} allows. */
  private static final long USUAL_HEAP_MIB = 768;

  private static final long LEAST_HEAP_MIB = 256;
  private static final long HEAP_MIB_PER_CORE = 128;

  private ServerSize() {}

  public static void main(String[] args) {
    options(SystemThreads.CORES, SpareMemory.OF_PROCESS.mostBytes()).forEach(System.out::println);
  }

  /**
   * Each core after the first lets the heap grow further, up to a sixteenth of the memory. The
   * search index leaves room for all of the heap, so that gets at most a third of a small limit.
   */
  static List<String> options(int cores, long memoryBytes) {
    long memoryMib = memoryBytes >> 20;
    long heapMib =
        Math.max(
            Math.clamp(memoryMib / 3, LEAST_HEAP_MIB, USUAL_HEAP_MIB),
            Math.min(USUAL_HEAP_MIB + HEAP_MIB_PER_CORE * (cores - 1), memoryMib / 16));
    List<String> options = new ArrayList<>();
    if (heapMib != USUAL_HEAP_MIB) {
      options.add("-Xmx" + heapMib + "m");
    }
    options.add("-XX:ParallelGCThreads=" + Math.clamp(cores / 2, 2, 8));
    return options;
  }
}
