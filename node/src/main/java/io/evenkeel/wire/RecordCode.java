package io.evenkeel.wire;

import static io.evenkeel.wire.Scalars.boxed;
import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.DEFAULT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes the class that one would write by hand for a record: it writes each accessor's value by its
 * layout, and reads the constructor's arguments in turn. It is a nestmate of the record, so that
 * may be private. See journal/message-codec.md.
 */
final class RecordCode {
  /** Public, because the class that implements it is in the record's package. */
  public interface Components {
    void write(ByteWriter out, @Nullable Object value);

    Object read(ByteReader in);
  }

  private static final ClassDesc LAYOUT = desc(Layout.class);
  private static final MethodTypeDesc WRITE = desc(void.class, ByteWriter.class, Object.class);
  private static final MethodTypeDesc READ = desc(Object.class, ByteReader.class);

  private final Class<?> type;
  private final RecordComponent[] components;
  private final List<Layout> layouts;
  private final ClassDesc self;

  private RecordCode(Class<?> type, RecordComponent[] components, List<Layout> layouts) {
    this.type = type;
    this.components = components;
    this.layouts = layouts;
    self = ClassDesc.of(type.getName() + "$Components");
  }

  static Components of(Class<?> type, RecordComponent[] components, List<Layout> layouts)
      throws ReflectiveOperationException {
    var code = new RecordCode(type, components, layouts);
    byte[] bytes = ClassFile.of().build(code.self, code::build);
    return (Components)
        MethodHandles.privateLookupIn(type, MethodHandles.lookup())
            .defineHiddenClassWithClassData(bytes, layouts, true, Lookup.ClassOption.NESTMATE)
            .lookupClass()
            .getConstructor()
            .newInstance();
  }

  private void build(ClassBuilder made) {
    made.withFlags(ACC_PUBLIC | ACC_FINAL).withInterfaceSymbols(desc(Components.class));
    for (RecordComponent each : components) {
      made.withField(each.getName(), LAYOUT, ACC_STATIC | ACC_FINAL);
    }
    made.withMethodBody(CLASS_INIT_NAME, MTD_void, ACC_STATIC, this::takeLayouts)
        .withMethodBody(
            INIT_NAME,
            MTD_void,
            ACC_PUBLIC,
            code -> code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_())
        .withMethodBody("write", WRITE, ACC_PUBLIC, this::write)
        .withMethodBody("read", READ, ACC_PUBLIC, this::read);
  }

  /** Each layout becomes a constant, so that the compilers can inline its calls. */
  private void takeLayouts(CodeBuilder code) {
    ClassDesc handles = desc(MethodHandles.class);
    var classDataAt = desc(Object.class, Lookup.class, String.class, Class.class, int.class);
    for (int i = 0; i < components.length; i++) {
      code.invokestatic(handles, "lookup", MethodTypeDesc.of(desc(Lookup.class)))
          .ldc(DEFAULT_NAME)
          .ldc(LAYOUT)
          .loadConstant(i)
          .invokestatic(handles, "classDataAt", classDataAt)
          .checkcast(LAYOUT)
          .putstatic(self, components[i].getName(), LAYOUT);
    }
    code.return_();
  }

  private void write(CodeBuilder code) {
    for (int i = 0; i < components.length; i++) {
      Class<?> held = components[i].getType();
      if (!isPlainNumber(i)) {
        code.getstatic(self, components[i].getName(), LAYOUT);
      }
      code.aload(1).aload(2).checkcast(desc(type));
      code.invokevirtual(desc(type), components[i].getName(), MethodTypeDesc.of(desc(held)));
      if (isPlainNumber(i)) {
        code.conversion(TypeKind.from(held), TypeKind.LONG);
        code.invokevirtual(desc(ByteWriter.class), "writeSigned", desc(void.class, long.class));
      } else {
        if (held.isPrimitive()) {
          code.invokestatic(desc(boxed(held)), "valueOf", desc(boxed(held), held));
        }
        code.invokeinterface(LAYOUT, "write", WRITE);
      }
    }
    code.return_();
  }

  private void read(CodeBuilder code) {
    Class<?>[] types =
        Arrays.stream(components).map(RecordComponent::getType).toArray(Class[]::new);
    code.new_(desc(type)).dup();
    for (int i = 0; i < components.length; i++) {
      Class<?> held = types[i];
      var getter = MethodTypeDesc.of(desc(held));
      if (isPlainNumber(i)) {
        String method = held == int.class ? "readSignedInt" : "readSigned";
        code.aload(1).invokevirtual(desc(ByteReader.class), method, getter);
      } else {
        code.getstatic(self, components[i].getName(), LAYOUT).aload(1);
        code.invokeinterface(LAYOUT, "read", READ).checkcast(desc(boxed(held)));
        if (held.isPrimitive()) {
          code.invokevirtual(desc(boxed(held)), held.getName() + "Value", getter);
        }
      }
    }
    code.invokespecial(desc(type), INIT_NAME, desc(void.class, types)).areturn();
  }

  /** Most components are, and those are never boxed. */
  private boolean isPlainNumber(int component) {
    Class<?> held = components[component].getType();
    return (held == int.class || held == long.class)
        && layouts.get(component).equals(Scalars.of(held));
  }

  private static ClassDesc desc(Class<?> type) {
    return ClassDesc.ofDescriptor(type.descriptorString());
  }

  private static MethodTypeDesc desc(Class<?> result, Class<?>... parameters) {
    return MethodType.methodType(result, parameters).describeConstable().orElseThrow();
  }
}
