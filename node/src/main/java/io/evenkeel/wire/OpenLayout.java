package io.evenkeel.wire;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A hash of the value's {@link Tag}, then the value. Only classes that this process has asked to
 * receive are ever read, so a peer cannot make it load or build anything else.
 */
record OpenLayout(Class<?> declared) implements Layout {
  private static final Map<Integer, Class<?>> ACCEPTED = new ConcurrentHashMap<>();
  private static final ClassValue<Integer> TAGS =
      new ClassValue<>() {
        @Override
        protected Integer computeValue(Class<?> type) {
          return (int) Hashes.of(Codec.tagOf(type));
        }
      };

  static void accept(Class<?> type) {
    Class<?> other = ACCEPTED.putIfAbsent(TAGS.get(type), type);
    if (other != null && other != type) {
      throw new IllegalArgumentException(type.getName() + " shares a tag with " + other.getName());
    }
  }

  @Override
  public void write(ByteWriter out, @Nullable Object value) {
    Class<?> type = requireNonNull(value).getClass();
    out.writeInt(TAGS.get(type));
    Layouts.of(type).write(out, value);
  }

  @Override
  public @Nullable Object read(ByteReader in) {
    Class<?> type = ACCEPTED.get(in.readInt());
    if (type == null || !declared.isAssignableFrom(type)) {
      throw new MalformedException("a kind of " + declared.getSimpleName() + " not accepted here");
    }
    return Layouts.of(type).read(in);
  }

  @Override
  public String describe(Description of) {
    return "any " + declared.getSimpleName();
  }
}
