package io.evenkeel.index.base;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.evenkeel.index.segment.Extents;
import io.evenkeel.runtime.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Asks Linux for pages of 2 MiB. With small ones, a read at random costs a walk of the page tables
 * as well as a cache miss, which nearly doubles it. It is only advice, and works without.
 */
public final class HugePages {
  static final long PAGE_BYTES = 2 << 20;
  private static final int MADV_HUGEPAGE = 14;
  private static final MethodHandle CALLOC =
      Libc.function("calloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE =
      Libc.function("free", FunctionDescriptor.ofVoid(JAVA_LONG));
  private static final MethodHandle MADVISE =
      Libc.function("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private HugePages() {}

  /**
   * Returns the address of zeroed memory, which takes pages only as they are used. An arena's own
   * would take them all at once, and small ones.
   */
  static long allocate(long bytes) {
    long start = (long) Libc.call(CALLOC, 1L, bytes);
    if (start == 0) {
      throw new IllegalStateException("there is no room for " + bytes + " bytes of the index");
    }
    Extents.add(start, bytes);
    long from = (start + PAGE_BYTES - 1) & -PAGE_BYTES;
    long to = (start + bytes) & -PAGE_BYTES;
    if (from < to) {
      advise(from, to - from);
    }
    return start;
  }

  /** The same, for as long as the arena lasts. */
  public static long allocate(Arena arena, long bytes) {
    long start = allocate(bytes);
    return MemorySegment.ofAddress(start).reinterpret(arena, _ -> free(start)).address();
  }

  static void free(long address) {
    Extents.remove(address);
    Libc.call(FREE, address);
  }

  /** Advises on memory that starts at a page. */
  static void advise(long address, long bytes) {
    Libc.call(MADVISE, address, bytes, MADV_HUGEPAGE);
  }
}
