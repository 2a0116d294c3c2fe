package io.evenkeel.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.runtime.FeatureLevel;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A node may hold what it read at one feature level, and pass it on once the level has risen. */
class AddedComponentsTest {
  private final SplittableRandom random = new SplittableRandom(1);

  /** Of the records that hold a tag, which random bytes never hit. */
  private static final Map<Class<?>, Object> SAMPLES =
      Map.of(WriteOp.class, WriteOp.delete(1, 1, "1", Condition.NONE));

  /** Every record in the product, be it a message or a part of one, that a later level extends. */
  static Stream<Class<?>> extended() {
    return new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.evenkeel")
            .stream()
            .filter(JavaClass::isRecord)
            .sorted(Comparator.comparing(JavaClass::getName))
            .<Class<?>>map(JavaClass::reflect)
            .filter(AddedComponentsTest::isExtended);
  }

  private static boolean isExtended(Class<?> type) {
    return Arrays.stream(type.getRecordComponents())
        .map(component -> component.getAnnotatedType().getAnnotation(Since.class))
        .anyMatch(since -> since != null && since.value() > FeatureLevel.FIRST);
  }

  @ParameterizedTest
  @MethodSource("extended")
  void whatWasReadAtAnEarlierLevelCanBeSentAtTheNewest(Class<?> type) {
    for (int level = FeatureLevel.FIRST; level < FeatureLevel.NEWEST; level++) {
      assertPassesOn(type, level);
    }
  }

  private <T> void assertPassesOn(Class<T> type, int level) {
    Codec<T> codec = Codec.of(type);
    T sample = type.cast(SAMPLES.get(type));
    int read = 0;
    for (int i = 0; i < 2000; i++) {
      T old;
      try {
        byte[] bytes = i == 0 && sample != null ? encode(codec, sample, level) : smallNumbers();
        old = codec.read(new ByteReader(bytes), level);
      } catch (MalformedException _) {
        continue;
      }
      read++;
      T passedOn = codec.decode(encode(codec, old, FeatureLevel.NEWEST), FeatureLevel.NEWEST);

      assertThat(encode(codec, passedOn, level)).isEqualTo(encode(codec, old, level));
    }
    assertThat(read).as("the inputs that were valid").isPositive();
  }

  private static <T> byte[] encode(Codec<T> codec, T value, int level) {
    return codec.encodeAfter(new byte[0], value, level);
  }

  private byte[] smallNumbers() {
    byte[] bytes = new byte[200];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) Math.max(0, random.nextInt(-4, 3));
    }
    return bytes;
  }
}
