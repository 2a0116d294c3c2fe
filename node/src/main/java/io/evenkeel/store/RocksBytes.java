package io.evenkeel.store;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/** Reads the lengths and strings of bytes that all of RocksDB's files are made of. */
public final class RocksBytes {
  private RocksBytes() {}

  /** Reads a number of seven bits a byte. One that is no length counts as running past the end. */
  public static int length(ByteBuffer bytes) {
    long value = 0;
    for (int shift = 0; shift < Integer.SIZE; shift += 7) {
      byte next = bytes.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0 && value <= Integer.MAX_VALUE) {
        return (int) value;
      }
    }
    throw new BufferUnderflowException();
  }

  public static byte[] take(ByteBuffer bytes, int length) {
    if (length > bytes.remaining()) {
      throw new BufferUnderflowException();
    }
    byte[] taken = new byte[length];
    bytes.get(taken);
    return taken;
  }
}
