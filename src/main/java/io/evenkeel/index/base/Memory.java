package io.evenkeel.index.base;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Reads and writes mapped memory by address, in the machine's byte order.
 *
 * <p>It goes through one segment that spans all addresses, so that the compiler drops the checks of
 * bounds and lifetime, which would cost more than the reads. Two rules stand in for them: a file is
 * read only after its checksum has passed, and only by a thread that holds its {@link Base}.
 */
final class Memory {
  static final boolean LITTLE_ENDIAN = ByteOrder.nativeOrder() == ByteOrder.LITTLE_ENDIAN;

  private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  private static final VarHandle BYTE = ValueLayout.JAVA_BYTE.varHandle();
  private static final VarHandle CHAR = ValueLayout.JAVA_CHAR_UNALIGNED.varHandle();
  private static final VarHandle INT = ValueLayout.JAVA_INT_UNALIGNED.varHandle();
  private static final VarHandle LONG = ValueLayout.JAVA_LONG_UNALIGNED.varHandle();

  private Memory() {}

  /** The number in the first bytes of an int that was read, whose last bits are unused. */
  static int first(int read, int unusedBits) {
    return LITTLE_ENDIAN ? read & (-1 >>> unusedBits) : read >>> unusedBits;
  }

  static int u8(long address) {
    return (byte) BYTE.get(ALL, address) & 0xFF;
  }

  static int u16(long address) {
    return (char) CHAR.get(ALL, address);
  }

  static int i32(long address) {
    return (int) INT.get(ALL, address);
  }

  static long u32(long address) {
    return Integer.toUnsignedLong(i32(address));
  }

  static long i64(long address) {
    return (long) LONG.get(ALL, address);
  }

  static float f32(long address) {
    return Float.intBitsToFloat(i32(address));
  }

  static void put8(long address, int value) {
    BYTE.set(ALL, address, (byte) value);
  }

  static void put16(long address, int value) {
    CHAR.set(ALL, address, (char) value);
  }

  static void put32(long address, int value) {
    INT.set(ALL, address, value);
  }

  static void put64(long address, long value) {
    LONG.set(ALL, address, value);
  }

  static void read(long address, byte[] out, int length) {
    MemorySegment.copy(ALL, ValueLayout.JAVA_BYTE, address, out, 0, length);
  }

  static void write(long address, byte[] bytes, int from, int length) {
    MemorySegment.copy(bytes, from, ALL, ValueLayout.JAVA_BYTE, address, length);
  }
}
