package io.evenkeel.runtime;

import java.io.File;
import java.nio.file.Path;

/** The room on the disk that holds a folder. Both numbers are 0 if the system does not tell. */
public record DiskSpace(long freeBytes, long sizeBytes) {
  private static final int LOW_PERCENT = Integer.getInteger("evenkeel.diskLowPercent", 85);
  private static final int FULL_PERCENT = Integer.getInteger("evenkeel.diskFullPercent", 95);

  /** A server stores a few GB, so a larger disk need have no more free than one of this size. */
  private static final long LARGEST_BYTES = 100L << 30;

  /** From best to worst. */
  public enum Level {
    AMPLE,
    /** The operator is warned. */
    LOW,
    /** It takes only deletes. */
    FULL,
    /** Its {@link DiskReserve} is spent too, so any write could fail. */
    EXHAUSTED;

    public boolean isFull() {
      return compareTo(FULL) >= 0;
    }
  }

  public static DiskSpace of(Path folder) {
    File file = folder.toFile();
    return new DiskSpace(file.getUsableSpace(), file.getTotalSpace());
  }

  /** True only if a disk of any size would not be full after such a write. One system call. */
  public static boolean isFarFromFull(Path folder, long bytes) {
    return folder.toFile().getUsableSpace() - bytes > LARGEST_BYTES * (101 - FULL_PERCENT) / 100;
  }

  /** At worst {@link Level#FULL}, since it knows of no reserve. */
  public Level level() {
    return reaches(FULL_PERCENT) ? Level.FULL : reaches(LOW_PERCENT) ? Level.LOW : Level.AMPLE;
  }

  private boolean reaches(int percent) {
    return !has(1 + Math.min(sizeBytes, LARGEST_BYTES) * (100 - percent) / 100);
  }

  /** As it would be with that much more free. */
  public DiskSpace plus(long bytes) {
    return new DiskSpace(freeBytes + bytes, sizeBytes);
  }

  public boolean has(long bytes) {
    return sizeBytes == 0 || freeBytes >= bytes;
  }
}
