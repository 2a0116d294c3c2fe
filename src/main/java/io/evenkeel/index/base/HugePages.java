package io.evenkeel.index.base;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Asks Linux for pages of 2 MiB. With small ones, a read at random costs a walk of the page tables
 * as well as a cache miss, which nearly doubles it. It is only advice, and works without.
 */
final class HugePages {
  private static final long PAGE_BYTES = 2 << 20;
  private static final int MADV_HUGEPAGE = 14;
  private static final MethodHandle MALLOC =
      function("malloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG));
  private static final MethodHandle FREE = function("free", FunctionDescriptor.ofVoid(ADDRESS));
  private static final MethodHandle MADVISE =
      function("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private HugePages() {}

  private static MethodHandle function(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }

  /**
   * Returns the address of memory that lasts as long as the arena, and holds anything. An arena's
   * own would be zeroed, which would take all its pages at once, and small ones.
   */
  static long allocate(Arena arena, long bytes) {
    var start = (MemorySegment) call(MALLOC, bytes);
    if (start.address() == 0) {
      throw new IllegalStateException("there is no room for a fold of " + bytes + " bytes");
    }
    advise(start.reinterpret(bytes, arena, all -> call(FREE, all)));
    return start.address();
  }

  /** Advises on the whole huge pages within some memory. */
  static void advise(MemorySegment memory) {
    long from = (memory.address() + PAGE_BYTES - 1) & -PAGE_BYTES;
    long to = (memory.address() + memory.byteSize()) & -PAGE_BYTES;
    if (from < to) {
      call(MADVISE, from, to - from, MADV_HUGEPAGE);
    }
  }

  private static Object call(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}
