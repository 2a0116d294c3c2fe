package io.evenkeel.wire;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.nio.BufferOverflowException;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * A record's components in order. Reading runs its constructor, so its own checks apply. Each
 * direction is one method handle, which the JIT compiles as if it had been written for the record.
 */
final class RecordLayout implements Layout {
  private record Parts(List<Layout> layouts, MethodHandle writer, MethodHandle reader) {}

  private static final MethodType WRITE = methodType(void.class, ByteWriter.class, Object.class);
  private static final MethodType READ = methodType(Object.class, ByteReader.class);

  private final Class<?> type;
  private final RecordComponent[] components;

  // Found on first use, because a record may contain its own type.
  private volatile @Nullable Parts parts;

  RecordLayout(Class<?> type) {
    this.type = type;
    components = type.getRecordComponents();
  }

  @Override
  public void write(ByteWriter out, @Nullable Object value) {
    MethodHandle writer = parts().writer();
    if (components.length == 0) {
      out.writeByte(0);
    }
    try {
      writer.invokeExact(out, value);
    } catch (Error | BufferOverflowException e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalArgumentException("cannot write a " + type.getSimpleName(), e);
    }
  }

  @Override
  public Object read(ByteReader in) {
    MethodHandle reader = parts().reader();
    if (components.length == 0) {
      in.readByte();
    }
    in.enter();
    try {
      return (Object) reader.invokeExact(in);
    } catch (Error | MalformedException e) {
      throw e;
    } catch (Throwable e) {
      throw new MalformedException("not a valid " + type.getSimpleName(), e);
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
        text.add(components[i].getName() + ": " + parts().layouts().get(i).describe(of));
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
        var lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
        found = new Parts(layouts, writer(lookup, layouts), reader(lookup, layouts));
      } catch (ReflectiveOperationException e) {
        throw new IllegalArgumentException(type.getName() + " has no layout", e);
      }
      parts = found;
    }
    return found;
  }

  private MethodHandle writer(MethodHandles.Lookup own, List<Layout> layouts)
      throws ReflectiveOperationException {
    MethodHandle write = MethodHandles.lookup().findVirtual(Layout.class, "write", WRITE);
    MethodHandle rest = MethodHandles.empty(WRITE);
    for (int i = components.length - 1; i >= 0; i--) {
      MethodHandle getter =
          own.unreflect(components[i].getAccessor()).asType(MethodType.genericMethodType(1));
      MethodHandle one = MethodHandles.filterArguments(write.bindTo(layouts.get(i)), 1, getter);
      rest = MethodHandles.foldArguments(rest, one);
    }
    return rest;
  }

  private MethodHandle reader(MethodHandles.Lookup own, List<Layout> layouts)
      throws ReflectiveOperationException {
    MethodHandle read = MethodHandles.lookup().findVirtual(Layout.class, "read", READ);
    Class<?>[] types =
        Arrays.stream(components).map(RecordComponent::getType).toArray(Class[]::new);
    MethodHandle constructor =
        own.findConstructor(type, methodType(void.class, types))
            .asType(MethodType.genericMethodType(types.length));
    // Filters are applied from left to right.
    MethodHandle[] reads = layouts.stream().map(read::bindTo).toArray(MethodHandle[]::new);
    return MethodHandles.permuteArguments(
        MethodHandles.filterArguments(constructor, 0, reads), READ, new int[types.length]);
  }
}
