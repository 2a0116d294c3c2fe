package io.evenkeel.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/**
 * Reads what a {@link ByteWriter} wrote. It trusts nothing: a length is checked against the bytes
 * that remain before anything is allocated, and every fault is a {@link MalformedException}.
 */
public final class ByteReader {
  private static final int MAX_DEPTH = 256;

  private final ByteBuffer buffer;
  private int depth;

  public ByteReader(byte[] bytes) {
    this(ByteBuffer.wrap(bytes));
  }

  public ByteReader(ByteBuffer buffer) {
    this.buffer = buffer;
  }

  public byte readByte() {
    return need(1).get();
  }

  public short readShort() {
    return need(2).getShort();
  }

  public int readInt() {
    return need(4).getInt();
  }

  public long readLong() {
    return need(8).getLong();
  }

  public long readUnsigned() {
    long value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      byte next = readByte();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedException("a number is longer than ten bytes");
  }

  public long readSigned() {
    long folded = readUnsigned();
    return (folded >>> 1) ^ -(folded & 1);
  }

  public int readSignedInt() {
    long value = readSigned();
    if (value != (int) value) {
      throw new MalformedException(value + " does not fit an int");
    }
    return (int) value;
  }

  /** Reads how many items follow, where each takes at least the given number of bytes. */
  public int readCount(int bytesEach) {
    long count = readUnsigned();
    if (count < 0 || count > buffer.remaining() / bytesEach) {
      throw new MalformedException(count + " items cannot fit in " + remaining() + " bytes");
    }
    return (int) count;
  }

  public byte[] readBytes() {
    byte[] bytes = new byte[readCount(1)];
    buffer.get(bytes);
    return bytes;
  }

  public String readString() {
    return new String(readBytes(), UTF_8);
  }

  public int remaining() {
    return buffer.remaining();
  }

  void enter() {
    if (++depth > MAX_DEPTH) {
      throw new MalformedException("records are nested more than " + MAX_DEPTH + " deep");
    }
  }

  void leave() {
    depth--;
  }

  private ByteBuffer need(int bytes) {
    if (buffer.remaining() < bytes) {
      throw new MalformedException("the bytes end too soon");
    }
    return buffer;
  }
}
