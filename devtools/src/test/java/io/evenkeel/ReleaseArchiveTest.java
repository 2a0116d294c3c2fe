package io.evenkeel;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the archive's descriptor to what its own pages and its systemd unit expect. */
class ReleaseArchiveTest {
  private static final Path DESCRIPTOR = Path.of("devtools/src/assembly/release.xml");
  private static final Path NODE_PART = Path.of("node/src/assembly/node.xml");

  @Test
  void everyLinkInItsPagesLeadsToAFileInIt() throws IOException {
    List<String> includes = new ArrayList<>(find("<include>(.*)</include>", DESCRIPTOR));
    includes.addAll(find("<include>(.*)</include>", NODE_PART));
    var packed =
        FileSystems.getDefault().getPathMatcher("glob:{" + String.join(",", includes) + "}");
    for (String include : includes) {
      try (Stream<Path> files = Files.walk(Path.of(include.replace("/**", "")))) {
        for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
          assertThat(find("]\\((?!https?:)([^)#]+)[^)]*\\)", page))
              .as("the links of %s", page)
              .allMatch(link -> packed.matches(page.resolveSibling(link).normalize()));
        }
      }
    }
  }

  @Test
  void itUnpacksWhereTheSystemdUnitLooks() throws IOException {
    assertThat(find("<baseDirectory>(.*)</baseDirectory>", DESCRIPTOR))
        .isEqualTo(find("ExecStart=/opt/([^/]*)/", Path.of("conf/systemd/evenkeel@.service")));
  }

  private static List<String> find(String pattern, Path file) throws IOException {
    return Pattern.compile(pattern)
        .matcher(Files.readString(file))
        .results()
        .map(match -> match.group(1))
        .toList();
  }
}
