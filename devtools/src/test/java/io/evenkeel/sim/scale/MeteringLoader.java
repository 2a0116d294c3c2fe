package io.evenkeel.sim.scale;

import static java.lang.constant.ConstantDescs.CD_long;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Instruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.constant.ClassDesc;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Loads the product afresh, and makes it count its own {@link Steps}. So work of any kind has a
 * cost, without anyone having to foresee it, and unlike CPU time that cost is the same in each run.
 * So does the library of sketches. A call into any other counts as a fixed number of steps, however
 * long it takes.
 */
final class MeteringLoader extends ClassLoader {
  private static final int LIBRARY_CALL_STEPS = 20;

  /** Merging is tight loops over arrays. Fitted to {@code MergeBenchmark} on a busy machine. */
  private static final int MERGING_HASTE = 6;

  private static final Pattern MERGING =
      Pattern.compile("io\\.evenkeel\\.(query\\.result\\.|wire\\.Byte).*");

  /** A method as short as an accessor costs nothing once it is inlined. */
  private static final int FREE_STEPS = 3;

  /**
   * The unmetered libraries among them have global state: a registry, and a seed for their tables'
   * order.
   */
  private static final List<String> RELOADED =
      List.of(
          "io.evenkeel.", "io.prometheus.", "com.carrotsearch.hppc.", "org.apache.datasketches.");

  /** {@code Extents} checks native addresses for assertions, and those differ between runs. */
  private static final Pattern METERED =
      Pattern.compile(
          "io\\.evenkeel\\.(?!sim\\.|tools\\.corpus\\.|index\\.segment\\.Extents).*"
              + "|org\\.apache\\.datasketches\\..*");

  /** How often tables call these depends on identity hashes, which differ between runs. */
  private static final Set<String> UNMETERED_METHODS = Set.of("equals", "hashCode", "<clinit>");

  private static final Set<String> UNREPEATABLE =
      Set.of("java/util/Set.copyOf", "java/util/Map.copyOf", "java/lang/System.identityHashCode");

  private static final ClassDesc STEPS = ClassDesc.of(Steps.class.getName());
  private static final ClassDesc REPEATABLE = ClassDesc.of(Repeatable.class.getName());

  private final ClassFile files =
      ClassFile.of(
          ClassFile.ClassHierarchyResolverOption.of(
              ClassHierarchyResolver.ofResourceParsing(getParent()).cached()));

  MeteringLoader() {
    super(MeteringLoader.class.getClassLoader());
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (RELOADED.stream().noneMatch(name::startsWith)) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded != null ? loaded : findClass(name);
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (in == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] plain = in.readAllBytes();
      byte[] bytes =
          METERED.matcher(name).matches()
              ? metered(plain, MERGING.matcher(name).matches() ? MERGING_HASTE : 1)
              : plain;
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private byte[] metered(byte[] plain, int haste) {
    return files.transformClass(
        files.parse(plain),
        ClassTransform.transformingMethodBodies(
            method -> !UNMETERED_METHODS.contains(method.methodName().stringValue()),
            CodeTransform.ofStateful(() -> new Meter(haste))
                .andThen(MeteringLoader::makeRepeatable)));
  }

  private static void makeRepeatable(CodeBuilder code, CodeElement element) {
    if (element instanceof InvokeInstruction call
        && UNREPEATABLE.contains(call.owner().asInternalName() + "." + call.name().stringValue())) {
      code.invokestatic(REPEATABLE, call.name().stringValue(), call.typeSymbol());
    } else {
      code.with(element);
    }
  }

  /** Before each branch or return, counts the instructions since the last one. */
  private static final class Meter implements CodeTransform {
    private final int haste;
    private long steps;

    Meter(int haste) {
      this.haste = haste;
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      if (element instanceof InvokeInstruction call
          && !call.owner().asInternalName().matches("io/evenkeel/.*|org/apache/datasketches/.*")) {
        steps += LIBRARY_CALL_STEPS;
      } else if (element instanceof Instruction) {
        steps++;
      }
      if (element instanceof ThrowInstruction) {
        steps = 0;
      } else if (element instanceof BranchInstruction || element instanceof ReturnInstruction) {
        if (steps > FREE_STEPS) {
          code.getstatic(STEPS, "count", CD_long).loadConstant(Math.ceilDiv(steps, haste)).ladd();
          code.putstatic(STEPS, "count", CD_long);
        }
        steps = 0;
      }
      code.with(element);
    }
  }
}
