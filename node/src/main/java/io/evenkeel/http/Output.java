package io.evenkeel.http;

import io.evenkeel.runtime.MemoryBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * A response's body, gathered in pooled pieces that are each charged before they are allocated.
 * Nothing is copied as it grows, and it can be sent a piece at a time. For one thread.
 */
final class Output extends OutputStream {
  /** The most that one TLS record holds. */
  private static final int PIECE_BYTES = 16 * 1024;

  /** Holds most pages. The allocator keeps few larger buffers ready. */
  private static final int FIRST_PIECE_BYTES = 4 * 1024;

  private static final int MAX_BYTES = MemoryBudget.MOST_RESPONSE_BYTES;

  private final ByteBufAllocator allocator;
  private final RenderBudget allowance;
  private final List<ByteBuf> pieces = new ArrayList<>(4);
  private int size;
  private int chargedBytes;

  Output(ByteBufAllocator allocator, RenderBudget allowance) {
    this.allocator = allocator;
    this.allowance = allowance;
    addPiece().setIndex(Reply.HEAD_ROOM, Reply.HEAD_ROOM);
  }

  private ByteBuf addPiece() {
    int bytes = pieces.isEmpty() ? FIRST_PIECE_BYTES : PIECE_BYTES;
    allowance.takeBytes(bytes);
    chargedBytes += bytes;
    pieces.add(allocator.ioBuffer(bytes, bytes));
    return pieces.getLast();
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    flush();
    if (length > MAX_BYTES - size) {
      throw allowance.tooLong(MAX_BYTES);
    }
    for (int done = 0; done < length; ) {
      ByteBuf piece = pieces.getLast().isWritable() ? pieces.getLast() : addPiece();
      int count = Math.min(length - done, piece.writableBytes());
      piece.writeBytes(bytes, offset + done, count);
      done += count;
      size += count;
    }
  }

  /** Nothing is sent until the whole body is there, but a long step may call this to be timed. */
  @Override
  public void flush() {
    allowance.checkTime();
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** Whoever takes them must release them, or call {@link #discard}. */
  List<ByteBuf> pieces() {
    return pieces;
  }

  void discard() {
    pieces.forEach(ByteBuf::release);
    allowance.takeBytes(-chargedBytes);
    chargedBytes = 0;
    pieces.clear();
  }
}
