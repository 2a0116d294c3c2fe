package io.evenkeel.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.runtime.Message;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Feeds the decoder of every message in the product with bytes that no node would send. */
class MessageFuzzTest {
  private static final long SEED = 20270105;
  private static final int INPUTS_PER_TYPE = 3000;

  private final SplittableRandom random = new SplittableRandom(SEED);
  private final List<Class<?>> types = new ArrayList<>(List.of(Plan.class));
  private final List<Short> tags = new ArrayList<>();
  private int accepted;

  @Test
  void anyBytesAreEitherReadOrRefusedAsMalformed() {
    new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.evenkeel")
            .stream()
            .filter(JavaClass::isRecord)
            .sorted(Comparator.comparing(JavaClass::getName))
            .forEach(this::note);

    types.forEach(type -> fuzz(Codec.of(type)));

    assertThat(types).hasSizeGreaterThan(10);
    assertThat(accepted)
        .as("inputs that got through a whole decoder, seed " + SEED)
        .isGreaterThan(types.size() * 100);
  }

  private void note(JavaClass record) {
    if (record.isAssignableTo(Message.class)) {
      types.add(record.reflect());
    }
    if (record.getRawInterfaces().stream().anyMatch(parent -> parent.reflect().isSealed())) {
      tags.add((short) Hashes.of(record.getSimpleName()));
    }
  }

  private <T> void fuzz(Codec<T> codec) {
    assertThat(codec.describe()).isNotEmpty();
    for (int i = 0; i < INPUTS_PER_TYPE; i++) {
      T value;
      try {
        value = codec.read(new ByteReader(input()));
      } catch (MalformedException _) {
        continue;
      }
      accepted++;
      byte[] canonical = codec.encode(value);
      assertThat(codec.encode(codec.decode(canonical))).as("seed " + SEED).isEqualTo(canonical);
    }
  }

  /** Mostly small numbers and real tags, or decoding would seldom get past the first length. */
  private byte[] input() {
    ByteBuffer bytes = ByteBuffer.allocate(random.nextInt(2, 200));
    while (bytes.remaining() >= 2) {
      switch (random.nextInt(12)) {
        case 0 -> bytes.put((byte) random.nextInt());
        case 1 -> bytes.putShort(tags.get(random.nextInt(tags.size())));
        default -> bytes.put((byte) random.nextInt(3));
      }
    }
    return bytes.array();
  }
}
