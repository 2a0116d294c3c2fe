package io.evenkeel.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Reads what a {@link ByteWriter} wrote. It trusts nothing: a length is checked against the bytes
 * that remain before anything is allocated, and every fault is a {@link MalformedException}.
 */
public final class ByteReader {
  private static final int MAX_DEPTH = 256;

  private final byte[] bytes;
  private final int end;
  private int position;
  private int depth;

  /** Decides which components that are marked {@link Since} the bytes have. */
  int format = Integer.MAX_VALUE;

  public ByteReader(byte[] bytes) {
    this(bytes, bytes.length);
  }

  /** Reads only that many bytes of the array. */
  public ByteReader(byte[] bytes, int length) {
    this.bytes = bytes;
    end = length;
  }

  public byte readByte() {
    return bytes[take(1)];
  }

  public short readShort() {
    return (short) (readByte() << Byte.SIZE | (readByte() & 0xFF));
  }

  public int readInt() {
    return (int) ByteWriter.INTS.get(bytes, take(Integer.BYTES));
  }

  public long readLong() {
    return (long) ByteWriter.LONGS.get(bytes, take(Long.BYTES));
  }

  public long readUnsigned() {
    if (position < end && bytes[position] >= 0) {
      return bytes[position++];
    }
    return readLongerUnsigned();
  }

  private long readLongerUnsigned() {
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
    if (count < 0 || count > remaining() / bytesEach) {
      throw new MalformedException(count + " items cannot fit in " + remaining() + " bytes");
    }
    return (int) count;
  }

  /** Reads how many items follow, and gives their bytes without a copy. */
  ByteBuffer readItems(int bytesEach) {
    int length = readCount(bytesEach) * bytesEach;
    return ByteBuffer.wrap(bytes, take(length), length);
  }

  public byte[] readBytes() {
    int from = take(readCount(1));
    return Arrays.copyOfRange(bytes, from, position);
  }

  public String readString() {
    return readString(readCount(1));
  }

  /** Reads that many bytes as UTF-8. */
  public String readString(int length) {
    return new String(bytes, take(length), length, UTF_8);
  }

  /** Moves past what {@link #readBytes} would read, and returns where those bytes begin. */
  public int skipBytes() {
    return take(readCount(1));
  }

  public int position() {
    return position;
  }

  /** Goes back to, or on to, a position that this has been at. */
  public void seek(int to) {
    position = to;
  }

  public int remaining() {
    return end - position;
  }

  void enter() {
    if (++depth > MAX_DEPTH) {
      throw new MalformedException("records are nested more than " + MAX_DEPTH + " deep");
    }
  }

  void leave() {
    depth--;
  }

  /** Moves past that many bytes, and returns where they begin. */
  private int take(int length) {
    if (remaining() < length) {
      throw new MalformedException("the bytes end too soon");
    }
    position += length;
    return position - length;
  }
}
