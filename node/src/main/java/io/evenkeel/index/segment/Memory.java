package io.evenkeel.index.segment;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.nio.ByteOrder;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/**
 * Reads and writes memory by address, in the machine's byte order, with no checks. Two rules stand
 * in for them: a file is read only after its checksum has passed, and only by a thread that holds
 * its {@link Segment}.
 *
 * <p>It calls {@code sun.misc.Unsafe}. A read from a {@code MemorySegment} is ten calls deep, which
 * the compiler does not always flatten, and that made a search a fifth dearer: see
 * journal/reading-mapped-memory.md. When Java drops {@code Unsafe}, only this class must change.
 */
public final class Memory {
  public static final boolean LITTLE_ENDIAN = ByteOrder.nativeOrder() == ByteOrder.LITTLE_ENDIAN;

  private static final MethodHandle GET_BYTE = unsafe("getByte", byte.class);
  private static final MethodHandle GET_CHAR = unsafe("getChar", char.class);
  private static final MethodHandle GET_INT = unsafe("getInt", int.class);
  private static final MethodHandle GET_LONG = unsafe("getLong", long.class);
  private static final MethodHandle PUT_BYTE = unsafe("putByte", void.class, byte.class);
  private static final MethodHandle PUT_CHAR = unsafe("putChar", void.class, char.class);
  private static final MethodHandle PUT_INT = unsafe("putInt", void.class, int.class);
  private static final MethodHandle PUT_LONG = unsafe("putLong", void.class, long.class);

  private Memory() {}

  /** A method that takes an address first. The compiler forbids naming its class in source. */
  private static MethodHandle unsafe(String name, Class<?> result, Class<?>... values) {
    try {
      Field instance = Class.forName("sun.misc.Unsafe").getDeclaredField("theUnsafe");
      instance.setAccessible(true);
      MethodType type = MethodType.methodType(result, long.class, values);
      return MethodHandles.lookup().bind(instance.get(null), name, type);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this Java cannot read memory by address", e);
    }
  }

  /** Returns the address. Every access of that many bytes goes through here, a vector's too. */
  static long checked(long address, int bytes) {
    return Extents.CHECKED ? Extents.checked(address, bytes) : address;
  }

  /** The number in the first bytes of an int that was read, whose last bits are unused. */
  public static int first(int read, int unusedBits) {
    return LITTLE_ENDIAN ? read & (-1 >>> unusedBits) : read >>> unusedBits;
  }

  public static int u8(long address) {
    try {
      return (byte) GET_BYTE.invokeExact(checked(address, Byte.BYTES)) & 0xFF;
    } catch (Throwable e) {
      throw unreadable(e);
    }
  }

  public static int u16(long address) {
    try {
      return (char) GET_CHAR.invokeExact(checked(address, Character.BYTES));
    } catch (Throwable e) {
      throw unreadable(e);
    }
  }

  public static int i32(long address) {
    try {
      return (int) GET_INT.invokeExact(checked(address, Integer.BYTES));
    } catch (Throwable e) {
      throw unreadable(e);
    }
  }

  public static long i64(long address) {
    try {
      return (long) GET_LONG.invokeExact(checked(address, Long.BYTES));
    } catch (Throwable e) {
      throw unreadable(e);
    }
  }

  public static long u32(long address) {
    return Integer.toUnsignedLong(i32(address));
  }

  public static void put8(long address, int value) {
    try {
      PUT_BYTE.invokeExact(checked(address, Byte.BYTES), (byte) value);
    } catch (Throwable e) {
      throw unreadable(e);
    }
  }

  public static void put16(long address, int value) {
    try {
      PUT_CHAR.invokeExact(checked(address, Character.BYTES), (char) value);
    } catch (Throwable e) {
      throw unreadable(e);
    }
  }

  public static void put32(long address, int value) {
    try {
      PUT_INT.invokeExact(checked(address, Integer.BYTES), value);
    } catch (Throwable e) {
      throw unreadable(e);
    }
  }

  public static void put64(long address, long value) {
    try {
      PUT_LONG.invokeExact(checked(address, Long.BYTES), value);
    } catch (Throwable e) {
      throw unreadable(e);
    }
  }

  /** Copies some bytes eight at a time, so it may read up to seven more. */
  public static BytesRef read(long address, int length, BytesRefBuilder buffer) {
    buffer.growNoCopy(length + Long.BYTES);
    buffer.setLength(length);
    for (int at = 0; at < length; at += Long.BYTES) {
      BitUtil.VH_NATIVE_LONG.set(buffer.bytes(), at, i64(address + at));
    }
    return buffer.get();
  }

  /** The only failure is the error that Java throws for a page that the disk cannot give. */
  static Error unreadable(Throwable cause) {
    return cause instanceof Error error ? error : new InternalError(cause);
  }
}
