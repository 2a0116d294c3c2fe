package io.evenkeel.wire;

import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The layouts of numbers, text, enums and primitive arrays. */
final class Scalars {
  private static final Map<Class<?>, Layout> BY_CLASS = new HashMap<>();

  private record Scalar<T>(
      String name, Class<T> type, BiConsumer<ByteWriter, T> writer, Function<ByteReader, T> reader)
      implements Layout {
    @Override
    public void write(ByteWriter out, @Nullable Object value) {
      writer.accept(out, type.cast(requireNonNull(value)));
    }

    @Override
    public Object read(ByteReader in) {
      return reader.apply(in);
    }

    @Override
    public String describe(Description of) {
      return name;
    }
  }

  static {
    add(Boolean.class, (out, v) -> out.writeByte(v ? 1 : 0), in -> in.readByte() != 0);
    add(Byte.class, (out, v) -> out.writeByte(v), ByteReader::readByte);
    add(Short.class, (out, v) -> out.writeShort(v), ByteReader::readShort);
    add(Integer.class, (out, v) -> out.writeSigned(v), ByteReader::readSignedInt);
    add(Long.class, ByteWriter::writeSigned, ByteReader::readSigned);
    add(Float.class, Scalars::writeFloat, Scalars::readFloat);
    add(Double.class, Scalars::writeDouble, Scalars::readDouble);
    add(String.class, ByteWriter::writeString, ByteReader::readString);
    add(byte[].class, ByteWriter::writeBytes, ByteReader::readBytes);
    add(int[].class, Scalars::writeInts, Scalars::readInts);
    add(long[].class, Scalars::writeLongs, Scalars::readLongs);
    add(float[].class, Scalars::writeFloats, Scalars::readFloats);
    add(double[].class, Scalars::writeDoubles, Scalars::readDoubles);
  }

  private Scalars() {}

  static @Nullable Layout of(Class<?> type) {
    if (LazyBytes.class.isAssignableFrom(type)) {
      return ofLazy(type.asSubclass(LazyBytes.class));
    }
    return type.isEnum() ? ofEnum(type) : BY_CLASS.get(boxed(type));
  }

  private static <T extends LazyBytes> Layout ofLazy(Class<T> type) {
    Constructor<T> constructor;
    try {
      constructor = type.getConstructor(byte[].class);
    } catch (NoSuchMethodException e) {
      throw new IllegalArgumentException(type.getName() + " has no layout", e);
    }
    return new Scalar<T>(
        byte[].class.getSimpleName(),
        type,
        (out, value) -> out.writeBytes(value.bytes()),
        in -> {
          try {
            return constructor.newInstance((Object) in.readBytes());
          } catch (ReflectiveOperationException e) {
            throw new MalformedException("not a valid " + type.getSimpleName(), e);
          }
        });
  }

  static Class<?> boxed(Class<?> type) {
    return MethodType.methodType(type).wrap().returnType();
  }

  private static <T> void add(
      Class<T> type, BiConsumer<ByteWriter, T> writer, Function<ByteReader, T> reader) {
    BY_CLASS.put(type, new Scalar<T>(type.getSimpleName(), type, writer, reader));
  }

  /** By position, so a stored enum may only grow at its end. */
  @SuppressWarnings("EnumOrdinal")
  private static <T> Layout ofEnum(Class<T> type) {
    T[] constants = requireNonNull(type.getEnumConstants());
    return new Scalar<T>(
        type.getSimpleName() + Arrays.toString(constants),
        type,
        (out, value) -> out.writeUnsigned(((Enum<?>) value).ordinal()),
        in -> {
          long position = in.readUnsigned();
          if (position < 0 || position >= constants.length) {
            throw new MalformedException(type.getSimpleName() + " has no constant " + position);
          }
          return constants[(int) position];
        });
  }

  private static void writeFloat(ByteWriter out, float value) {
    out.writeInt(Float.floatToRawIntBits(value));
  }

  private static float readFloat(ByteReader in) {
    return Float.intBitsToFloat(in.readInt());
  }

  private static void writeDouble(ByteWriter out, double value) {
    out.writeLong(Double.doubleToRawLongBits(value));
  }

  private static double readDouble(ByteReader in) {
    return Double.longBitsToDouble(in.readLong());
  }

  private static void writeInts(ByteWriter out, int[] values) {
    out.writeUnsigned(values.length);
    for (int value : values) {
      out.writeSigned(value);
    }
  }

  private static int[] readInts(ByteReader in) {
    int[] values = new int[in.readCount(1)];
    for (int i = 0; i < values.length; i++) {
      values[i] = in.readSignedInt();
    }
    return values;
  }

  private static void writeLongs(ByteWriter out, long[] values) {
    out.writeItems(values.length, Long.BYTES).asLongBuffer().put(values);
  }

  private static long[] readLongs(ByteReader in) {
    var items = in.readItems(Long.BYTES).asLongBuffer();
    long[] values = new long[items.remaining()];
    items.get(values);
    return values;
  }

  private static void writeFloats(ByteWriter out, float[] values) {
    out.writeItems(values.length, Float.BYTES).asFloatBuffer().put(values);
  }

  private static float[] readFloats(ByteReader in) {
    var items = in.readItems(Float.BYTES).asFloatBuffer();
    float[] values = new float[items.remaining()];
    items.get(values);
    return values;
  }

  private static void writeDoubles(ByteWriter out, double[] values) {
    out.writeItems(values.length, Double.BYTES).asDoubleBuffer().put(values);
  }

  private static double[] readDoubles(ByteReader in) {
    var items = in.readItems(Double.BYTES).asDoubleBuffer();
    double[] values = new double[items.remaining()];
    items.get(values);
    return values;
  }
}
