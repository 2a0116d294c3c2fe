package io.evenkeel.index.segment;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that {@link Memory} may touch. Whoever allocates or frees one says so here, which does
 * nothing unless they are {@link #CHECKED}. Thread-safe.
 */
public final class Extents {
  /**
   * Turns an access outside every block, or after its block is freed, into an error. It is on with
   * Java's assertions, as in tests, or to hunt a crash. Otherwise it is off and compiles to
   * nothing, since it adds a look-up to each read. See journal/reading-mapped-memory.md.
   */
  static final boolean CHECKED = Extents.class.desiredAssertionStatus();

  private static final class Block {
    final long start;
    volatile long end;

    Block(long start, long end) {
      this.start = start;
      this.end = end;
    }
  }

  private static final ConcurrentSkipListMap<Long, Block> BLOCKS = new ConcurrentSkipListMap<>();

  /** The block that was last found for some of the pages. Any thread's will do. */
  private static final Block[] RECENT = new Block[CHECKED ? 1 << 12 : 0];

  private Extents() {}

  public static void add(long address, long bytes) {
    if (CHECKED) {
      BLOCKS.put(address, new Block(address, address + bytes));
    }
  }

  /** The same for memory that lasts as long as the arena, which it returns. */
  public static MemorySegment add(MemorySegment memory, Arena arena) {
    if (CHECKED) {
      add(memory.address(), memory.byteSize());
      Block block = BLOCKS.get(memory.address());
      // An arena may free the memory first, and another block may then have the address.
      var _ = memory.reinterpret(arena, _ -> end(block));
    }
    return memory;
  }

  /** Call it before the memory is freed. */
  public static void remove(long address) {
    if (CHECKED) {
      end(BLOCKS.get(address));
    }
  }

  private static void end(@Nullable Block block) {
    if (block != null) {
      block.end = block.start;
      BLOCKS.remove(block.start, block);
    }
  }

  /** Returns the address. The error is of a kind that nothing takes for a damaged file. */
  static long checked(long address, int bytes) {
    int page = (int) (address >>> 12) & (RECENT.length - 1);
    Block block = RECENT[page];
    if (block == null || address < block.start || address + bytes > block.end) {
      Map.Entry<Long, Block> below = BLOCKS.floorEntry(address);
      if (below == null || address + bytes > below.getValue().end) {
        throw new AssertionError("%d bytes at %x lie in no block".formatted(bytes, address));
      }
      RECENT[page] = below.getValue();
    }
    return address;
  }
}
