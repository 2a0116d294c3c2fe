package io.evenkeel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Java ignores a compiler command whose class or method has been renamed. */
class JvmOptionsTest {
  private static final Pattern OWN_METHODS =
      Pattern.compile("(?m)^-XX:CompileCommand=\\w+,((?:io/evenkeel/|\\*)[^,\\s]*)");

  @Test
  void everyCompilerCommandNamesAMethodThatExists() throws IOException {
    List<String> methods =
        new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("io.evenkeel")
                .stream()
                .flatMap(type -> type.getCodeUnits().stream())
                .map(
                    method ->
                        method.getOwner().getName().replace('.', '/') + "." + method.getName())
                .toList();
    List<String> named = new ArrayList<>();
    try (Stream<Path> files = Files.list(Path.of("conf/jvm"))) {
      for (Path file : files.toList()) {
        OWN_METHODS
            .matcher(Files.readString(file))
            .results()
            .forEach(found -> named.add(found.group(1)));
      }
    }

    assertThat(named).isNotEmpty();
    assertThat(
            named.stream()
                .filter(glob -> methods.stream().noneMatch(pattern(glob).asMatchPredicate())))
        .isEmpty();
  }

  private static Pattern pattern(String glob) {
    return Pattern.compile(Pattern.quote(glob).replace("*", "\\E.*\\Q"));
  }
}
