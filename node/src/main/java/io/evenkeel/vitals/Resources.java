package io.evenkeel.vitals;

import io.evenkeel.runtime.DiskSpace;
import java.nio.file.Path;

/** How full a process's heap is, garbage included, and the disk that holds its data. */
public record Resources(long heapUsedBytes, long heapMaxBytes, DiskSpace disk, Hardware hardware) {
  public static Resources of(Path data) {
    Runtime runtime = Runtime.getRuntime();
    return new Resources(
        runtime.totalMemory() - runtime.freeMemory(),
        runtime.maxMemory(),
        DiskSpace.of(data),
        Hardware.lately());
  }
}
