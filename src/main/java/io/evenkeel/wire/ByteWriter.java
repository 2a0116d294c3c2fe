package io.evenkeel.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A growing buffer. Fixed-width numbers are big-endian; {@link ByteReader} reads it all back. */
public final class ByteWriter {
  private ByteBuffer buffer;

  public ByteWriter() {
    this(128);
  }

  public ByteWriter(int capacity) {
    buffer = ByteBuffer.allocate(capacity);
  }

  public void writeByte(int value) {
    room(1).put((byte) value);
  }

  public void writeShort(int value) {
    room(2).putShort((short) value);
  }

  public void writeInt(int value) {
    room(4).putInt(value);
  }

  public void writeLong(long value) {
    room(8).putLong(value);
  }

  /** Seven bits to a byte, so small counts take one. A negative value takes ten. */
  public void writeUnsigned(long value) {
    ByteBuffer out = room(10);
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      out.put((byte) (rest | 0x80));
      rest >>>= 7;
    }
    out.put((byte) rest);
  }

  /** Short for values near zero, of either sign. */
  public void writeSigned(long value) {
    writeUnsigned((value << 1) ^ (value >> 63));
  }

  /** The length, then the bytes. */
  public void writeBytes(byte[] bytes) {
    writeUnsigned(bytes.length);
    writeRaw(bytes, 0, bytes.length);
  }

  public void writeRaw(byte[] bytes, int offset, int length) {
    room(length).put(bytes, offset, length);
  }

  public void writeString(String text) {
    writeBytes(text.getBytes(UTF_8));
  }

  public int size() {
    return buffer.position();
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer.array(), size());
  }

  /** What has been written, without a copy. */
  public ByteBuffer view() {
    return ByteBuffer.wrap(buffer.array(), 0, size());
  }

  private ByteBuffer room(int bytes) {
    if (buffer.remaining() < bytes) {
      int capacity = Math.max(Math.addExact(size(), bytes + 64), buffer.capacity() * 2);
      buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
    }
    return buffer;
  }
}
