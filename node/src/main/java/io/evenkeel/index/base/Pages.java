package io.evenkeel.index.base;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.evenkeel.index.segment.Extents;
import io.evenkeel.runtime.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/** Memory mappings, made by hand since Java cannot put one in the place of another. */
final class Pages {
  private static final int PROT_NONE = 0;
  private static final int PROT_READ = 1;
  private static final int PROT_WRITE = 2;
  private static final int MAP_SHARED = 1;
  private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
  private static final int MREMAP_MAYMOVE_FIXED = 3;
  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final long MAP_FAILED = -1;

  private static final MethodHandle OPEN =
      Libc.function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle CLOSE =
      Libc.function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  private static final MethodHandle MMAP =
      Libc.function(
          "mmap",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  private static final MethodHandle MREMAP =
      Libc.function(
          "mremap",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_LONG));
  private static final MethodHandle MPROTECT =
      Libc.function("mprotect", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle MUNMAP =
      Libc.function("munmap", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG));

  private static final long PAGE_BYTES =
      (int) Libc.call(Libc.function("getpagesize", FunctionDescriptor.of(JAVA_INT)));

  private Pages() {}

  /** Addresses that start at a huge page, and have no memory until it is {@link #commit}ted. */
  static MemorySegment reserve(long bytes) throws IOException {
    MemorySegment wide = map(bytes + HugePages.PAGE_BYTES, PROT_NONE, MAP_PRIVATE_ANONYMOUS, -1);
    long before = -wide.address() & (HugePages.PAGE_BYTES - 1);
    if (before > 0) {
      Libc.call(MUNMAP, wide.address(), before);
    }
    return wide.asSlice(before);
  }

  /** Gives zeroed memory to reserved addresses, which start at a page. */
  static void commit(MemorySegment part) throws IOException {
    if ((int) Libc.call(MPROTECT, part.address(), part.byteSize(), PROT_READ | PROT_WRITE) != 0) {
      throw new NoMemoryException(part.byteSize());
    }
  }

  /** Keeps only the first bytes of what was reserved. */
  static MemorySegment trim(MemorySegment reserved, long bytes) {
    long address = reserved.address();
    long kept = Math.ceilDiv(bytes, PAGE_BYTES) * PAGE_BYTES;
    Libc.call(MUNMAP, address + kept, reserved.byteSize() - kept);
    Extents.add(address, bytes);
    return reserved.asSlice(0, bytes);
  }

  static MemorySegment ofFile(Path path, long bytes) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      if (Files.size(path) != bytes) {
        throw new IOException(path + " has changed its length");
      }
      int file = (int) Libc.call(OPEN, arena.allocateFrom(path.toString()), O_RDONLY_CLOEXEC);
      if (file < 0) {
        throw new IOException(path + " cannot be opened");
      }
      try {
        MemorySegment pages = map(bytes, PROT_READ, MAP_SHARED, file);
        Extents.add(pages.address(), bytes);
        return pages;
      } finally {
        Libc.call(CLOSE, file);
      }
    }
  }

  private static MemorySegment map(long bytes, int access, int kind, int file) throws IOException {
    long address = (long) Libc.call(MMAP, 0L, bytes, access, kind, file, 0L);
    if (address == MAP_FAILED) {
      throw new IOException(bytes + " bytes of the index cannot be mapped");
    }
    MemorySegment pages = MemorySegment.ofAddress(address).reinterpret(bytes);
    HugePages.advise(address, bytes);
    return pages;
  }

  /**
   * Moves a mapping onto another of its size, and says whether it could. A thread that reads there
   * meanwhile sees one or the other.
   */
  static boolean move(MemorySegment from, MemorySegment onto) {
    long bytes = onto.byteSize();
    Extents.remove(from.address());
    return (long)
            Libc.call(MREMAP, from.address(), bytes, bytes, MREMAP_MAYMOVE_FIXED, onto.address())
        != MAP_FAILED;
  }

  static void free(MemorySegment pages) {
    Extents.remove(pages.address());
    Libc.call(MUNMAP, pages.address(), pages.byteSize());
  }
}
