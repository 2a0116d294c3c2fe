package io.evenkeel.runtime;

import io.evenkeel.wire.Since;
import java.io.File;
import java.nio.file.Path;
import java.util.Objects;

/** The room on the disk that holds a folder. Both sizes are 0 if the system does not tell. */
public record DiskSpace(long freeBytes, long sizeBytes, @Since(16) Inodes inodes) {
  private static final int LOW_PERCENT = Integer.getInteger("evenkeel.diskLowPercent", 85);
  private static final int FULL_PERCENT = Integer.getInteger("evenkeel.diskFullPercent", 95);

  /** A server stores a few GB, so a larger disk need have no more free than one of this size. */
  private static final long LARGEST_BYTES = 100L << 30;

  /** Likewise, a server has some hundreds of files. */
  private static final long MOST_INODES = 20_000;

  /** For the files of a flush, a compaction and a fold at once. */
  private static final long INODES_TO_WRITE = 32;

  /** XFS and ZFS make inodes of free blocks, so with less than this it is those that they lack. */
  private static final long BYTES_FOR_INODES = 1 << 20;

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

  public DiskSpace {
    inodes = Objects.requireNonNullElse(inodes, Inodes.UNLIMITED);
  }

  public static DiskSpace of(Path folder) {
    File file = folder.toFile();
    return new DiskSpace(file.getUsableSpace(), file.getTotalSpace(), Inodes.of(folder));
  }

  /** True only if a disk of any size would not be full after such a write. One system call. */
  public static boolean isFarFromFull(Path folder, long bytes) {
    return folder.toFile().getUsableSpace() - bytes > LARGEST_BYTES * (101 - FULL_PERCENT) / 100;
  }

  /** At worst {@link Level#FULL}, since it knows of no reserve. */
  public Level level() {
    return reaches(FULL_PERCENT) ? Level.FULL : reaches(LOW_PERCENT) ? Level.LOW : Level.AMPLE;
  }

  /** Whether it is full, or within 2% of that. */
  public boolean isNearlyFull() {
    return reaches(FULL_PERCENT - 2);
  }

  /** How far that many bytes go towards the marks, of which 1 is the whole way from empty. */
  public double partOf(long bytes) {
    return (double) bytes / Math.clamp(sizeBytes, 1, LARGEST_BYTES);
  }

  private boolean reaches(int percent) {
    return reaches(percent, freeBytes, Math.min(sizeBytes, LARGEST_BYTES)) || inodesReach(percent);
  }

  private static boolean reaches(int percent, long free, long total) {
    return total > 0 && free <= total * (100 - percent) / 100;
  }

  private boolean inodesReach(int percent) {
    return reaches(percent, inodes.free(), Math.min(inodes.total(), MOST_INODES));
  }

  public boolean isLowOnInodes() {
    return inodesReach(LOW_PERCENT);
  }

  /** As it would be with that much more free. */
  public DiskSpace plus(long bytes) {
    return new DiskSpace(freeBytes + bytes, sizeBytes, inodes);
  }

  /** Whether that much can be written, to a few new files if need be. */
  public boolean has(long bytes) {
    boolean lacksInodes =
        inodes.total() > 0 && inodes.free() < INODES_TO_WRITE && freeBytes >= BYTES_FOR_INODES;
    return sizeBytes == 0 || (freeBytes >= bytes && !lacksInodes);
  }
}
