package io.evenkeel.index.kernel;

import io.evenkeel.index.segment.Extents;
import io.evenkeel.index.segment.Memory;
import io.evenkeel.runtime.CommandException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.FieldRefEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodType;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Finds out at a node's start whether this Java has the two things that the kernel needs and no
 * Java promises. Otherwise a search would fail later, as if a file were damaged.
 */
public final class JavaProbe {
  private static final String VECTOR_PACKAGE = "jdk/incubator/vector/";

  /** All that name the Vector API, within {@code index}. */
  static final List<String> VECTOR_USERS =
      List.of(
          "delta/GridVectors",
          "segment/BoundVectors",
          "segment/BoxVectors",
          "segment/ColumnVectors",
          "segment/LetterVectors",
          "segment/QuantizedVectors",
          "segment/SlotVectors",
          "segment/Vectors");

  private JavaProbe() {}

  /** Throws a {@link CommandException} that says what is lacking. */
  public static void check() {
    try (Arena arena = Arena.ofConfined()) {
      long address = Extents.add(arena.allocate(Long.BYTES), arena).address();
      Memory.put64(address, Memory.i64(address));
    } catch (LinkageError | InternalError e) {
      throw lacking("memory access by sun.misc.Unsafe", "--sun-misc-unsafe-memory-access=allow", e);
    }
    try {
      for (String user : VECTOR_USERS) {
        link(user);
      }
    } catch (ReflectiveOperationException | IOException e) {
      throw lacking("Java 25's Vector API", "--add-modules=jdk.incubator.vector", e);
    }
  }

  /** Java itself looks for a member only when it is first used. */
  private static void link(String user) throws IOException, ReflectiveOperationException {
    try (InputStream in =
        JavaProbe.class.getResourceAsStream("/io/evenkeel/index/" + user + ".class")) {
      for (PoolEntry entry :
          ClassFile.of().parse(Objects.requireNonNull(in).readAllBytes()).constantPool()) {
        if (entry instanceof MemberRefEntry member
            && member.owner().asInternalName().startsWith(VECTOR_PACKAGE)) {
          require(member);
        }
      }
    }
  }

  private static void require(MemberRefEntry member) throws ReflectiveOperationException {
    Class<?> owner =
        Class.forName(
            member.owner().asInternalName().replace('/', '.'),
            false,
            JavaProbe.class.getClassLoader());
    String name = member.name().stringValue();
    Stream<String> types =
        member instanceof FieldRefEntry
            ? Stream.of(owner.getField(name).getType().descriptorString())
            : Stream.of(owner.getMethods())
                .filter(method -> method.getName().equals(name))
                .map(
                    method ->
                        MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                            .descriptorString());
    if (types.noneMatch(member.type()::equalsString)) {
      throw new NoSuchMethodException(owner.getName() + "." + name + " has changed");
    }
  }

  private static CommandException lacking(String what, String option, Throwable cause) {
    return new CommandException(
        "Evenkeel needs %s, which this Java (%s) does not give it. Use Java 25, with %s, as conf/jvm has it. The cause: %s"
            .formatted(
                what,
                Runtime.version(),
                option,
                Objects.requireNonNullElse(cause.getCause(), cause)),
        cause);
  }
}
