package io.evenkeel.wire;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** A record's components in order. Reading runs its constructor, so its own checks apply. */
final class RecordLayout implements Layout {
  private final Class<?> type;
  private final RecordComponent[] components;
  private final MethodHandle[] getters;
  private final MethodHandle constructor;

  // Found on first use, because a record may contain its own type.
  private volatile Layout @Nullable [] layouts;

  RecordLayout(Class<?> type) {
    this.type = type;
    components = type.getRecordComponents();
    getters = new MethodHandle[components.length];
    Class<?>[] types =
        Arrays.stream(components).map(RecordComponent::getType).toArray(Class[]::new);
    try {
      var lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
      for (int i = 0; i < types.length; i++) {
        getters[i] =
            lookup.unreflect(components[i].getAccessor()).asType(MethodType.genericMethodType(1));
      }
      constructor =
          lookup
              .findConstructor(type, MethodType.methodType(void.class, types))
              .asType(MethodType.genericMethodType(types.length))
              .asSpreader(Object[].class, types.length);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(type.getName() + " has no layout", e);
    }
  }

  @Override
  public void write(ByteWriter out, @Nullable Object value) {
    Layout[] parts = layouts();
    if (parts.length == 0) {
      out.writeByte(0);
    }
    for (int i = 0; i < parts.length; i++) {
      try {
        parts[i].write(out, (Object) getters[i].invokeExact(value));
      } catch (Error e) {
        throw e;
      } catch (Throwable e) {
        throw new IllegalArgumentException(
            "cannot write " + type.getSimpleName() + "." + components[i].getName(), e);
      }
    }
  }

  @Override
  public Object read(ByteReader in) {
    Layout[] parts = layouts();
    if (parts.length == 0) {
      in.readByte();
    }
    in.enter();
    @Nullable Object[] arguments = new Object[parts.length];
    for (int i = 0; i < parts.length; i++) {
      arguments[i] = parts[i].read(in);
    }
    in.leave();
    try {
      return (Object) constructor.invokeExact(arguments);
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new MalformedException("not a valid " + type.getSimpleName(), e);
    }
  }

  @Override
  public String describe(Set<Class<?>> seen) {
    if (!seen.add(type)) {
      return type.getSimpleName();
    }
    var text = new StringJoiner(", ", type.getSimpleName() + "(", ")");
    for (int i = 0; i < components.length; i++) {
      text.add(components[i].getName() + ": " + layouts()[i].describe(seen));
    }
    return text.toString();
  }

  private Layout[] layouts() {
    Layout[] found = layouts;
    if (found == null) {
      found =
          Arrays.stream(components)
              .map(c -> Layouts.of(c.getAnnotatedType()))
              .toArray(Layout[]::new);
      layouts = found;
    }
    return found;
  }
}
