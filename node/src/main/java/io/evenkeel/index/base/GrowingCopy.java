package io.evenkeel.index.base;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * The memory of a base, while it is filled from start to end by a fold or from a file. Confined to
 * one thread.
 */
final class GrowingCopy implements AutoCloseable {
  /** Addresses cost nothing, and no base comes near this. */
  private static final long MOST_BYTES = 16L << 30;

  /** It asks for room this often, since that reads several files. The reserve is far larger. */
  private static final long ASKING_BYTES = 4L * Packing.BLOCK_BYTES;

  private final CopyRoom room;
  private final long expectedBytes;
  private MemorySegment spare;
  private long bytes;
  private long filledBytes;
  private boolean isTail;

  /** {@code expectedBytes} is its final length if that is known, and otherwise 0. */
  GrowingCopy(CopyRoom room, long expectedBytes) throws IOException {
    this.room = room;
    this.expectedBytes = expectedBytes;
    spare = Pages.reserve(MOST_BYTES);
  }

  /**
   * Appends a block, unless there is no room, which other processes may also take meanwhile. Only
   * the last may be short.
   */
  boolean add(ByteBuffer block) throws IOException {
    long length = block.limit();
    if (!isTail
        && bytes % ASKING_BYTES == 0
        && !room.has(Math.max(expectedBytes, bytes + length), bytes)) {
      return false;
    }
    MemorySegment part = spare.asSlice(bytes, length);
    Pages.commit(part);
    filledBytes += length;
    room.filling(length);
    part.copyFrom(MemorySegment.ofBuffer(block.rewind()));
    bytes += length;
    return true;
  }

  /**
   * Leaves whole blocks without memory, so that they must never be read. What follows is small and
   * lets far more be freed, so it may use the reserve.
   */
  void skip(long length) {
    isTail = true;
    bytes += length;
  }

  /** Hands its memory to the caller, who must {@linkplain Pages#free free} it. */
  MemorySegment take() {
    MemorySegment whole = Pages.trim(spare, bytes);
    spare = MemorySegment.NULL;
    return whole;
  }

  @Override
  public void close() {
    if (spare.byteSize() > 0) {
      Pages.free(spare);
    }
    room.filling(-filledBytes);
    filledBytes = 0;
  }
}
