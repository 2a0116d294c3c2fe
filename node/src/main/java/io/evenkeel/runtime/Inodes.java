package io.evenkeel.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** How many more files a disk can have, and how many in all. Both are 0 if it tells of no limit. */
public record Inodes(long free, long total) {
  static final Inodes UNLIMITED = new Inodes(0, 0);

  private static final MethodHandle STATVFS =
      Libc.function("statvfs", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));

  // The size of 64-bit Linux's struct statvfs, and the places of two of its fields, in longs.
  private static final int STATVFS_LONGS = 14;
  private static final int F_FILES = 5;
  private static final int F_FAVAIL = 7;

  static Inodes of(Path folder) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment stat = arena.allocate(JAVA_LONG, STATVFS_LONGS);
      MemorySegment path = arena.allocateFrom(folder.toAbsolutePath().toString());
      return (int) Libc.call(STATVFS, path, stat) == 0 && stat.getAtIndex(JAVA_LONG, F_FILES) > 0
          ? new Inodes(stat.getAtIndex(JAVA_LONG, F_FAVAIL), stat.getAtIndex(JAVA_LONG, F_FILES))
          : UNLIMITED;
    }
  }
}
