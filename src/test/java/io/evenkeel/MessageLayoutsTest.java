package io.evenkeel;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.Request;
import io.evenkeel.store.Excerpt;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.Hashes;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the messages to what other releases expect. See docs/formats.md. */
class MessageLayoutsTest {
  private static final List<Class<?>> TAGGED = tagged();

  @Test
  void noTwoRecordsShareATag() {
    assertThat(TAGGED).map(type -> (int) Hashes.of(Codec.tagOf(type))).doesNotHaveDuplicates();
  }

  /** Messages, their replies, and the values of other open types. */
  private static List<Class<?>> tagged() {
    return new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.evenkeel")
            .stream()
            .filter(JavaClass::isRecord)
            .filter(
                type -> type.isAssignableTo(Message.class) || type.isAssignableTo(Excerpt.class))
            .<Class<?>>map(JavaClass::reflect)
            .flatMap(MessageLayoutsTest::withReplies)
            .distinct()
            .toList();
  }

  private static Stream<Class<?>> withReplies(Class<?> type) {
    return Stream.concat(
        Stream.of(type),
        Request.class.isAssignableFrom(type)
            ? Codec.variantsOf(Calls.expectRepliesTo(type)).stream()
            : Stream.empty());
  }
}
