package io.evenkeel;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.FeatureLevel;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.store.Excerpt;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.Hashes;
import io.evenkeel.wire.Since;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the messages to what other releases expect. See docs/formats.md. */
class MessageLayoutsTest {
  private static final List<Class<?>> TAGGED = tagged();

  /** These pass between nodes as plain bytes, or in a roll call. Some are not public. */
  private static final List<Class<?>> PACKED =
      Stream.of(
              "net.Hello",
              "placement.bank.Lapse",
              "query.plan.Plan",
              "query.result.AggPartial$Summary",
              "rest.search.ScrollId",
              "schema.AnalysedListing",
              "statistics.TermCounts",
              "store.Entry",
              "vitals.Cold",
              "vitals.DroppedHistory",
              "vitals.Joiner",
              "vitals.Stuck",
              "vitals.Troubles")
          .<Class<?>>map(name -> Class.forName(Message.class.getModule(), "io.evenkeel." + name))
          .toList();

  private static final Path PINNED = Path.of("node/src/test/resources/message-layouts.txt");
  private static final Path FOUND = Path.of("target/message-layouts.txt");

  @Test
  void eachLevelsLayoutsArePinned() throws IOException {
    List<String> found =
        IntStream.rangeClosed(FeatureLevel.OLDEST, FeatureLevel.NEWEST)
            .boxed()
            .flatMap(MessageLayoutsTest::layoutsAt)
            .toList();
    Files.createDirectories(FOUND.getParent());
    Files.write(FOUND, found);

    assertThat(FOUND)
        .as("A released level must not change. For any other: cp %s %s", FOUND, PINNED)
        .hasSameTextualContentAs(PINNED);
  }

  private static Stream<String> layoutsAt(int level) {
    return Stream.concat(TAGGED.stream(), PACKED.stream())
        .filter(
            type ->
                !type.isAnnotationPresent(Since.class)
                    || type.getAnnotation(Since.class).value() <= level)
        .map(type -> "%d %s %016x".formatted(level, Codec.tagOf(type), fingerprint(type, level)))
        .distinct()
        .sorted();
  }

  /** Components may be renamed, since their names are not sent. */
  private static long fingerprint(Class<?> type, int level) {
    return Hashes.of(Codec.of(type).describe(level).replaceAll("\\w+: ", ""));
  }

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
        NodeRequest.class.isAssignableFrom(type)
            ? Codec.variantsOf(Calls.expectRepliesTo(type)).stream()
            : Stream.empty());
  }
}
