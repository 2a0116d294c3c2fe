package io.evenkeel.wire;

import java.lang.reflect.RecordComponent;
import java.nio.BufferOverflowException;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** A record's components in order. Reading runs its constructor, so its own checks apply. */
final class RecordLayout implements Layout {
  private record Parts(List<Layout> layouts, RecordCode.Components code) {}

  private final Class<?> type;
  private final RecordComponent[] components;

  /** The first format in which it has a component. Before that it is one byte. */
  private final long emptyUntil;

  // Found on first use, because a record may contain its own type.
  private volatile @Nullable Parts parts;

  RecordLayout(Class<?> type) {
    this.type = type;
    components = type.getRecordComponents();
    emptyUntil =
        Arrays.stream(components)
            .map(each -> each.getAnnotatedType().getAnnotation(Since.class))
            .mapToLong(since -> since == null ? Long.MIN_VALUE : since.value())
            .min()
            .orElse(Long.MAX_VALUE);
  }

  @Override
  public void write(ByteWriter out, @Nullable Object value) {
    RecordCode.Components code = parts().code();
    if (out.format < emptyUntil) {
      out.writeByte(0);
    }
    try {
      code.write(out, value);
    } catch (BufferOverflowException e) {
      throw e;
    } catch (RuntimeException e) {
      throw out.refused
          ? e
          : new IllegalArgumentException("cannot write a " + type.getSimpleName(), e);
    }
  }

  @Override
  public Object read(ByteReader in) {
    RecordCode.Components code = parts().code();
    if (in.format < emptyUntil) {
      in.readByte();
    }
    in.enter();
    try {
      return code.read(in);
    } catch (MalformedException e) {
      throw e;
    } catch (RuntimeException e) {
      throw in.refused ? e : new MalformedException("not a valid " + type.getSimpleName(), e);
    } finally {
      in.leave();
    }
  }

  @Override
  public String describe(Description of) {
    if (!of.seen().add(type)) {
      return Layouts.simpleTag(type);
    }
    var text = new StringJoiner(", ", Layouts.simpleTag(type) + "(", ")");
    for (int i = 0; i < components.length; i++) {
      if (of.has(components[i].getAnnotatedType())) {
        Tag tag = components[i].getAnnotation(Tag.class);
        String name = tag == null ? components[i].getName() : tag.value();
        text.add(name + ": " + parts().layouts().get(i).describe(of));
      }
    }
    return text.toString();
  }

  private Parts parts() {
    Parts found = parts;
    if (found == null) {
      List<Layout> layouts =
          Arrays.stream(components).map(each -> Layouts.of(each.getAnnotatedType())).toList();
      try {
        found = new Parts(layouts, RecordCode.of(type, components, layouts));
      } catch (ReflectiveOperationException e) {
        throw new IllegalArgumentException(type.getName() + " has no layout", e);
      }
      parts = found;
    }
    return found;
  }
}
