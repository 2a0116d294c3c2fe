package io.evenkeel.wire;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads one type. It handles records, sealed interfaces, enums, strings, numbers, arrays
 * of byte, int, long, float and double, lists, maps (in their order), and anything marked
 * {@code @Nullable}. Lists and maps come back unmodifiable.
 */
public final class Codec<T> {
  private static final int MOST_KEPT_BYTES = 1 << 20;
  private static final byte[] NO_BYTES = {};

  /** Growing a new writer for each value would allocate four times the value's size. */
  private static final ThreadLocal<@Nullable ByteWriter> SPARE = new ThreadLocal<>();

  private final Class<T> type;
  private final Layout layout;

  private Codec(Class<T> type) {
    this.type = type;
    layout = Layouts.of(type);
  }

  public static <T> Codec<T> of(Class<T> type) {
    return new Codec<>(type);
  }

  /** Lets this process read the family's variants where an open type is declared. */
  public static void accept(Class<?> family) {
    variantsOf(family).forEach(OpenLayout::accept);
  }

  /** The concrete classes under a sealed type, by name; any other type is its own one variant. */
  public static List<Class<?>> variantsOf(Class<?> family) {
    if (!family.isSealed()) {
      return List.of(family);
    }
    return Arrays.stream(family.getPermittedSubclasses())
        .flatMap(each -> variantsOf(each).stream())
        .distinct()
        .sorted(Comparator.comparing(Class::getName))
        .toList();
  }

  /** See {@link Tag}. */
  public static String tagOf(Class<?> type) {
    Tag tag = type.getAnnotation(Tag.class);
    return tag != null
        ? tag.value()
        : type.getName().substring(type.getName().lastIndexOf('.') + 1);
  }

  public byte[] encode(T value) {
    return encodeAfter(NO_BYTES, value);
  }

  /** Those bytes, and then the value's. */
  public byte[] encodeAfter(byte[] prefix, T value) {
    return encodeAfter(prefix, value, Integer.MAX_VALUE);
  }

  /** The same, without what is newer than that format. See {@link Since}. */
  public byte[] encodeAfter(byte[] prefix, T value, int format) {
    ByteWriter out = Objects.requireNonNullElseGet(SPARE.get(), ByteWriter::new);
    SPARE.set(null); // A record's accessor may encode another value.
    out.clear();
    out.format = format;
    for (byte each : prefix) {
      out.writeByte(each);
    }
    write(out, value);
    SPARE.set(out.size() <= MOST_KEPT_BYTES ? out : null);
    return out.toByteArray();
  }

  /** Reads a value that fills the array, or throws {@link MalformedException}. */
  public T decode(byte[] bytes) {
    return decode(bytes, Integer.MAX_VALUE);
  }

  /** The same for bytes that were stored in that format. See {@link Since}. */
  public T decode(byte[] bytes, int format) {
    return decodeFrom(0, bytes, format);
  }

  /** The same for a value that fills the array from that offset on. */
  public T decodeFrom(int offset, byte[] bytes, int format) {
    var in = new ByteReader(bytes);
    in.seek(offset);
    T value = read(in, format);
    if (in.remaining() > 0) {
      throw new MalformedException(in.remaining() + " bytes follow a " + type.getSimpleName());
    }
    return value;
  }

  public void write(ByteWriter out, T value) {
    layout.write(out, value);
  }

  public T read(ByteReader in) {
    return type.cast(requireNonNull(layout.read(in)));
  }

  /** Reads a value that was written in that format. */
  public T read(ByteReader in, int format) {
    in.format = format;
    return read(in);
  }

  /** The whole layout as text. A test that pins it notices any change to a stored format. */
  public String describe() {
    return describe(Integer.MAX_VALUE);
  }

  /** The same, without what is newer than that format. */
  public String describe(int format) {
    return layout.describe(new Description(format, new HashSet<>()));
  }
}
