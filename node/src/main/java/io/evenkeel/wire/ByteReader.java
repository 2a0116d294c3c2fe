package io.evenkeel.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Reads what a {@link ByteWriter} wrote. It trusts nothing: a length is checked against the bytes
 * that remain before anything is allocated, and every fault is a {@link MalformedException}.
 */
public final class ByteReader {
  private static final int MAX_DEPTH = 256;

  // About what decoded values take on the heap, beside their own bytes. An item may be boxed.
  private static final int OBJECT_BYTES = 32;

  private static final int ITEM_BYTES = 20;

  private static final int BYTES_BETWEEN_REPORTS = 64 << 10;

  private final byte[] bytes;
  private final int end;
  private int position;
  private int depth;
  private LongConsumer meter = _ -> {};
  private long unreportedBytes;

  /** Whether the meter has thrown, which is no fault of the bytes. */
  boolean refused;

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

  /**
   * From now on, reports the heap that decoded values take, 64 KiB or more at a time. A few bytes
   * can become objects of thirty times their size, so the meter may end the reading by throwing.
   */
  public void meterWith(LongConsumer moreBytes) {
    meter = moreBytes;
    unreportedBytes = 0;
  }

  /** Counts heap that is about to be taken for what is read. */
  public void willTake(long heapBytes) {
    unreportedBytes += heapBytes;
    if (unreportedBytes >= BYTES_BETWEEN_REPORTS) {
      refused = true;
      meter.accept(unreportedBytes);
      refused = false;
      unreportedBytes = 0;
    }
  }

  /** Counts a collection with that many items. */
  public void willCollect(long items) {
    willTake(OBJECT_BYTES + ITEM_BYTES * items);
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
    willTake((long) OBJECT_BYTES + length);
    return ByteBuffer.wrap(bytes, take(length), length);
  }

  public byte[] readBytes() {
    int from = take(readCount(1));
    willTake((long) OBJECT_BYTES + position - from);
    return Arrays.copyOfRange(bytes, from, position);
  }

  public String readString() {
    return readString(readCount(1));
  }

  /** Reads that many bytes as UTF-8. */
  public String readString(int length) {
    int from = take(length);
    willTake((long) OBJECT_BYTES + length);
    return new String(bytes, from, length, UTF_8);
  }

  /** Moves past what {@link #readString()} would read, and says whether it is that text. */
  public boolean skipIfIs(String text) {
    int from = skipBytes();
    byte[] utf8 = text.getBytes(UTF_8);
    return Arrays.equals(bytes, from, position, utf8, 0, utf8.length);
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
    willTake(OBJECT_BYTES);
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
