package io.evenkeel.wire;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.TypeVariable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Derives the layout of a declared type. */
final class Layouts {
  private static final ClassValue<Layout> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          return derive(type);
        }
      };

  private Layouts() {}

  static Layout of(Class<?> type) {
    return BY_CLASS.get(type);
  }

  static String simpleTag(Class<?> type) {
    String tag = Codec.tagOf(type);
    return tag.substring(tag.lastIndexOf('$') + 1);
  }

  static Layout of(AnnotatedType type) {
    Layout present = ofPresent(type);
    Since since = type.getAnnotation(Since.class);
    boolean nullable =
        type.isAnnotationPresent(Nullable.class)
            && (since == null || since.value() >= Since.FIRST_WITH_NULLS);
    Layout layout = nullable ? new Maybe(present) : present;
    return since == null ? layout : new Added(layout, since.value());
  }

  private static Layout ofPresent(AnnotatedType type) {
    if (type.getType() instanceof TypeVariable<?>) {
      return of(Object.class);
    }
    if (!(type instanceof AnnotatedParameterizedType generic)) {
      return of((Class<?>) type.getType());
    }
    Class<?> raw = (Class<?>) ((ParameterizedType) type.getType()).getRawType();
    AnnotatedType[] arguments = generic.getAnnotatedActualTypeArguments();
    if (raw == List.class) {
      return new ListOf(of(arguments[0]));
    }
    return raw == Map.class ? new MapOf(of(arguments[0]), of(arguments[1])) : of(raw);
  }

  private static Layout derive(Class<?> type) {
    Layout scalar = Scalars.of(type);
    if (scalar != null) {
      return scalar;
    } else if (type.isRecord()) {
      return new RecordLayout(type);
    } else if (type.isSealed()) {
      return new SealedLayout(type);
    } else if (type == Object.class || (type.isInterface() && type.getClassLoader() != null)) {
      return new OpenLayout(type);
    }
    throw new IllegalArgumentException(type.getName() + " has no layout");
  }

  private record Added(Layout present, int format) implements Layout {
    @Override
    public void write(ByteWriter out, @Nullable Object value) {
      if (out.format >= format) {
        present.write(out, value);
      }
    }

    @Override
    public @Nullable Object read(ByteReader in) {
      return in.format < format ? null : present.read(in);
    }

    @Override
    public String describe(Description of) {
      return present.describe(of);
    }
  }

  private record Maybe(Layout present) implements Layout {
    @Override
    public void write(ByteWriter out, @Nullable Object value) {
      out.writeByte(value == null ? 0 : 1);
      if (value != null) {
        present.write(out, value);
      }
    }

    @Override
    public @Nullable Object read(ByteReader in) {
      return in.readByte() == 0 ? null : present.read(in);
    }

    @Override
    public String describe(Description of) {
      return present.describe(of) + "?";
    }
  }

  private record ListOf(Layout item) implements Layout {
    @Override
    public void write(ByteWriter out, @Nullable Object value) {
      List<?> list = (List<?>) requireNonNull(value);
      out.writeUnsigned(list.size());
      for (Object each : list) {
        item.write(out, each);
      }
    }

    @Override
    public Object read(ByteReader in) {
      int count = in.readCount(1);
      if (count == 0) {
        return List.of();
      }
      in.willCollect(count);
      if (count <= 2 && !(item instanceof Maybe)) {
        // One object, where the general case takes three. Most lists in a plan are this short.
        Object first = requireNonNull(item.read(in));
        return count == 1 ? List.of(first) : List.of(first, requireNonNull(item.read(in)));
      }
      List<@Nullable Object> list = new ArrayList<>(Math.min(count, 1024));
      for (int i = 0; i < count; i++) {
        list.add(item.read(in));
      }
      return Collections.unmodifiableList(list);
    }

    @Override
    public String describe(Description of) {
      return "List<" + item.describe(of) + ">";
    }
  }

  private record MapOf(Layout key, Layout item) implements Layout {
    @Override
    public void write(ByteWriter out, @Nullable Object value) {
      Map<?, ?> map = (Map<?, ?>) requireNonNull(value);
      out.writeUnsigned(map.size());
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        key.write(out, entry.getKey());
        item.write(out, entry.getValue());
      }
    }

    @Override
    public Object read(ByteReader in) {
      Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
      for (int left = in.readCount(2); left > 0; left--) {
        in.willCollect(2);
        map.put(key.read(in), item.read(in));
      }
      return Collections.unmodifiableMap(map);
    }

    @Override
    public String describe(Description of) {
      return "Map<" + key.describe(of) + ", " + item.describe(of) + ">";
    }
  }
}
