package io.evenkeel.index.base;

/**
 * The memory for all of a process's bases and deltas, at one moment.
 *
 * @param bytes what they may take in all. It does not change as they grow, or are folded
 * @param spareBytes what is left of that now
 */
public record IndexRoom(long bytes, long spareBytes) {
  /** Reads several of Linux's files. */
  public static IndexRoom now() {
    return CopyRoom.ofProcess.read();
  }

  /** Whether segments of that size fit, whatever else takes memory. It reads no file. */
  public static boolean assures(long bytes) {
    return CopyRoom.ofProcess.assures(bytes);
  }
}
