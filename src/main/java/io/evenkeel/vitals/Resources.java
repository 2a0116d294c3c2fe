package io.evenkeel.vitals;

import java.io.File;
import java.nio.file.Path;

/** How full a process's heap is, garbage included, and the disk that holds its data. */
public record Resources(
    long heapUsedBytes, long heapMaxBytes, long diskFreeBytes, long diskSizeBytes) {
  public static Resources of(Path data) {
    Runtime runtime = Runtime.getRuntime();
    File folder = data.toFile();
    return new Resources(
        runtime.totalMemory() - runtime.freeMemory(),
        runtime.maxMemory(),
        folder.getUsableSpace(),
        folder.getTotalSpace());
  }
}
