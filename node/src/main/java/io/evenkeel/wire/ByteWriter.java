package io.evenkeel.wire;

import static java.lang.invoke.MethodHandles.byteArrayViewVarHandle;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.VarHandle;
import java.nio.BufferOverflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** A growing buffer. Fixed-width numbers are big-endian; {@link ByteReader} reads it all back. */
public final class ByteWriter {
  static final VarHandle INTS = byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONGS = byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final int LONGEST_NUMBER = 10;

  private final int mostBytes;
  private LongConsumer meter = _ -> {};
  private byte[] bytes;
  private int size;

  /** Whether the meter has thrown, which is no fault of the value. */
  boolean refused;

  /** Decides which components that are marked {@link Since} are written. */
  int format = Integer.MAX_VALUE;

  public ByteWriter() {
    this(128);
  }

  public ByteWriter(int capacity) {
    this(capacity, Integer.MAX_VALUE);
  }

  /** It throws {@link BufferOverflowException} rather than grow past that many bytes. */
  public ByteWriter(int capacity, int mostBytes) {
    this.mostBytes = mostBytes;
    bytes = new byte[capacity];
  }

  /** From now on, reports each larger array before it is made. The meter may refuse by throwing. */
  public void meterWith(LongConsumer moreBytes) {
    meter = moreBytes;
  }

  public void writeByte(int value) {
    makeRoom(1);
    bytes[size++] = (byte) value;
  }

  public void writeShort(int value) {
    writeByte(value >> Byte.SIZE);
    writeByte(value);
  }

  public void writeInt(int value) {
    makeRoom(Integer.BYTES);
    INTS.set(bytes, size, value);
    size += Integer.BYTES;
  }

  public void writeLong(long value) {
    makeRoom(Long.BYTES);
    LONGS.set(bytes, size, value);
    size += Long.BYTES;
  }

  /** Seven bits to a byte, so small counts take one. A negative value takes ten. */
  public void writeUnsigned(long value) {
    makeRoom(LONGEST_NUMBER + 1);
    long rest = value;
    int at = size;
    for (; rest >>> 14 != 0; rest >>>= 7) {
      bytes[at++] = (byte) (rest | 0x80);
    }
    // Whether one byte or two are left is as good as random, so it is decided without a branch.
    int second = (0x7F - (int) rest) >>> 31;
    bytes[at] = (byte) (rest | second << 7);
    bytes[at + 1] = (byte) (rest >>> 7);
    size = at + 1 + second;
  }

  /** Short for values near zero, of either sign. */
  public void writeSigned(long value) {
    writeUnsigned((value << 1) ^ (value >> 63));
  }

  /** The length, then the bytes. */
  public void writeBytes(byte[] value) {
    writeUnsigned(value.length);
    writeRaw(value, 0, value.length);
  }

  public void writeRaw(byte[] value, int offset, int length) {
    makeRoom(length);
    System.arraycopy(value, offset, bytes, size, length);
    size += length;
  }

  /** Appends what the other has written. */
  public void writeRaw(ByteWriter other) {
    writeRaw(other.bytes, 0, other.size);
  }

  /** As {@link #writeBytes(byte[])}, for what the other has written. */
  public void writeBytes(ByteWriter other) {
    writeUnsigned(other.size);
    writeRaw(other);
  }

  public void writeString(String text) {
    writeBytes(text.getBytes(UTF_8));
  }

  /** Writes how many items follow, and gives their room to be filled at once. */
  ByteBuffer writeItems(int count, int bytesEach) {
    writeUnsigned(count);
    int length = Math.multiplyExact(count, bytesEach);
    makeRoom(length);
    size += length;
    return ByteBuffer.wrap(bytes, size - length, length);
  }

  public int size() {
    return size;
  }

  /** Starts again, and keeps the room. */
  public void clear() {
    size = 0;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** What has been written, without a copy. */
  public ByteBuffer view() {
    return ByteBuffer.wrap(bytes, 0, size);
  }

  private void makeRoom(int more) {
    if (bytes.length - size < more) {
      grow(more);
    }
  }

  private void grow(int more) {
    if (more > mostBytes - size) {
      throw new BufferOverflowException();
    }
    int wanted = Math.max(Math.addExact(size, more + 64), bytes.length * 2);
    int capacity = Math.min(wanted, mostBytes);
    refused = true;
    meter.accept(capacity);
    refused = false;
    bytes = Arrays.copyOf(bytes, capacity);
  }
}
